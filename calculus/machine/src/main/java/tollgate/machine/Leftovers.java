package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tollgate.kernel.Proc;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Agenda;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Directory;
import tollgate.machine.state.Made;
import tollgate.machine.state.Message;
import tollgate.machine.state.Names;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/** Ends runs and retires programs, dropping what they leave that no one could use. */
final class Leftovers {
  /** As long as a deployment that was signed before a retirement can stay valid. */
  static final long RETIRED_MEMORY_MS = 10 * 60 * 1000;

  /** How many are forgotten in each cut, and how many more for each new one. */
  private static final int FORGOTTEN_IN_A_CUT = 128;

  private static final int FORGOTTEN_FOR_EACH = 2;

  /** A program's own run may wake others' calls, and their faults must not pass for its own. */
  private static final Gate TELLS_CALLS_IN_OWN_RUNS = Gate.since(5);

  private static final int DROP_TICKS = 48;

  private final CutContext cut;
  private final State state;
  private final Directory directory;
  private final Made made;
  private final Exits exits;

  Leftovers(CutContext cut) {
    this.cut = cut;
    this.state = cut.state();
    this.directory = state.directory();
    this.made = state.made();
    this.exits = new Exits(state);
  }

  /** Notes that a run has seen a term's values. If another open run made it, its names escaped. */
  void noteTaken(Term term, Run taker) {
    if (term.run() == taker.serial() || term.values().newestRun() < term.run()) {
      return;
    }
    Run maker = state.agenda().run(term.run());
    if (maker == null || maker.stage().compareTo(Run.Stage.MARKING) > 0) {
      return;
    }
    List<Value> withNames = new ArrayList<>();
    for (Value value : term.values()) {
      if (value.newestRun() >= term.run()) {
        withNames.add(value);
      }
    }
    state.add(new Term.Exposed(state.takeSerial(), term.run(), Rope.of(withNames)));
  }

  /**
   * Withdraws the published names now. What is parked goes when the run ends, after its payouts.
   */
  void retire(Author author, Run run) {
    if (directory.retired(author) != null) {
      return;
    }
    forgetOldRetirements(FORGOTTEN_FOR_EACH);
    long untilMs = cut.timeMs() + RETIRED_MEMORY_MS;
    state.add(
        new Term.Retired(state.takeSerial(), author.id(), author.serial(), run.serial(), untilMs));
    for (String label : author.labels()) {
      Term.Published published = directory.published(author.deployer(), label);
      if (published != null && published.name().owner().serial() == author.serial()) {
        KeptLabels.withdraw(published, run, cut);
      }
    }
  }

  /** Notes that an author's code ran. If it has retired, what it parked must not stay. */
  void noteRan(Author author, Run run) {
    Term.Retired retired = directory.retired(author);
    if (retired != null
        && (retired.byRun() == run.serial() || state.agenda().run(retired.byRun()) == null)) {
      run.retiring().add(cut.queues().turn().serial(author.serial()));
    }
  }

  /** Notes whose call an activation is, before it is published or unwound. */
  void noteCall(Activation activation, Task.Work work) {
    Run run = activation.run();
    if (cut.has(TELLS_CALLS_IN_OWN_RUNS)
        && run.deployment().equals(activation.author().id())
        && (work instanceof Task.Firing firing
            ? isAnothersCall(firing, run)
            : run.servesOthers())) {
      activation.noteServesAnother();
    }
  }

  private boolean isAnothersCall(Task.Firing firing, Run run) {
    Continuation fired = firing.continuation();
    Author author = fired.author();
    if (fired.receive().persistent()) {
      return anyIsAnothers(firing.messages(), author)
          && anyIsAnothers(Taken.by(firing, cut).calls(), author);
    }
    boolean isAnothers = fired.servesAnother() || !fired.cause().equals(author.id());
    for (int bind = 0; !isAnothers && bind < firing.messages().size(); bind++) {
      isAnothers = mayBeACall(fired, bind, run) && isAnothers(firing.messages().get(bind), author);
    }
    return isAnothers;
  }

