package tollgate.machine;

import java.util.List;
import tollgate.machine.primitive.Meter;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.state.Timetable;
import tollgate.machine.value.Fault;

/** Shares a cut's budget of work among timers, new deployments and the carry queue. */
final class Scheduler {
  /** The most that one activation may do. It has no loop, so only a huge one comes near. */
  static final long ACTIVATION_TICKS_MAX = 1 << 21;

  private final Cut cut;
  private final State state;
  private final Meter meter;
  private final Budget budget;
  private final Rendezvous rendezvous;
  private final Publisher publisher;
  private final Leftovers leftovers;
  private long sharedTicksLeft;
  private int newcomersLeft;

  Scheduler(Cut cut, Budget budget) {
    this.cut = cut;
    this.state = cut.state();
    this.meter = cut.meter();
    this.budget = budget;
    this.leftovers = new Leftovers(cut);
    this.rendezvous = new Rendezvous(cut, leftovers);
    this.publisher = new Publisher(cut, rendezvous, leftovers);
    this.sharedTicksLeft = ticks(budget.sharedWork());
  }

  /**
   * Fires the timers and deadlines that are due. Each starts a run of its own.
   *
   * @param deployments how many newcomers will follow them
   */
  void begin(int deployments) {
    leftovers.forgetOldRetirements();
    Timetable timetable = state.space().timetable();
    List<Term> due = timetable.due(cut.timeMs(), budget.timersMax());
    newcomersLeft = due.size() + deployments;
    for (Term timed : due) {
      if (timetable.holds(timed)) {
        fire(timed);
      }
      serveNewcomer();
    }
  }

  /** Gives what was just queued its slice, with an even share of what is left of the pool. */
  void serveNewcomer() {
    long least = ticks(budget.sliceWorkMin());
    long share = sharedTicksLeft / newcomersLeft--;
    long used = serve(Math.min(least + share, ticks(budget.sliceWorkMax())), false);
    sharedTicksLeft = Math.max(0, sharedTicksLeft - Math.max(0, used - least));
  }

  /** Gives what was just queued all that a cut could. */
  void serveAlone() {
    serve(ticks(budget.sliceWorkMax()) + ticks(budget.carryWork()), true);
  }

  void serveCarried() {
    long left = ticks(budget.carryWork());
    while (left > 0 && cut.queues().wakeCarried()) {
      left -= serve(Math.min(left, ticks(budget.turnWork())), true);
    }
  }

  private void fire(Term timed) {
    state.remove(timed);
    var cause =
        timed instanceof Term.Timer timer
            ? timer.message().cause()
            : ((Continuation) timed).cause();
    Run run = new Run(state.takeSerial(), cause, cut.height(), cut.timeMs(), null);
    state.add(run);
    cut.books().turnTo(run);
    cut.deposits().settle(run);
    leftovers.noteTaken(timed, run);
    if (timed instanceof Continuation expired) {
      cut.queues().add(run, expired.author().serial(), new Task.Firing(expired, List.of()));
    } else {
      Message message = ((Term.Timer) timed).message().arriving(state.takeSerial(), run.serial());
      cut.queues().add(run, message.sender().author(), new Task.Arrival(message));
    }
  }

  /**
   * Serves the awake authors for a slice, and returns the ticks that it took.
   *
   * @param mustAdvance whether the first task may overrun the slice, so that every task can finish
   */
  private long serve(long sliceTicks, boolean mustAdvance) {
    long start = meter.ticks();
    boolean mayOverrun = mustAdvance;
    while (meter.ticks() - start < sliceTicks) {
      Task task = cut.queues().next();
      if (task == null) {
        break;
      }
      long ticksLeft = sliceTicks - (meter.ticks() - start);
      perform(task, mayOverrun ? ACTIVATION_TICKS_MAX : Math.min(ticksLeft, ACTIVATION_TICKS_MAX));
      cut.queues().release(task);
      mayOverrun = false;
    }
    cut.queues().carryTheRest();
    return meter.ticks() - start;
  }

  /** Performs a task, unless that takes more than the ticks allowed and more could be had. */
  private void perform(Task task, long ticksAllowed) {
    Run run = state.agenda().runOf(task);
    state.touch(run);
    cut.books().turnTo(run);
    if (task.work() instanceof Task.Arrival(Term term)) {
      state.remove(task);
      rendezvous.arrive(term, run);
    } else {
      activate(task, run, ticksAllowed);
    }
    cut.deposits().settle(run);
    if (!run.hasTasks()) {
      leftovers.end(run);
      cut.deposits().end(run);
    }
  }

  private void activate(Task task, Run run, long ticksAllowed) {
    meter.allow(ticksAllowed);
    Activation activation = Activation.of(task.work(), run, cut);
    Fault fault = new Interpreter(activation).run(task.work());
    boolean overran = fault != null && fault.reason() == Fault.Reason.WORK_LIMIT;
    if (overran && ticksAllowed < ACTIVATION_TICKS_MAX) {
      return;
    }
    state.remove(task);
    if (fault == null && !cut.deposits().covers(activation, task.work())) {
      fault = new Fault(Fault.Reason.NO_ROOM, Deposits.OUTGROWN);
    }
    if (fault == null) {
      cut.placeholders().openPurses(activation);
      publisher.publish(activation);
    } else {
      publisher.unwind(activation, task.work(), fault);
    }
    leftovers.noteRan(activation.author(), run);
  }

  private static long ticks(int work) {
    return (long) work * Meter.STEP_TICKS;
  }
}
