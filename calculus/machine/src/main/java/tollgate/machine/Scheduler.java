package tollgate.machine;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Agenda;
import tollgate.machine.state.Pacing;
import tollgate.machine.state.Run;

/**
 * Shares a cut's work among three buckets, which ledger time refills: one for runs that have yet to
 * get a whole slice, one for timers, and one for the runs that need more.
 */
final class Scheduler {
  private static final Gate STOPS_WHEN_OVERRUN = Gate.since(5);

  /** Output could take a megabyte in every cut, three times what its blocks may. */
  private static final Gate RATIONS_OUTPUT = Gate.since(6);

  /** A long run that borrows the timers' bucket can overdraw it. They then still get a slice. */
  private static final Gate TIMERS_PASS_OVERRUNS = Gate.since(7);

  /** More than evaluating and publishing one activation, so that only timers get so far. */
  private static final long OVERDRAFT_TICKS_MAX = 3 * Worker.ACTIVATION_TICKS_MAX;

  private static final int BUSY_CUTS_IN_A_ROW = 16;

  /** About what it takes to start a small deployment and to carry it. */
  private static final int LAUNCH_TICKS = 4_000;

  private static final int MENTION_TICKS = 250;
  private static final int COLLECTOR_TICKS = 512;
  private static final int COLLECTOR_SHARES_MIN = 16;

  /** So many are refunded in a cut whatever timers have used, and more in a full one. */
  private static final int REFUNDS_MIN = 16;

  private static final int DEPLOYMENTS_PER_REFUND = 16;

  private final CutContext cut;
  private final Budget budget;
  private final Agenda agenda;
  private final Slice slice;
  private final Worker worker;
  private final FairQueue slowRuns;
  private final Credit credit;
  private final TimerSweep timers;
  private final Bucket promptWork;
  private final Bucket timerWork;
  private final Bucket slowWork;
  private final long busyTicks;
  private final Set<Hash> passedOver = new HashSet<>();

  /** The time of the oldest call that this cut leaves unstarted, or else its own. */
  private long awaitedMs;

  /** That of the first that it has launched before its time had come, or never. */
  private long launchedEarlyMs = Long.MAX_VALUE;

  private boolean hasFired;

  /**
   * What prompt and long runs may still do though the cut is full. Calls wait for them, and looking
   * at those calls can fill every cut.
   */
  private long surePromptTicks;

  private long sureSlowTicks;

  Scheduler(CutContext cut, Budget budget) {
    Pacing pacing = cut.state().counters().pacing();
    this.cut = cut;
    this.budget = budget;
    this.agenda = cut.state().agenda();
    this.slice = cut.slice();
    this.slowRuns = new FairQueue(cut.state(), budget, pacing.virtualTicks());
    this.credit = new Credit(cut, budget, slowRuns, pacing.creditFullAt());
    this.worker = new Worker(cut, budget, slowRuns, credit);
    this.timers = new TimerSweep(cut, budget, worker, pacing.sweep());
    this.promptWork = bucket(budget.promptWork(), pacing.promptFullAt());
    this.timerWork = bucket(budget.carryWork(), pacing.timersFullAt());
    this.slowWork = bucket(budget.carryWork(), pacing.slowFullAt());
    this.busyTicks =
        CutSize.of(cut.state().edition(), cut.tariff(), budget.limits())
                .fullTicks(cut.state().isCold())
            - budget.limits().size().headroomTicks();
    this.surePromptTicks = cut.has(Clock.KEEPS_ORDER) ? budget.limits().size().sureTicks() / 2 : 0;
    this.sureSlowTicks = cut.height() % BUSY_CUTS_IN_A_ROW == 0 ? surePromptTicks : 0;
  }

