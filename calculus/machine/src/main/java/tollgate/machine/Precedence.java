package tollgate.machine;

import org.jspecify.annotations.Nullable;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Agenda;
import tollgate.machine.state.Agenda.Tier;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.state.Timetable;
import tollgate.machine.state.Timetable.Alarm;

/**
 * What goes first in an author's code. Calls and deadlines go by {@linkplain Run#rank rank}, each
 * call whole, however late they are served. The exception is a long run, which could otherwise hold
 * the others up for as long as its tokens last: short runs pass it between its calls, and nothing
 * waits for it for longer than {@link #PATIENCE_MS}.
 */
final class Precedence {
  static final long PATIENCE_MS = 10_000;

  private static final Gate SPANS_VERSIONS = Gate.since(5);

  private final CutContext cut;
  private final Agenda agenda;
  private final Timetable timetable;

  Precedence(CutContext cut) {
    this.cut = cut;
    this.agenda = cut.state().agenda();
    this.timetable = cut.state().space().timetable();
  }

  /**
   * The task that must be done next if a run is to get on, which may be another run's. It is null
   * if a timer comes first: see {@link #alarmBefore}.
   */
  @Nullable Task next(Run run) {
    Task next = nextInOrder(run);
    Task before = next == null ? null : inAnotherVersionBefore(next);
    return before == null ? next : before;
  }

  /**
   * Each version of a program has its own queue. So a call that is about to begin first finishes
   * those that it could not have passed in one queue.
   */
  private @Nullable Task inAnotherVersionBefore(Task task) {
    if (!cut.has(SPANS_VERSIONS) || !(task.work() instanceof Task.Firing firing)) {
      return null;
    }
    Continuation contract = firing.continuation();
    return contract.author().code().flow().sharesNames() && firing.beginsACall()
        ? agenda.midway().firstNotToPass(contract, task.run())
        : null;
  }

  private @Nullable Task nextInOrder(Run run) {
    Task oldest = agenda.oldestTask(run);
    long author = oldest.author();
    if (author == Task.NO_AUTHOR || (run.tasks() == 1 && oldest.isUnderWay())) {
      return oldest;
    }
    Task own = run.tasks() == 1 ? null : agenda.underWay(author, run);
    if (own != null) {
      return own;
    }
    Alarm alarm = alarmBefore(author, run);
    if (alarm != null) {
      return ahead(alarm);
    }
    Task other = ahead(author, run);
    return other == null ? oldest : other;
  }

  /**
   * A task of a run's, unless another needs the run's room first: one for which a {@link Rehearsal}
   * kept it, or any that comes before {@linkplain Strangers a stranger's}.
   */
  Task inPlaceOf(Task task, Run run) {
    long author = run.nextAuthor();
    Task kept = author == Task.NO_AUTHOR ? null : agenda.underWay(author, run);
    if (kept == null && !run.isShortOfRoom() && Strangers.isEarly(task, run, cut)) {
      kept = next(run);
    }
    return kept == null || kept.run() != run.serial() ? task : kept;
  }

  /** An author's timer that fell due before a run began, and has yet to fire. */
  @Nullable Alarm alarmBefore(long author, Run run) {
    Alarm first = timetable.firstOf(author);
    return first != null && comesBefore(first, run) ? first : null;
  }

  /** Whether what a run sends to an author's name must wait in that author's queue. */
  boolean mustQueue(long author, Run run) {
    if (!agenda.hasTasks(author)) {
      return alarmBefore(author, run) != null;
    }
    return agenda.hasDeliveries(author)
        || (agenda.underWay(author, run) == null
            && (alarmBefore(author, run) != null || ahead(author, run) != null));
  }

  /** Whether a timer's time has come. One that was set for now waits for the next cut. */
  boolean isDue(Alarm alarm) {
    return alarm.dueMs() < cut.clock().nowMs()
        || (alarm.dueMs() == cut.clock().nowMs() && alarm.serial() < cut.clock().firstSerial());
  }

  /** Whether an earlier run has yet to get its slice. It may call anyone, so every timer waits. */
  boolean isHeld(Alarm alarm) {
    return alarm.dueMs() > unheldUntilMs();
  }

  /** The latest time whose timers may fire. */
  long unheldUntilMs() {
    return Math.min(timeOf(agenda.firstInLine()), timeOf(agenda.firstWaiting()));
  }

  /** A run that waits behind others' work, and that a due timer now waits for. */
  @Nullable Run overdue() {
    Run first = agenda.firstWaiting();
    Alarm later = first == null ? null : timetable.from(Alarm.at(Run.timeOf(first.rank()) + 1));
    return later != null && later.dueMs() <= cut.clock().nowMs() ? first : null;
  }

  /** The task in its author's queue that a due timer waits for. */
  @Nullable Task ahead(Alarm alarm) {
    return ahead(
        alarm.author(), Run.rankOfTimer(alarm.dueMs()), Long.MAX_VALUE, Tier.LONG, PATIENCE_MS);
  }

  private @Nullable Task ahead(long author, Run run) {
    Tier last =
        switch (run.standing()) {
          case URGENT -> Tier.SHORT;
          case LONG -> Tier.LONG;
          default -> Tier.LONG_UNDER_WAY;
        };
    // Those who wait for room all grow old together, and would cut into one another's calls.
    long patienceMs = run.hasWaitedForRoom() ? Long.MAX_VALUE : PATIENCE_MS;
    return ahead(author, run.rank(), run.serial(), last, patienceMs);
  }

  /** The first task before a place, of those in the tiers up to a last one. */
  private @Nullable Task ahead(long author, long rank, long serial, Tier last, long patienceMs) {
    Task underWay = agenda.first(author, Tier.SHORT_UNDER_WAY);
    if (underWay != null) {
      return underWay;
    }
    Task earlier = ifBefore(agenda.first(author, Tier.SHORT), rank, serial);
    long waitingSinceMs = Run.timeOf(earlier == null ? rank : agenda.runOf(earlier).rank());
    if (last == Tier.SHORT || cut.clock().nowMs() - waitingSinceMs >= patienceMs) {
      return earlier;
    }
    underWay = agenda.first(author, Tier.LONG_UNDER_WAY);
    if (underWay != null || earlier != null) {
      return underWay != null ? underWay : earlier;
    }
    return last == Tier.LONG ? ifBefore(agenda.first(author, Tier.LONG), rank, serial) : null;
  }

  private @Nullable Task ifBefore(@Nullable Task task, long rank, long serial) {
    if (task == null) {
      return null;
    }
    long itsRank = agenda.runOf(task).rank();
    return itsRank < rank || (itsRank == rank && task.run() < serial) ? task : null;
  }

  private boolean comesBefore(Alarm alarm, Run run) {
    return isDue(alarm)
        && Run.rankOfTimer(alarm.dueMs()) < run.rank()
        && timetable.termOf(alarm).run() != run.serial();
  }

  private long timeOf(@Nullable Run run) {
    return run == null ? cut.clock().nowMs() : Run.timeOf(run.rank());
  }
}
