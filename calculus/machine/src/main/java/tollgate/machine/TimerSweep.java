package tollgate.machine;

import java.util.HashMap;
import java.util.Map;
import tollgate.machine.state.Timetable;
import tollgate.machine.state.Timetable.Alarm;

/**
 * Fires due timers, earliest first. Under a backlog it goes round and round them, from cut to cut,
 * and passes over an author or a signer that has had its share of a lap. Half of its work then goes
 * to the latest, so that a timer need not wait for a million that fell due before it.
 */
final class TimerSweep {
  private static final int VISIT_TICKS = 32;
  private static final int SIGNER_SHARES_IN_A_SLICE = 2;
  private static final int AUTHOR_SHARES_IN_A_SLICE = 8;

  private enum Step {
    FIRED,
    PASS_AUTHOR,
    PASS_SIGNER
  }

  private final CutContext cut;
  private final Budget budget;
  private final Worker worker;
  private final Timetable timetable;
  private final Precedence precedence;
  private final Map<Long, Long> ticksBySigner = new HashMap<>();
  private final Map<Long, Long> ticksByAuthor = new HashMap<>();
  private Alarm position;
  private long passingTicks;
  private int fired;

  TimerSweep(CutContext cut, Budget budget, Worker worker, Alarm position) {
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

  /** Goes on until the bucket is empty, or nothing is left to fire. */
  void fire(Bucket bucket) {
    if (!fireEarliest(bucket, bucket.ticks() / 2)) {
      fireLatest(bucket);
    }
  }

  /** Returns whether a whole lap found nothing to fire before the bucket was down to so much. */
  private boolean fireEarliest(Bucket bucket, long ticksKept) {
    boolean isLapIdle = position.equals(Alarm.FIRST);
    while (bucket.ticks() > Math.max(0, ticksKept) && mayFire()) {
      long start = cut.slice().pacedTicks();
      Alarm next = timetable.from(position);
      if (next != null && !precedence.isHeld(next)) {
        switch (visit(next, start, bucket)) {
          case FIRED -> isLapIdle = false;
          case PASS_AUTHOR -> position = next.pastAuthor();
          case PASS_SIGNER -> position = next.pastSigner();
        }
        continue;
      }
      position = Alarm.FIRST;
      startShares();
      if (isLapIdle) {
        return true;
      }
      isLapIdle = true;
    }
    // Otherwise, cuts that are each worth less than a share would never get past one author.
    Alarm next = timetable.from(position);
    if (next != null && ticksByAuthor.containsKey(next.author())) {
      position = next.pastAuthor();
    }
    return false;
  }

  private void fireLatest(Bucket bucket) {
    Alarm bound = Alarm.endOf(precedence.unheldUntilMs());
    while (bucket.ticks() > 0 && mayFire()) {
      long start = cut.slice().pacedTicks();
      Alarm next = timetable.upTo(bound);
      if (next == null) {
        fireEarliest(bucket, 0);
        return;
      }
      bound =
          switch (visit(next, start, bucket)) {
            case FIRED -> bound;
            case PASS_AUTHOR -> next.beforeAuthor();
            case PASS_SIGNER -> next.beforeSigner();
          };
    }
  }

  /** Takes a step at an alarm, and spends all the work since some tick. */
  private Step visit(Alarm next, long startTicks, Bucket bucket) {
    Step step = step(next);
    long used = VISIT_TICKS + Math.max(0, cut.slice().pacedTicks() - startTicks);
    bucket.spend(used);
    count(next, step == Step.FIRED, used);
    return step;
  }

  /** Fires the earliest timer of an alarm's author, or says how far to pass. */
  private Step step(Alarm next) {
    long signerShare = budget.sliceTicks() / SIGNER_SHARES_IN_A_SLICE;
    if (ticksBySigner.getOrDefault(next.signer(), 0L) > signerShare) {
      return Step.PASS_SIGNER;
    }
    Alarm first = timetable.firstOf(next.author());
    if (first == null
        || ticksByAuthor.getOrDefault(next.author(), 0L) > authorShare()
        || !precedence.isDue(first)
        || precedence.isHeld(first)
        || precedence.ahead(first) != null
        || cut.purses().elsewhere().awaitedSinceMs(first.signer()) < first.dueMs()
        || cut.expectedCalls().holds(first)) {
      return Step.PASS_AUTHOR;
    }
    worker.serve(worker.fire(first), budget.sliceTicks(), false);
    return Step.FIRED;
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

  private boolean mayFire() {
    return fired < budget.timersMax()
        && cut.state().agenda().slowRuns() < budget.limits().runs().slow();
  }

  private void startShares() {
    ticksBySigner.clear();
    ticksByAuthor.clear();
    passingTicks = 0;
  }
}
