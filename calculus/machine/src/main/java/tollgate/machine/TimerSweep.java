package tollgate.machine;

import java.util.HashMap;
import java.util.Map;
import tollgate.machine.state.Timetable;
import tollgate.machine.state.Timetable.Alarm;

/**
 * Fires due timers, earliest first. Under a backlog it goes round and round them, from cut to cut,
 * and passes over an author or a signer that has had its share of a lap.
 */
final class TimerSweep {
  private static final int VISIT_TICKS = 32;
  private static final int SIGNER_SHARES_IN_A_SLICE = 2;
  private static final int AUTHOR_SHARES_IN_A_SLICE = 8;

  private final Cut cut;
  private final Budget budget;
  private final Worker worker;
  private final Timetable timetable;
  private final Precedence precedence;
  private final Map<Long, Long> ticksBySigner = new HashMap<>();
  private final Map<Long, Long> ticksByAuthor = new HashMap<>();
  private Alarm position;
  private long passingTicks;
  private int fired;

  TimerSweep(Cut cut, Budget budget, Worker worker, Alarm position) {
    this.cut = cut;
    this.budget = budget;
    this.worker = worker;
    this.timetable = cut.state().space().timetable();
    this.precedence = cut.precedence();
    this.position = position;
  }

  Alarm position() {
    return position;
  }

  /** Goes on until the bucket is empty, or a whole lap finds nothing to fire. */
  void fire(Bucket bucket) {
    boolean isLapIdle = position.equals(Alarm.FIRST);
    while (bucket.ticks() > 0 && fired < budget.timersMax() && hasRoomForRuns()) {
      long start = cut.slice().ticks();
      Alarm next = timetable.from(position);
      if (next != null && next.dueMs() <= cut.timeMs() && !precedence.isHeld(next)) {
        boolean hasFired = visit(next);
        long used = VISIT_TICKS + Math.max(0, cut.slice().ticks() - start);
        bucket.spend(used);
        count(next, hasFired, used);
        isLapIdle &= !hasFired;
        continue;
      }
      position = Alarm.FIRST;
      startShares();
      if (isLapIdle) {
        return;
      }
      isLapIdle = true;
    }
    // Otherwise, cuts that are each worth less than a share would never get past one author.
    Alarm next = timetable.from(position);
    if (next != null && ticksByAuthor.containsKey(next.author())) {
      position = next.pastAuthor();
    }
  }

  /** Fires the earliest timer of an alarm's author, or moves past it. Says whether one fired. */
  private boolean visit(Alarm next) {
    if (ticksBySigner.getOrDefault(next.signer(), 0L)
        > budget.sliceTicks() / SIGNER_SHARES_IN_A_SLICE) {
      position = next.pastSigner();
      return false;
    }
    Alarm first = timetable.firstOf(next.author());
    if (first == null
        || ticksByAuthor.getOrDefault(next.author(), 0L) > authorShare()
        || !precedence.isDue(first)
        || precedence.ahead(first) != null) {
      position = next.pastAuthor();
      return false;
    }
    worker.serve(worker.fire(first), budget.sliceTicks(), false);
    return true;
  }

  private void count(Alarm visited, boolean hasFired, long ticks) {
    if (hasFired) {
      ticksBySigner.merge(visited.signer(), ticks, Long::sum);
      ticksByAuthor.merge(visited.author(), ticks, Long::sum);
      fired++;
      return;
    }
    // A long lap with one signer in it must not be spent on passing alone.
    passingTicks += ticks;
    if (passingTicks > authorShare()) {
      startShares();
    }
  }

  private long authorShare() {
    return budget.sliceTicks() / AUTHOR_SHARES_IN_A_SLICE;
  }

  private boolean hasRoomForRuns() {
    return cut.state().agenda().slowRuns() < Budget.SLOW_RUNS_MAX;
  }

  private void startShares() {
    ticksBySigner.clear();
    ticksByAuthor.clear();
    passingTicks = 0;
  }
}
