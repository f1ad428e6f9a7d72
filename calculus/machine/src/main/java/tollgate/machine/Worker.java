package tollgate.machine;

import java.util.List;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.machine.primitive.Meter;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Run;
import tollgate.machine.state.Run.Standing;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.state.Timetable.Alarm;
import tollgate.machine.value.Fault;

/**
 * Serves one run for one slice. What has {@link Precedence} over the run's next task is done first,
 * in the same slice, so no run waits for another's turn.
 */
final class Worker {
  /** The most that one activation may do, and then publish. It has no loop, so few come near. */
  static final long ACTIVATION_TICKS_MAX = 1 << 21;

  /** Choosing a task, and filing it and what follows from it. */
  private static final int TASK_TICKS = 32;

  private final CutContext cut;
  private final State state;
  private final Meter meter;
  private final Slice slice;
  private final Precedence precedence;
  private final long wholeSliceTicks;
  private final FairQueue slowRuns;
  private final Credit credit;
  private final Rendezvous rendezvous;
  private final Publisher publisher;
  private final Leftovers leftovers;
  private long oldestRunToMove;

  Worker(CutContext cut, Budget budget, FairQueue slowRuns, Credit credit) {
    this.cut = cut;
    this.state = cut.state();
    this.meter = cut.meter();
    this.slice = cut.slice();
    this.precedence = cut.precedence();
    this.wholeSliceTicks = budget.sliceTicks();
    this.slowRuns = slowRuns;
    this.credit = credit;
    this.leftovers = new Leftovers(cut);
    this.rendezvous = new Rendezvous(cut, leftovers);
    this.publisher = new Publisher(cut, rendezvous, leftovers);
  }

  /** Does what every cut begins with. */
  void begin() {
    leftovers.forgetOldRetirements();
  }

  /** A collector for this cut, which knows of the faults in it. */
  Collector collector() {
    return new Collector(cut, leftovers);
  }

  /** For a dry run, since a change to a run cannot be undone. */
  void leaveOlderRunsAlone(boolean leaves) {
    oldestRunToMove = leaves ? cut.firstSerial() : 0;
  }

  /**
   * Serves a run until it ends, the slice does, or it must wait for a prompt run or for room.
   *
   * @param mustAdvance whether the first task may overrun the slice, so that every task can finish
   * @return whether anything changed
   */
  boolean serve(Run run, long sliceTicks, boolean mustAdvance) {
    long endTicks = slice.ticks() + sliceTicks;
    boolean moved = false;
    while (run.hasTasks()
        && !run.isShortOfRoom()
        && (slice.ticks() < endTicks || (mustAdvance && !moved))) {
      long start = slice.ticks();
      Task task = precedence.next(run);
      if (task == null) {
        Alarm alarm = precedence.alarmBefore(state.agenda().oldestTask(run).author(), run);
        if (alarm == null || precedence.isHeld(alarm)) {
          break;
        }
        noteWait(run, fire(alarm), slice.ticks() - start);
        moved = true;
        continue;
      }
      if (task.run() < oldestRunToMove) {
        break;
      }
      Run owner = state.agenda().runOf(task);
      Standing before = owner.standing();
      boolean isDone =
          perform(
              precedence.inPlaceOf(task, owner), owner, endTicks - start, mustAdvance && !moved);
      noteWait(run, owner, isDone ? slice.ticks() - start : endTicks - start);
      moved |= isDone || slice.hasAdvanced() || owner.standing() != before;
      if (!isDone) {
        break;
      }
    }
    state.indexNames();
    return moved;
  }

