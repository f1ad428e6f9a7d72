package tollgate.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tollgate.crypto.PublicKey;
import tollgate.schema.History;

/**
 * Makes one page of several validators' pages. It goes as far as all its witnesses have searched,
 * and has every receipt up to there that any of them showed. So it is whole if one of them is
 * honest. If they differ it wants more, until those that hold it back are outnumbered.
 */
final class PageTally implements Tally<History> {
  private final Leg leg;
  private final int witnesses;
  private final int limit;

  /** Those that reach furthest come first. */
  private final List<History> pages = new ArrayList<>();

  private final NavigableMap<Place, History.Item> items;

  PageTally(Leg leg, int witnesses, int limit) {
    this.leg = leg;
    this.witnesses = witnesses;
    this.limit = limit;
    this.items = new TreeMap<>(leg.order());
  }

  @Override
  public void hear(PublicKey validator, History page) {
    pages.add(page);
    pages.sort(Comparator.comparing(this::reachOf, leg.order().reversed()));
    page.items().forEach(item -> items.putIfAbsent(Place.parse(item.cursor()), item));
  }

  @Override
  public int wanted() {
    if (pages.size() < witnesses) {
      return witnesses - pages.size();
    }
    return pages.size() >= 2 * witnesses - 1 || !isHeldBack() ? 0 : 1;
  }

  @Override
  public Optional<History> verdict(boolean haveOthersPruned) {
    boolean isEnough = pages.size() >= (haveOthersPruned ? 1 : witnesses);
    if (!haveOthersPruned && !leg.isForward() && isDoubtful()) {
      return Optional.empty();
    }
    return isEnough ? Optional.of(merged(Math.min(witnesses, pages.size()))) : Optional.empty();
  }

  /** A page that is held back is only short, unless it then seems the last, or says when now is. */
  @Override
  public boolean isDoubtful() {
    if (pages.size() < witnesses || wanted() == 0) {
      return false;
    }
    return leg.isForward()
        ? leg.from().equals(Place.START)
        : reachOf(pages.get(witnesses - 1)).equals(leg.from());
  }

  private boolean isHeldBack() {
    Place agreed = reachOf(pages.get(witnesses - 1));
    // Validators that have all the news differ only by the quiet heights that they have seen.
    boolean isQuiet =
        leg.isForward()
            && !leg.from().equals(Place.START)
            && items.tailMap(agreed, false).isEmpty()
            && pages.stream().noneMatch(History::more);
    return !isQuiet && !reachOf(pages.getFirst()).equals(agreed);
  }

  private History merged(int count) {
    History binding = pages.get(count - 1);
    Place agreed = reachOf(binding);
    List<History.Item> found = List.copyOf(items.headMap(agreed, true).values());
    if (found.size() > limit) {
      List<History.Item> first = found.subList(0, limit);
      return new History(first, first.getLast().cursor(), true, binding.retainedFromHeight());
    }
    if (leg.isForward()) {
      boolean more = binding.more() || found.size() < items.size();
      return new History(found, agreed.toString(), more, binding.retainedFromHeight());
    }
    boolean isWhole = pages.stream().filter(this::reachesTheFirstCut).count() >= count;
    boolean more =
        !isWhole
            && leg.isPast(agreed, leg.from())
            && pages.stream().anyMatch(it -> it.more() || leg.isPast(reachOf(it), agreed));
    long lowest = more ? binding.retainedFromHeight() : agreed.height();
    return new History(found, agreed.toString(), more, lowest);
  }

  private boolean reachesTheFirstCut(History page) {
    return !page.more() && reachOf(page).height() <= 1;
  }

  private Place reachOf(History page) {
    Place claimed = Place.parse(page.cursor());
    return leg.isPast(claimed, leg.from()) ? claimed : leg.from();
  }
}