  private static boolean anyIsAnothers(List<Message> messages, Author author) {
    for (Message message : messages) {
      if (isAnothers(message, author)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isAnothers(Message message, Author author) {
    return message.servesAnother()
        || message.sender().author() != author.serial()
        || !message.cause().equals(author.id());
  }

  /** Another's call may go on through a receive that the program itself parked. */
  private static boolean mayBeACall(Continuation fired, int bind, Run run) {
    return fired.ports().get(bind).published() != null
        || (run.servesOthers() && !fired.site().takesState(bind));
  }

  /**
   * Sees that a fault does not keep a program from retiring, since all that it holds would stay. A
   * fault that may be the code's way to refuse a stranger, or a caller's mistake, ends nothing.
   */
  void noteFault(Activation activation, Task.Work work) {
    Author author = activation.author();
    if (activation.wasCalledByStranger() || (work instanceof Task.Start start && start.isRoot())) {
      return;
    }
    exits.noteFault(author, activation.run().deployment());
    if (work instanceof Task.Firing(Continuation continuation, _)) {
      exits.noteLost(continuation);
      boolean isOwnRun =
          !activation.servesAnother() && activation.run().deployment().equals(author.id());
      if (activation.isBoundToRetire() && (isOwnRun || !continuation.site().mayBeRetried())) {
        retire(author, activation.run());
      }
    }
  }

  /** A receive that was never parked may have been its program's way to retire. */
  void noteDeclined(Proc term, Author author, Run run) {
    if (term instanceof Proc.Receive receive) {
      exits.noteFault(author, run.deployment());
      exits.noteLost(receive, author);
    }
  }

  /** The programs that faults have left with no way to retire since this was last asked. */
  List<Exits.Faulted> takeStranded() {
    return exits.takeStranded();
  }

  void forgetOldRetirements() {
    forgetOldRetirements(FORGOTTEN_IN_A_CUT);
  }

  /** Ends a run that has no task left, or queues what must still be done for that. */
  void end(Run run) {
    cut.deposits().settle(run);
    if (run.stage() != Run.Stage.SWEPT) {
      cleanUp(run);
    }
    if (!run.hasTasks()) {
      cut.deposits().end(run);
    }
    if (!run.hasTasks()) {
      cut.expectedCalls().forget(run);
      state.remove(run);
    }
  }

  /**
   * Clears the names of the programs that retired in a run, and then drops what it parked on new
   * names that never escaped it. A name escapes if a term that others can reach holds it, and then
   * so does all that waits on it. It can stop after any term: what others take in the meantime they
   * note as {@link Term.Exposed}, which it has yet to come to.
   */
  void cleanUp(Run run) {
    while (!run.retiring().isEmpty() || !made.isEmpty(run)) {
      if (!cut.slice().hasRoom()) {
        cut.queues().add(run, Task.NO_AUTHOR, new Task.Cleanup());
        return;
      }
      if (!run.retiring().isEmpty()) {
        clearNext(run);
      } else if (run.stage() != Run.Stage.MARKED) {
        markNext(run);
      } else {
        dropUnreachable(Objects.requireNonNull(made.first(run)), Losses.Cause.LEFT_OVER);
      }
      cut.deposits().settle(run);
      cut.slice().advance();
    }
    run.setStage(Run.Stage.SWEPT);
  }

  static boolean hasCallToWindUp(Run run, Agenda agenda) {
    return hasRetiredInCall(run) || agenda.firstFreed(run) != null;
  }

  /**
   * Clears the programs that retired in a run's call, and refunds the deposits that it kept. What
   * the run made is still in use, so that is left to the collector.
   */
  void windUpCall(Run run) {
    while (hasCallToWindUp(run, state.agenda())) {
      if (!cut.slice().hasRoom()) {
        cut.queues().addAhead(run, new Task.WindingUp());
        return;
      }
      Task refund = state.agenda().firstFreed(run);
      if (refund == null) {
        clearNext(run);
      } else {
        state.remove(refund);
        refund.stacks().forEach(cut.books()::returnDeposit);
      }
      cut.deposits().sendFreedHome();
      cut.slice().advance();
    }
  }

  private static boolean hasRetiredInCall(Run run) {
    return !run.retiring().isEmpty() && Task.Turn.of(run.retiring().first()) == Task.Turn.USUAL;
  }

  private void clearNext(Run run) {
    Term owned = state.space().firstOwnedBy(Task.Turn.plain(run.retiring().first()));
    if (owned == null) {
      run.retiring().removeFirst();
    } else {
      drop(owned, Losses.Cause.RETIRED);
    }
  }

  private void markNext(Run run) {
    run.setStage(Run.Stage.MARKING);
    Term reachable = made.takeReachable(run);
    if (reachable == null) {
      run.setStage(Run.Stage.MARKED);
      return;
    }
    cut.meter().count(Names.forEach(reachable, run.serial(), (name, _) -> escape(name, run)));
    if (reachable instanceof Term.Exposed) {
      state.remove(reachable);
    }
  }

  private void escape(Name name, Run run) {
    if (name.run() == run.serial()) {
      made.escape(run, name);
    }
  }

  private void forgetOldRetirements(int countMax) {
    for (int i = 0; i < countMax; i++) {
      Term.Retired expired = directory.expiredAt(cut.timeMs());
      if (expired == null) {
        return;
      }
      state.remove(expired);
    }
  }

  void dropUnreachable(Term term, Losses.Cause cause) {
    if (term instanceof Continuation continuation) {
      exits.noteLost(continuation);
    }
    drop(term, cause);
  }

  private void drop(Term term, Losses.Cause cause) {
    Losses.report(term, cause, cut);
    cut.meter().count(DROP_TICKS);
    state.remove(term);
    term.stacks().forEach(cut.books()::sendHome);
  }
}