  /** Starts the run of a timer or a deadline. */
  Run fire(Alarm alarm) {
    Term timed = state.space().timetable().termOf(alarm);
    state.remove(timed);
    Run run;
    Task.Work work;
    if (timed instanceof Term.Timer(long _, Message message)) {
      run = startRun(message.cause(), message.sender().deployer(), alarm);
      work = Task.Delivery.of(message.arriving(state.takeSerial(), run.serial()));
    } else {
      Continuation expired = (Continuation) timed;
      run = startRun(expired.cause(), expired.author().deployer(), alarm);
      work = new Task.Firing(expired, List.of());
    }
    leftovers.noteTaken(timed, run);
    cut.deposits().settle(run);
    cut.queues().add(run, alarm.author(), work);
    return run;
  }

  private Run startRun(Hash cause, Hash signer, Alarm alarm) {
    Run run =
        Run.ofTimer(
            state.takeSerial(), cause, cut.height(), cut.clock().nowMs(), signer, alarm.dueMs());
    state.add(run);
    cut.books().turnTo(run);
    return run;
  }

  /**
   * Counts work that stood in a prompt run's way. Every timer waits for that run, so past a slice
   * of it they stop doing so. Other prompt deployments are few and short, and do not count.
   */
  private void noteWait(Run run, Run ahead, long ticks) {
    boolean isPromptDeployment = ahead.standing().isPrompt() && ahead.account() != null;
    if (run.serial() == ahead.serial() || isPromptDeployment || !run.standing().isPrompt()) {
      return;
    }
    state.touch(run);
    run.addWaitedTicks(Math.max(1, ticks));
    if (run.waitedTicks() >= wholeSliceTicks) {
      slowRuns.move(run, run.standing() == Standing.PROMPT ? Standing.WAITING : Standing.HELD_UP);
    }
  }

  /** Performs as much of a task as fits, and returns whether that was all of it. */
  private boolean perform(Task task, Run run, long ticksLeft, boolean mustAdvance) {
    state.touch(run);
    cut.books().turnTo(run);
    meter.count(TASK_TICKS);
    boolean isShort = run.standing() != Standing.LONG;
    long ownTicksLeft = run.slices() * wholeSliceTicks - run.usedTicks();
    boolean isLastChance = isShort && (mustAdvance || ownTicksLeft <= ticksLeft);
    long start = slice.ticks();
    slice.begin(isLastChance ? ownTicksLeft : ticksLeft, mustAdvance && !isShort);
    cut.queues().serve(task);
    perform(task, run);
    cut.queues().serve(null);
    cut.deposits().settle(run);
    if (!run.hasTasks()) {
      leftovers.end(run);
    }
    if (isShort && run.hasTasks()) {
      // A try that was thrown away because the cut was crowded is not the run's own doing.
      run.addUsedTicks(slice.hasAdvanced() ? Math.max(0, slice.ticks() - start) + TASK_TICKS : 0);
      if (run.usedTicks() >= run.slices() * wholeSliceTicks
          || (isLastChance && slice.isCutShort())) {
        slowRuns.move(run, Standing.LONG);
      }
    }
    return !slice.isCutShort();
  }

  private void perform(Task task, Run run) {
    if (WholeCalls.requeues(task, run, cut)) {
      slice.advance();
      return;
    }
    if (Strangers.isEarly(task, run, cut)) {
      moveOutOfTheWay(task, run);
      slice.advance();
      return;
    }
    switch (task.work()) {
      case Task.Start _ -> activate(task, run);
      case Task.Firing firing -> {
        Absence.Finding finding = Absence.check(firing, run, cut);
        if (finding == Absence.Finding.NO_DOUBT) {
          activate(task, run);
        } else {
          state.remove(task);
          waitAgain(firing.continuation(), finding, run);
        }
      }
      case Task.Delivery delivery -> {
        state.remove(task);
        rendezvous.resume(delivery, run);
      }
      case Task.Payment payment -> {
        state.remove(task);
        slice.advance();
        cut.books().resume(payment);
      }
      case Task.Release release -> {
        state.remove(task);
        slice.advance();
        cut.books().resume(release);
      }
      case Task.WindingUp _ -> {
        state.remove(task);
        leftovers.windUpCall(run);
      }
      case Task.Cleanup _ -> {
        state.remove(task);
        leftovers.cleanUp(run);
      }
    }
    rendezvous.pauseTheRest();
  }

