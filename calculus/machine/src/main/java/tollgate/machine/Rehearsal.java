package tollgate.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.DepositMark;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.Stack;

/**
 * Finds out, before a call begins in a contract, whether it has the room to end. If not it waits at
 * once, with no state taken and nothing half done, and others are served meanwhile.
 *
 * <p>It evaluates the activations that would follow in the contract's own code, and publishes
 * nothing. Where it cannot go on, it goes by what it has seen.
 */
final class Rehearsal {
  private static final long TICKS_MAX = 1 << 15;
  private static final long LOAD_TICKS_MAX = 1 << 17;

  private final CutContext cut;
  private final Run run;
  private final long author;
  private final List<Message> stateOut = new ArrayList<>();
  private final ArrayDeque<Task.Work> due = new ArrayDeque<>();
  private final List<Message> sent = new ArrayList<>();
  private final List<Continuation> parked = new ArrayList<>();
  private final Set<Long> taken = new HashSet<>();
  private boolean isWhole;
  private long nextSerial = -1;
  private long activations;
  private long steps;
  private long growth;
  private long lackingUnits;

  private Rehearsal(Activation first, Task.Work work) {
    this.cut = first.cut();
    this.run = first.run();
    this.author = first.author().serial();
    this.isWhole = run.account() != null || Absence.isActedOn(work);
  }

  /**
   * The room that a run lacks for an activation and those that must follow it. If that is none,
   * they become the run's next tasks, so that nothing else uses the room up.
   */
  static long lackingUnits(Activation first, Task.Work work) {
    CutContext cut = first.cut();
    Run run = first.run();
    if (!cut.has(WholeCalls.DESPITE_WAITS)
        || (first.author().id().equals(run.deployment())
            && !Absence.isActedOn(work)
            && !Absence.isAskedBy(first))
        || first.author().serial() == run.nextAuthor()) {
      return 0;
    }
    Rehearsal rehearsal = new Rehearsal(first, work);
    if (!rehearsal.mustGoOn(first, work)) {
      return 0;
    }
    long namesBefore = run.namesMade();
    rehearsal.count(first, work);
    try {
      cut.attempt(cut.meter().ticks() + TICKS_MAX, LOAD_TICKS_MAX, () -> rehearsal.playOn(first));
    } catch (Fault overrun) {
      cut.meter().count(Interpreter.FAULT_TICKS);
    }
    run.addNames(namesBefore - run.namesMade());
    if (rehearsal.lackingUnits == 0 && rehearsal.activations > 1) {
      cut.deposits().keepRoom(run);
      run.goOnIn(rehearsal.author, rehearsal.activations);
    }
    return rehearsal.activations > 1 ? rehearsal.lackingUnits : 0;
  }

  private Rehearsal playOn(Activation first) {
    first.effects().forEach(effect -> apply(effect, first));
    for (Task.Work work = due.poll(); work != null; work = due.poll()) {
      Activation next = Activation.of(work, run, cut);
      if (new Interpreter(next).run(work) != null) {
        break;
      }
      count(next, work);
      if (!mustGoOn(next, work)) {
        break;
      }
      next.effects().forEach(effect -> apply(effect, next));
    }
    return this;
  }

  private void count(Activation activation, Task.Work work) {
    long opened = cut.placeholders().pursesOpenedBy(activation).size();
    activations++;
    steps += activation.steps();
    growth += Deposits.growthOf(activation, work, opened);
    for (Effect effect : activation.effects()) {
      if (effect instanceof Effect.Send send
          && cut.state().agenda().freed(run, send.mark(), false) != null) {
        growth -= Effect.units(send);
      }
    }
    lackingUnits = Math.max(lackingUnits, growth - cut.deposits().roomAfter(steps, run));
    run.addNames(activation.namesMade());
  }

  /** A timer must not be late for what comes after its state is back: it may close a sale. */
  private boolean mustGoOn(Activation activation, Task.Work work) {
    isWhole = isWhole || Absence.isAskedBy(activation);
    return isWhole || leavesStateOut(activation, work);
  }

  private boolean leavesStateOut(Activation activation, Task.Work work) {
    Taken messages = work instanceof Task.Firing firing ? Taken.by(firing, cut) : null;
    if (messages != null && messages.canBeUnpaired()) {
      for (Message state : messages.state()) {
        Name name = state.port().anchor();
        if (name == null || name.run() != run.serial()) {
          stateOut.add(state);
        }
      }
    }
    for (Effect effect : activation.effects()) {
      if (effect instanceof Effect.Send send) {
        notePutBack(send);
      }
    }
    return !stateOut.isEmpty();
  }

  /** A row of a book is known by its key, and a channel's only message may change in any way. */
  private void notePutBack(Effect.Send send) {
    cut.meter().count(stateOut.size());
    List<Message> out =
        stateOut.stream().filter(it -> it.port().id().equals(send.port().id())).toList();
    boolean isSole = out.size() == 1 && !cut.state().space().channel(send.port()).hasMessages();
    out.stream()
        .filter(it -> isSole || send.mark().equals(DepositMark.of(it, true)))
        .findFirst()
        .ifPresent(back -> stateOut.removeIf(it -> it.serial() == back.serial()));
  }

  private void apply(Effect effect, Activation activation) {
    Stack fuel = Stack.of(run.deployment(), run.payer(), effect.fuel());
    switch (effect) {
      case Effect.Send send when send.term().timeMs() == null && send.port().owner() == author ->
          offer(Publisher.messageOf(send, fuel, activation, nextSerial--));
      case Effect.Park park -> {
        Continuation receive = Publisher.receiveOf(park, fuel, activation, nextSerial--);
        parked.add(receive);
        fires(receive);
      }
      case Effect.Start start when start.author().serial() == author ->
          due.add(Publisher.workOf(start, fuel));
      default -> {}
    }
  }

  private void offer(Message message) {
    sent.add(message);
    Predicate<Continuation> takesIt = it -> it.author().serial() != author || fires(it);
    if (cut.state().space().channel(message.port()).firstWaiting(message.key(), 0, takesIt)
        == null) {
      for (int i = 0; i < parked.size() && !taken.contains(message.serial()); i++) {
        fires(parked.get(i));
      }
    }
  }

  /** Queues a receive's firing if its messages are there. */
  private boolean fires(Continuation receive) {
    List<Message> messages = new ArrayList<>();
    for (int bind = 0; bind < receive.ports().size() && isThere(receive); bind++) {
      int at = bind;
      Port port = receive.ports().get(bind);
      Predicate<Message> fits =
          it ->
              isThere(it)
                  && it.port().id().equals(port.id())
                  && messages.stream().noneMatch(other -> other.serial() == it.serial())
                  && Arrival.canTake(receive, at, it, cut.meter());
      Message stored = cut.state().space().channel(port).firstMessage(receive.key(bind), 0, fits);
      Message found = stored != null ? stored : sent.stream().filter(fits).findFirst().orElse(null);
      if (found == null) {
        return false;
      }
      messages.add(found);
    }
    if (messages.isEmpty()) {
      return false;
    }
    Task.Firing firing = new Task.Firing(receive, messages);
    firing.taken().forEach(this::take);
    if (!receive.receive().persistent()) {
      take(receive);
    }
    return due.add(firing);
  }

  private boolean isThere(Term term) {
    cut.meter().charge(1);
    return !taken.contains(term.serial());
  }

  private void take(Term term) {
    taken.add(term.serial());
    growth -= term.serial() < 0 ? 0 : cut.deposits().spareUnitsIn(term);
  }
}