  /**
   * Starts deployments in order, and returns how many.
   *
   * @param mayStop whether it stops once the cut is full
   */
  int start(List<Accepted> accepted, boolean mayStop, Workers workers) {
    cut.ceiling().reserve(accepted);
    worker.begin();
    servePrompt(promptWork.ticks() / 2);
    awaitedMs = Math.min(cut.timeMs(), cut.purses().elsewhere().awaitedSinceMs());
    passTime(Math.min(awaitedMs, firstTimeIn(accepted)));
    if (!hasFired) {
      fireFirstTimers();
    }
    long[] slices = budget.firstSlices(accepted, promptWork.ticks());
    long endTicks =
        mayStop
            ? Math.max(fullTicks(), ticksForStarts() + budget.limits().size().sureTicks())
            : Long.MAX_VALUE;
    int started = 0;
    int sure = cut.purses().elsewhere().letters();
    while (started < slices.length && (started < sure || ticksForStarts() < endTicks)) {
      // Several may run at once, and none is taken back. So a batch is about half of what would
      // fit, or a quarter where output may count four times its slices.
      int parts = cut.has(RATIONS_OUTPUT) ? 4 : 2;
      long ticksLeft = Math.ceilDiv(endTicks - ticksForStarts(), mayStop ? parts : 1);
      int end = started;
      for (; end < slices.length && (end < sure || ticksLeft > 0); end++) {
        ticksLeft -= LAUNCH_TICKS + slices[end];
      }
      long spareTicks = Math.min(promptWork.ticks(), endTicks - committedTicks()) / 2;
      startAll(
          accepted.subList(started, end),
          Arrays.copyOfRange(slices, started, end),
          mayStop ? sure - started : Integer.MAX_VALUE,
          spareTicks,
          mayStop && cut.has(STOPS_WHEN_OVERRUN)
              ? endTicks + budget.limits().size().headroomTicks()
              : Long.MAX_VALUE,
          workers);
      started = end;
    }
    awaitedMs = Math.min(awaitedMs, firstTimeIn(accepted.subList(started, slices.length)));
    return started;
  }

  boolean hasPassedOver(Hash deployment) {
    return !passedOver.isEmpty() && passedOver.contains(deployment);
  }