  /** Needless searches could keep the call that has the entry from ever getting its turn. */
  private void waitAgain(Continuation receive, Absence.Finding finding, Run run) {
    Continuation again = receive.until(cut.clock().nowMs() + Absence.RETRY_MS);
    if (finding == Absence.Finding.MAY_HAVE_COME) {
      rendezvous.resume(Task.Delivery.of(again), run);
    } else {
      state.add(again.as(state.takeSerial()));
      slice.advance();
    }
  }

  /** Evaluates and publishes an activation, unless it lacks time or room. */
  private void activate(Task task, Run run) {
    long allowed = slice.allowance(ACTIVATION_TICKS_MAX);
    long endTicks = meter.ticks() + allowed;
    Activation activation = Activation.of(task.work(), run, cut);
    Fault fault =
        cut.attempt(endTicks, allowed, () -> new Interpreter(activation).run(task.work()));
    if (fault == null) {
      long ticks = 0;
      for (Effect effect : activation.effects()) {
        ticks += effect.ticks();
      }
      if (ticks > ACTIVATION_TICKS_MAX) {
        fault = new Fault(Fault.Reason.WORK_LIMIT, "one activation may not publish so much");
      } else if (!slice.admits(ticks)) {
        return;
      }
    } else if (fault.reason() == Fault.Reason.WORK_LIMIT && allowed < ACTIVATION_TICKS_MAX) {
      slice.cutShort();
      return;
    }
    slice.advance();
    Set<Hash> opened = fault == null ? cut.placeholders().pursesOpenedBy(activation) : Set.of();
    if (fault == null) {
      long lackingUnits =
          cut.deposits().isRationed() ? Rehearsal.lackingUnits(activation, task.work()) : 0;
      if (lackingUnits == 0) {
        lackingUnits = cut.deposits().claim(activation, task.work(), opened.size());
      }
      fault = lackingUnits > 0 ? credit.refusalOf(run) : null;
      if (lackingUnits > 0 && fault == null) {
        if (Strangers.mayWait(task, activation.author(), run, cut)) {
          putOff(task, run);
          credit.await(run, lackingUnits);
        }
        return;
      }
    }
    state.remove(task);
    run.noteActivation(activation.author().serial());
    leftovers.noteCall(activation, task.work());
    if (fault == null) {
      opened.forEach(cut.placeholders()::open);
      publisher.publish(activation);
      if (activation.hasManyOwners()) {
        // Otherwise that work would count only when the slice ends, however many such it held.
        state.indexNames();
      }
    } else {
      publisher.unwind(activation, task.work(), fault);
      leftovers.noteFault(activation, task.work());
    }
    leftovers.noteRan(activation.author(), run);
  }

  /**
   * Sees that a task which lacks room holds up only its own run. A call gives another's contract
   * its state back, and later arrives afresh. Any other task keeps its place until a caller finds
   * it in the way.
   */
  private void putOff(Task task, Run run) {
    Taken taken =
        task.work() instanceof Task.Firing firing
                && !firing.continuation().author().id().equals(run.deployment())
            ? Taken.by(firing, cut)
            : null;
    if (taken != null && taken.canBeUnpaired()) {
      state.remove(task);
      taken.state().forEach(message -> rendezvous.giveBack(message, run));
      cut.queues().add(run, Task.NO_AUTHOR, new Task.Delivery(taken.callers(), Task.Cursor.START));
    } else if (run.isShortOfRoom()) {
      moveOutOfTheWay(task, run);
    }
  }

  private void moveOutOfTheWay(Task task, Run run) {
    state.remove(task);
    cut.queues().add(run, Task.NO_AUTHOR, task.work());
  }
}
