package tollgate.client;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import tollgate.schema.Cuts;
import tollgate.schema.History;

/**
 * Holds one validator's page to every receipt of its heights, which that validator must show too.
 * That is slow, so the page is cut short where the proof has got to after a while.
 */
final class PageProof {
  private static final long WHILE_NANOS_MIN = TimeUnit.SECONDS.toNanos(1);
  private static final long WHILE_NANOS_MAX = TimeUnit.SECONDS.toNanos(5);

  private final ProvedCuts cuts;
  private final ValidatorApi validator;
  private final Subject subject;
  private final Leg leg;
  private final History page;
  private final Set<Place> shown;
  private final Place reach;
  private long endNanos;

  PageProof(ProvedCuts cuts, ValidatorApi validator, Subject subject, Leg leg, History page) {
    this.cuts = cuts;
    this.validator = validator;
    this.subject = subject;
    this.leg = leg;
    this.page = page;
    this.shown = page.items().stream().map(Place::of).collect(Collectors.toSet());
    // An honest page ends with a receipt or a height. A liar's could move on by one index for ever.
    Place end = Place.parse(page.cursor());
    this.reach = shown.contains(end) ? end : leg.endOf(end.height());
  }

  /**
   * As much of the page as is proved to leave nothing out.
   *
   * @param spentNanos on getting the page. The next may take as long, so the proof does too
   */
  CompletableFuture<History> provedPart(long spentNanos) {
    endNanos = validator.clock().nanos() + Math.clamp(spentNanos, WHILE_NANOS_MIN, WHILE_NANOS_MAX);
    return past(leg.from(), Cuts.HEIGHTS_MAX);
  }

  private CompletableFuture<History> past(Place proved, int heightsMax) {
    long next = leg.heightPast(proved);
    long low = Math.max(1, leg.isForward() ? next : reach.height());
    long high = leg.isForward() ? reach.height() : next;
    if (!leg.isPast(reach, proved) || low > high) {
      return CompletableFuture.completedFuture(upTo(reach, page.more()));
    }
    boolean hasMoved = !proved.equals(leg.from());
    if (hasMoved && validator.clock().nanos() - endNanos > 0) {
      return CompletableFuture.completedFuture(upTo(proved, true));
    }
    int count = (int) Math.min(Math.min(heightsMax, cuts.heightsMaxAt(validator)), high - low + 1);
    long first = leg.isForward() ? low : high - count + 1;
    CompletableFuture<History> further =
        cuts.from(validator, first, count).thenCompose(it -> onCuts(it, proved, first, count));
    return hasMoved ? further.exceptionally(_ -> upTo(proved, true)) : further;
  }

  private CompletableFuture<History> onCuts(
      List<ProvedCuts.Contents> read, Place proved, long first, int count) {
    validator.believe(
        page, read.stream().flatMap(it -> it.about(subject).stream()).noneMatch(this::isLeftOut));
    int got = read.size();
    if (leg.isForward()) {
      return past(leg.endOf(first + got - 1), Cuts.HEIGHTS_MAX);
    }
    // Large cuts end an answer early, and going back it is its last heights that come next.
    return got < count ? past(proved, Math.ceilDiv(got, 2)) : past(leg.endOf(first), 2 * count);
  }

  private boolean isLeftOut(Place place) {
    return leg.isPast(place, leg.from()) && !leg.isPast(place, reach) && !shown.contains(place);
  }

  private History upTo(Place end, boolean more) {
    var items = page.items().stream().filter(it -> !leg.isPast(Place.of(it), end)).toList();
    return new History(items, end.toString(), more, page.retainedFromHeight());
  }
}