  /** Of those that may meet others, which are in the order of their times. */
  private long firstTimeIn(List<Accepted> accepted) {
    return accepted.stream()
        .filter(this::isInLine)
        .mapToLong(it -> Launcher.timeOf(it, cut))
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private boolean isInLine(Accepted deployment) {
    return cut.has(Clock.KEEPS_ORDER)
        && !cut.state().codeOf(deployment.instance().program()).profile().isIsolated();
  }

  /**
   * Moves the {@link Clock} on to a time, and fires the timers on the way. Returns false if it has
   * to stop at that of a run which this cut cannot give its slice.
   */
  private boolean passTime(long untilMs) {
    Clock clock = cut.clock();
    while (clock.nowMs() < untilMs) {
      servePrompt(0, agenda::firstInLine);
      Run first = agenda.firstInLine();
      long stopMs = first == null ? untilMs : Math.min(untilMs, Run.timeOf(first.rank()));
      if (stopMs <= clock.nowMs()) {
        return false;
      }
      clock.advanceTo(Math.min(stopMs, nextTimersMs()));
      if (hasFired) {
        fireTimers(timerWork);
      } else {
        fireFirstTimers();
      }
      if (first != null) {
        // Those that were launched early go before the calls that are yet to start.
        servePrompt(0, agenda::firstInLine);
      }
    }
    return true;
  }

  /** The time at which the next timers fire. No call waits for those that a cut has no work for. */
  private long nextTimersMs() {
    long dueMs = cut.state().space().timetable().nextDueMs().orElse(Long.MAX_VALUE);
    boolean mayFire = !hasFired || (timerWork.ticks() > 0 && hasTimeToCarry());
    return mayFire && dueMs >= cut.clock().nowMs() && dueMs < cut.timeMs()
        ? cut.purses()
            .elsewhere()
            .firstCutFrom(Math.max(dueMs, cut.clock().nowMs() + 1), cut.timeMs())
        : cut.timeMs();
  }

  /** Gives what is left of the cut to the work that goes on. */
  void finish(List<Accepted> started) {
    Run last = agenda.lastInLine();
    passTime(last == null ? awaitedMs : Math.max(awaitedMs, Run.timeOf(last.rank())));
    servePrompt(0);
    serveLongArrivals(started);
    fireTimers(timerWork);
    credit.lend();
    serveSlow(slowWork);
    // Each kind of carried work may use what the other has left.
    fireTimers(slowWork);
    serveSlow(timerWork);
  }

  /** Deployments that fill every cut leave long runs out, but not for ever. */
  private long fullTicks() {
    boolean isSlowRunsTurn = agenda.firstSlow() != null && cut.height() % BUSY_CUTS_IN_A_ROW == 0;
    return isSlowRunsTurn
        ? busyTicks - budget.limits().size().sureTicks() / 2
        : busyTicks + budget.limits().size().headroomTicks();
  }

  /** Refunds programs and ids that have gone. Thousands can go at once, so it is paced. */
  void refund(int deployments, Predicate<Hash> isOpen) {
    int sure = REFUNDS_MIN + deployments / DEPLOYMENTS_PER_REFUND;
    for (int count = 0; count < sure || (timerWork.ticks() > 0 && hasTimeToCarry()); count++) {
      long start = slice.pacedTicks();
      if (!cut.placeholders().refundNext(cut.timeMs(), isOpen)) {
        return;
      }
      timerWork.spend(count < sure ? 0 : Math.max(1, slice.pacedTicks() - start));
    }
  }

  /** What the next cut must know. */
  Pacing pacing() {
    return new Pacing(
        promptWork.fullAt(),
        timerWork.fullAt(),
        slowWork.fullAt(),
        credit.fullAt(),
        slowRuns.virtualTicks(),
        timers.position());
  }

  /** Serves one run until the cut's ticks reach an end, or an older run would have to move. */
  void runAlone(Run run, long end) {
    worker.leaveOlderRunsAlone(true);
    for (boolean moved = true; moved && run.hasTasks() && slice.ticks() < end; ) {
      moved = worker.serve(run, end - slice.ticks(), false);
    }
    worker.leaveOlderRunsAlone(false);
  }

  /**
   * Gives each deployment its first slice. Each may overrun that by a heavy term, so past some
   * ticks the rest are only launched, and are the next cut's first work.
   *
   * @param sure so many of the first are launched even if their time has not come
   */
  private void startAll(
      List<Accepted> accepted,
      long[] slices,
      int sure,
      long spareTicks,
      long ticksMax,
      Workers workers) {
    Isolation isolation = new Isolation(cut, budget);
    Isolation.@Nullable Trial[] trials = isolation.run(accepted, slices, spareTicks, workers);
    for (int i = 0; i < slices.length; i++) {
      Isolation.Trial trial = trials[i];
      long served = trial == null ? 0 : trial.servedTicks();
      boolean isEarly = trial == null && isEarly(accepted.get(i));
      if (isEarly && i >= sure) {
        passedOver.add(accepted.get(i).id());
        awaitedMs = Math.min(awaitedMs, Launcher.timeOf(accepted.get(i), cut));
      } else if (trial == null || !isolation.adopt(trial)) {
        Run run = Launcher.launch(accepted.get(i), cut);
        launchedEarlyMs = isEarly ? Math.min(launchedEarlyMs, run.timeMs()) : launchedEarlyMs;
        long start = slice.ticks();
        worker.serve(run, !isEarly && committedTicks() < ticksMax ? slices[i] - served : 0, false);
        served += slice.ticks() - start;
        cut.expectedCalls().note(run, accepted.get(i).imports());
      }
      promptWork.spend(Math.max(0, served - budget.leastTicks()));
    }
  }

  /** Whether the clock cannot be brought to a deployment's time, or others are before it there. */
  private boolean isEarly(Accepted deployment) {
    if (!isInLine(deployment)) {
      return false;
    }
    long timeMs = Launcher.timeOf(deployment, cut);
    if (!passedOver.isEmpty() || !passTime(timeMs)) {
      return true;
    }
    if (mayPassAnUnserved(timeMs)) {
      servePrompt(0, agenda::firstInLine);
    }
    return mayPassAnUnserved(timeMs);
  }

  /** Whether a run of the same time may have been launched, and have had no first slice. */
  private boolean mayPassAnUnserved(long timeMs) {
    Run first = agenda.firstInLine();
    return first != null
        && Run.timeOf(first.rank()) <= timeMs
        && (first.serial() < cut.firstSerial() || launchedEarlyMs <= timeMs);
  }

  private void servePrompt(long ticksKept) {
    servePrompt(ticksKept, agenda::firstPrompt);
  }

  /** Gives the oldest prompt runs the rest of their slices, until the bucket is down to so much. */
  private void servePrompt(long ticksKept, Supplier<@Nullable Run> oldest) {
    while (promptWork.ticks() > Math.max(0, ticksKept)
        && (surePromptTicks > 0 || committedTicks() < fullTicks())) {
      Run overdue = cut.precedence().overdue();
      Run run = oldest.get();
      if (overdue != null && (run == null || overdue.rank() <= run.rank())) {
        slowRuns.move(overdue, Run.Standing.URGENT);
        run = overdue;
      }
      if (run == null || (!run.isIsolated() && Run.timeOf(run.rank()) > cut.clock().nowMs())) {
        return;
      }
      long start = slice.ticks();
      if (!worker.serve(run, budget.sliceTicks(), false) && run.slices() > 1) {
        // Its next part cannot be divided.
        worker.serve(run, run.slices() * budget.sliceTicks(), false);
      }
      long ticks = Math.max(1, slice.ticks() - start);
      promptWork.spend(ticks);
      surePromptTicks -= ticks;
    }
  }

  /**
   * What prompt runs have left goes to this cut's own long ones, less a reserve for the next cut's.
   * Most then end at once, as a long payout does, and take nothing from carried work.
   */
  private void serveLongArrivals(List<Accepted> accepted) {
    long ticksKept = Budget.ticks(budget.promptWork()) / 8;
    for (int i = 0; i < accepted.size() && agenda.slowRuns() > 0; i++) {
      Run run = agenda.firstRun(accepted.get(i).id());
      if (run == null || run.standing() != Run.Standing.LONG) {
        continue;
      }
      boolean moved = true;
      while (moved && promptWork.ticks() > ticksKept && committedTicks() < fullTicks()) {
        long start = slice.pacedTicks();
        moved = worker.serve(run, budget.sliceTicks(), false);
        promptWork.spend(Math.max(1, slice.pacedTicks() - start));
      }
    }
  }

  /** The cut's work so far, and that of storing its new names for the collector at its end. */
  private long committedTicks() {
    return slice.ticks() + (long) MENTION_TICKS * cut.state().references().freshMentions();
  }

  /** The buckets bound all other output by the second, but not that of least slices. */
  private long ticksForStarts() {
    return committedTicks() + (cut.has(RATIONS_OUTPUT) ? cut.books().longOutputTicks() : 0);
  }

  private boolean hasTimeToCarry() {
    return committedTicks() < busyTicks;
  }

  private void fireFirstTimers() {
    hasFired = true;
    boolean mayOverdraw = cut.has(TIMERS_PASS_OVERRUNS) && timerWork.ticks() > -OVERDRAFT_TICKS_MAX;
    long sureTicks = Math.min(budget.sliceTicks(), Budget.ticks(budget.carryWork()));
    long advance = mayOverdraw ? Math.max(0, sureTicks - timerWork.ticks()) : 0;
    timerWork.spend(-advance);
    timers.fire(timerWork);
    timerWork.spend(advance);
  }

  private void fireTimers(Bucket bucket) {
    if (hasTimeToCarry()) {
      timers.fire(bucket);
    }
  }

  private void serveSlow(Bucket bucket) {
    int stuck = 0;
    for (Run run = agenda.firstSlow();
        run != null
            && bucket.ticks() > 0
            && (sureSlowTicks > 0 || hasTimeToCarry())
            && stuck < agenda.slowRuns();
        run = agenda.firstSlow()) {
      long start = slice.pacedTicks();
      boolean moved = worker.serve(run, Math.min(bucket.ticks(), budget.sliceTicks()), true);
      stuck = moved ? 0 : stuck + 1;
      slowRuns.charge(run, moved ? slice.pacedTicks() - start : budget.sliceTicks());
      long ticks = Math.max(1, slice.pacedTicks() - start);
      bucket.spend(ticks);
      sureSlowTicks -= ticks;
    }
  }

  /** What each deployment changed is looked into at once. Anything more is carried work. */
  void collectGarbage(int deployments) {
    long ownTicks = (long) COLLECTOR_TICKS * (deployments + COLLECTOR_SHARES_MIN);
    long start = slice.ticks();
    worker.collector().collect(ownTicks + (hasTimeToCarry() ? Math.max(0, timerWork.ticks()) : 0));
    timerWork.spend(Math.max(0, slice.ticks() - start - ownTicks));
  }

  private Bucket bucket(int work, long fullAt) {
    return new Bucket(Budget.ticks(work), budget.refillMs(), fullAt, cut);
  }
}
