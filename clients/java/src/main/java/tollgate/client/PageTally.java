package tollgate.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tollgate.crypto.PublicKey;
import tollgate.schema.Cuts;
import tollgate.schema.History;

/**
 * Makes one page of several validators' pages. It goes as far as all its witnesses have searched,
 * and has every receipt up to there that any of them showed. So it is whole if one of them is
 * honest. If they differ it wants more, until those that hold it back are outnumbered. Fewer are
 * never believed: where the others have pruned, they must {@linkplain PageProof prove} their pages.
 */
final class PageTally implements Tally<History> {
  /** A proved page that goes so far is not kept waiting for one that might go further. */
  private static final int WORTHWHILE_HEIGHTS = 100;

  private static final int PROVED_PAGES_MAX = 3;

  private final Leg leg;
  private final Witnesses witnesses;
  private final int limit;
  private final boolean arePagesProved;

  /** Those that reach furthest come first. */
  private final List<History> pages = new ArrayList<>();

  private final NavigableMap<Place, History.Item> items;

  /** How far each member of the committee has searched. */
  private final Map<PublicKey, Place> vouched = new HashMap<>();

  private final Map<PublicKey, Place> lacking = new HashMap<>();
  private final List<Place> outsidersEndsOfLack = new ArrayList<>();

  PageTally(Leg leg, Witnesses witnesses, int limit) {
    this(leg, witnesses, limit, false);
  }

  private PageTally(Leg leg, Witnesses witnesses, int limit, boolean arePagesProved) {
    this.leg = leg;
    this.witnesses = witnesses;
    this.limit = limit;
    this.arePagesProved = arePagesProved;
    this.items = new TreeMap<>(leg.order());
  }

  Leg leg() {
    return leg;
  }

  /** A reader who goes forward never comes back for what it has passed over. */
  @Override
  public boolean awaitsEveryone() {
    return leg.isForward();
  }

  @Override
  public void hear(PublicKey validator, History page) {
    vouched.put(validator, reachOf(page));
    hearFromFormer(validator, page);
  }

  @Override
  public void hearFromFormer(PublicKey validator, History page) {
    pages.add(page);
    pages.sort(Comparator.comparing(this::reachOf, leg.order().reversed()));
    page.items().forEach(item -> items.putIfAbsent(Place.of(item), item));
  }

  @Override
  public void hearOfLack(PublicKey validator, Optional<Place> end) {
    lacking.put(validator, end.orElse(leg.end()));
  }

  @Override
  public void hearOfOutsidersLack(Place end) {
    outsidersEndsOfLack.add(end);
  }

  /** Where those that have pruned this page have receipts again, nearest first. */
  List<Place> endsOfLack() {
    return Stream.concat(lackers().map(lacking::get), outsidersEndsOfLack.stream())
        .sorted(leg.order())
        .toList();
  }

  /**
   * Whether the verdict is of no use, since too few keep what follows. If just enough do, a liar
   * among them could make a reader crawl, so their page must be worth a step of the proof.
   */
  boolean needsProof() {
    if (pages.isEmpty() || wanted() == 0 || lackers().count() < witnesses.fewest()) {
      return false;
    }
    return !leg.from().equals(Place.END)
        && items.headMap(agreed(), true).isEmpty()
        && heightsTo(agreed()) < Cuts.HEIGHTS_MAX;
  }

  /** The same read anew. One proved page will do, but it hears several and takes the furthest. */
  PageTally ofProvedPages() {
    return new PageTally(leg, witnesses, limit, true);
  }

  private Stream<PublicKey> lackers() {
    return lacking.keySet().stream().filter(it -> !vouched.containsKey(it));
  }

  /** Whether every page begins with this receipt. */
  boolean allBeginWith(History.Item item) {
    return pages.stream()
        .allMatch(
            it -> !it.items().isEmpty() && Place.of(it.items().getFirst()).equals(Place.of(item)));
  }

  @Override
  public int wanted() {
    if (arePagesProved) {
      return Math.max(0, Math.min(PROVED_PAGES_MAX, witnesses.fewest()) - vouched.size());
    }
    int missing = witnesses.missing(vouched.keySet());
    if (missing > 0 || !isHeldBack()) {
      return missing;
    }
    int majority = leg.isPast(agreed(), leg.from()) ? witnesses.fewest() : witnesses.sure();
    return Math.clamp(2L * majority - 1 - vouched.size(), 0, Math.ceilDiv(majority, 3));
  }

  @Override
  public Optional<History> verdict(boolean haveOthersPruned) {
    if (arePagesProved) {
      return pages.stream()
          .findFirst()
          .map(this::reachOf)
          .filter(it -> leg.isPast(it, leg.from()))
          .filter(it -> wanted() == 0 || haveOthersPruned || heightsTo(it) >= WORTHWHILE_HEIGHTS)
          .map(this::merged);
    }
    // A page that one validator keeps from moving would seem the last, or the present.
    boolean willDo =
        wanted() == 0 || leg.isPast(agreed(), leg.from()) || (haveOthersPruned && needsProof());
    return willDo ? Optional.of(merged(agreed())) : Optional.empty();
  }

  private long heightsTo(Place place) {
    return Math.abs(place.height() - leg.from().height());
  }

  @Override
  public Witnesses witnesses() {
    return witnesses;
  }

  /** The furthest place to which enough have searched. */
  private Place agreed() {
    Set<PublicKey> searchers = new HashSet<>();
    for (Map.Entry<PublicKey, Place> next :
        vouched.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(leg.order().reversed()))
            .toList()) {
      searchers.add(next.getKey());
      if (witnesses.missing(searchers) == 0) {
        return next.getValue();
      }
    }
    return leg.from();
  }

  private boolean isHeldBack() {
    Place furthest = reachOf(pages.getFirst());
    // Validators that have all the news differ only by the few quiet heights that they have seen.
    boolean isQuiet =
        leg.isForward()
            && furthest.height() - agreed().height() <= ValidatorApi.LAG_HEIGHTS_MAX
            && items.tailMap(agreed(), false).isEmpty()
            && pages.stream().noneMatch(History::more);
    return !isQuiet && !furthest.equals(agreed());
  }

  private History merged(Place reach) {
    History binding =
        pages.stream().filter(it -> !leg.isPast(reach, reachOf(it))).toList().getLast();
    List<History.Item> found = List.copyOf(items.headMap(reach, true).values());
    if (found.size() > limit) {
      List<History.Item> first = found.subList(0, limit);
      return new History(first, first.getLast().cursor(), true, binding.retainedFromHeight());
    }
    if (leg.isForward()) {
      boolean more =
          pages.stream().anyMatch(it -> it.more() && reachOf(it).equals(reach))
              || found.size() < items.size()
              || leg.isPast(reachOf(binding), reach);
      return new History(found, reach.toString(), more, binding.retainedFromHeight());
    }
    boolean more =
        leg.isPast(Place.FIRST, reach)
            && leg.isPast(reach, leg.from())
            && pages.stream().anyMatch(it -> it.more() || leg.isPast(reachOf(it), reach));
    long lowest = more ? binding.retainedFromHeight() : reach.height();
    return new History(found, reach.toString(), more, lowest);
  }

  private Place reachOf(History page) {
    return furthest(Place.parse(page.cursor()), leg.from());
  }

  private Place furthest(Place one, Place other) {
    return leg.isPast(one, other) ? one : other;
  }
}
