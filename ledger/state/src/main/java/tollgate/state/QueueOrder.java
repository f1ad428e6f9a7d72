package tollgate.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tollgate.state.FinalQueue.Place;

/**
 * The order in which one cut takes up the queue. None comes before those ahead of it in its lines.
 * Otherwise the work is shared evenly: among each kind in each lane, the oldest of all, and every
 * line whose first has been taken. So a line of light calls drains beside one of heavy calls.
 */
final class QueueOrder {
  /** Places that may be taken in turn, and the work that stands before the next. */
  private record Source(long ticks, int serial, Iterator<Place> places) {}

  /** One with large imports must not end the turn of those that need little. */
  private static final int MISFITS_MAX = 8;

  private final Lines lines;
  private final Predicate<Place> mayRun;
  private final Queue<Source> sources =
      new PriorityQueue<>(Comparator.comparingLong(Source::ticks).thenComparingInt(Source::serial));
  private final Set<Place> taken = new HashSet<>();

  /** In how many of their lines one that is not taken still stands before them. */
  private final Map<Place, Integer> behindIn = new HashMap<>();

  private int skipsLeft;
  private int serial;

  /**
   * @param mayRun is false of one that this cut could only put back
   * @param skipsMax how many such it may step over
   */
  QueueOrder(Lines lines, long height, Predicate<Place> mayRun, int skipsMax) {
    this.lines = lines;
    this.mayRun = mayRun;
    this.skipsLeft = skipsMax;
    List<NavigableSet<Place>> groups = new ArrayList<>(lines.readyGroups());
    // Only a cut's first is sure to fit, so the oldest is that in every other cut.
    Collections.rotate(groups, -ImportAllowance.firstOf(groups.size(), height / 2));
    groups.add(height % 2 == 0 ? 0 : groups.size(), lines.readyByAge());
    groups.forEach(it -> offer(0, it.iterator()));
  }

  /** Offers places until a few have not fitted. The places behind each of those stay too. */
  void offerTo(Predicate<Place> taker) {
    for (int misfits = 0; misfits < MISFITS_MAX && !sources.isEmpty(); ) {
      Source source = sources.remove();
      Place place = source.places().next();
      long ticks = source.ticks() + Objects.requireNonNull(place.ticket()).ticks();
      if (taken.contains(place)) {
        offer(source.ticks(), source.places());
      } else if (!mayRun.test(place)) {
        if (skipsLeft-- > 0) {
          offer(source.ticks(), source.places());
        }
      } else if (taker.test(place)) {
        taken.add(place);
        offer(ticks, source.places());
        place.holds().forEach(line -> release(lines.of(line).higher(place), ticks));
      } else {
        misfits++;
      }
    }
  }

  private void release(@Nullable Place next, long ticks) {
    if (next != null) {
      int left = behindIn.computeIfAbsent(next, this::linesWithOthersAhead) - 1;
      behindIn.put(next, left);
      if (left == 0) {
        offer(ticks, List.of(next).iterator());
      }
    }
  }

  private int linesWithOthersAhead(Place place) {
    return (int) place.holds().stream().filter(it -> !lines.of(it).first().equals(place)).count();
  }

  private void offer(long ticks, Iterator<Place> places) {
    if (places.hasNext()) {
      sources.add(new Source(ticks, serial++, places));
    }
  }
}
