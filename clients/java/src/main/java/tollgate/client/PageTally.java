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
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import tollgate.crypto.PublicKey;
import tollgate.schema.History;

/**
 * Makes one page of several validators' pages. It goes as far as all its witnesses have searched,
 * and has every receipt up to there that any of them showed. So it is whole if one of them is
 * honest. If they differ it wants more, until those that hold it back are outnumbered. Fewer are
 * believed only of heights that all others lack.
 */
final class PageTally implements Tally<History> {
  /** How many empty pages in a row one validator is heeded for. Each gap that it has takes one. */
  static final int PAUSES_MAX = 8;

  private final Leg leg;
  private final IntSupplier witnesses;
  private final int limit;

  /** Those that reach furthest come first. */
  private final List<History> pages = new ArrayList<>();

  private final NavigableMap<Place, History.Item> items;

  /** How far each member of the committee has searched. */
  private final Map<PublicKey, Place> vouched = new HashMap<>();

  private final Map<PublicKey, Place> lacking = new HashMap<>();

  /** Those who said that they have receipts from where this leg or an earlier one starts. */
  private final Set<PublicKey> tried = new HashSet<>();

  /** Where each has ended an empty page, and said that it has more. */
  private final Map<PublicKey, Place> pausing = new HashMap<>();

  /** How many earlier legs have ended where each paused. */
  private final Map<PublicKey, Integer> pauses = new HashMap<>();

  PageTally(Leg leg, IntSupplier witnesses, int limit) {
    this.leg = leg;
    this.witnesses = witnesses;
    this.limit = limit;
    this.items = new TreeMap<>(leg.order());
  }

  Leg leg() {
    return leg;
  }

  @Override
  public boolean skipsWhatIsPruned() {
    return true;
  }

  @Override
  public void hear(PublicKey validator, History page) {
    vouched.put(validator, reachOf(page));
    hearFromFormer(validator, page);
  }

  @Override
  public void hearFromFormer(PublicKey validator, History page) {
    boolean isPause = page.items().isEmpty() && page.more() && !reachOf(page).equals(leg.from());
    if (isPause && pauses.getOrDefault(validator, 0) < PAUSES_MAX) {
      pausing.put(validator, reachOf(page));
    }
    pages.add(page);
    pages.sort(Comparator.comparing(this::reachOf, leg.order().reversed()));
    page.items().forEach(item -> items.putIfAbsent(placeOf(item), item));
  }

  @Override
  public void hearOfLack(PublicKey validator, Optional<Place> end) {
    lacking.put(validator, end.orElse(leg.end()));
  }

  /** Where the validators that have pruned this page have receipts again, nearest first. */
  List<Place> endsOfLack() {
    return lackers().map(lacking::get).sorted(leg.order()).toList();
  }

  /**
   * The tally to go on with, if an empty page ends where a validator has paused, or says it has
   * receipts again. So each can hold a reader back only a few times for each receipt.
   */
  Optional<PageTally> after(History page) {
    Place end = reachOf(page);
    List<PublicKey> keepers = untried().filter(it -> end.equals(lacking.get(it))).toList();
    List<PublicKey> pausers =
        pausing.keySet().stream().filter(it -> end.equals(pausing.get(it))).toList();
    if ((keepers.isEmpty() && pausers.isEmpty()) || !page.items().isEmpty() || !page.more()) {
      return Optional.empty();
    }
    PageTally next = new PageTally(new Leg(end, leg.isForward()), witnesses, limit);
    next.tried.addAll(tried);
    next.tried.addAll(keepers);
    next.pauses.putAll(pauses);
    for (PublicKey pauser : pausers) {
      next.pauses.merge(pauser, 1, Integer::sum);
      next.tried.remove(pauser);
    }
    return Optional.of(next);
  }

  private Stream<PublicKey> lackers() {
    return lacking.keySet().stream().filter(it -> !vouched.containsKey(it));
  }

  private Stream<PublicKey> untried() {
    return lackers().filter(it -> !tried.contains(it));
  }

  /** Whether every page begins with this receipt. */
  boolean allBeginWith(History.Item item) {
    return pages.stream()
        .allMatch(
            it -> !it.items().isEmpty() && placeOf(it.items().getFirst()).equals(placeOf(item)));
  }

  private static Place placeOf(History.Item item) {
    return Place.parse(item.cursor());
  }

  @Override
  public int wanted() {
    if (vouched.size() < witnesses()) {
      return witnesses() - vouched.size();
    }
    return vouched.size() >= 2 * witnesses() - 1 || !isHeldBack() ? 0 : 1;
  }

  @Override
  public Optional<History> verdict(boolean haveOthersPruned) {
    if (wanted() == 0) {
      return Optional.of(merged(agreed()));
    }
    Place reach = haveOthersPruned ? furthest(agreed(), reachOfTheFew()) : agreed();
    // A page that one validator keeps from moving would seem the last, or the present.
    return Optional.of(reach).filter(it -> leg.isPast(it, leg.from())).map(this::merged);
  }

  private int witnesses() {
    return witnesses.getAsInt();
  }

  private Place agreed() {
    return vouched.values().stream()
        .sorted(leg.order().reversed())
        .skip(witnesses() - 1L)
        .findFirst()
        .orElse(leg.from());
  }

  /** An honest page with no receipt and no more has nothing beyond it, so it holds no one back. */
  private Place reachOfTheFew() {
    List<Place> ends = endsOfLack();
    if (pages.isEmpty() || ends.size() < witnesses()) {
      return leg.from();
    }
    // Up to here, enough validators lack each height, and too few have said that they keep it.
    Place lacked = ends.get(Math.min(witnesses() - 1, ends.size() - witnesses()));
    return Stream.of(
            Stream.of(lacked, reachOf(pages.getFirst())),
            untried().map(lacking::get),
            pausing.values().stream(),
            pages.stream().filter(page -> !page.items().isEmpty()).map(this::reachOf))
        .flatMap(places -> places)
        .min(leg.order())
        .orElseThrow();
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
