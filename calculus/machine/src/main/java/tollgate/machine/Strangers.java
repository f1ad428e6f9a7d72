package tollgate.machine;

import tollgate.machine.edition.Gate;
import tollgate.machine.state.Agenda;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;

/**
 * Keeps a call from waiting for room that a stranger's code lacks. That is code which a contract
 * wakes without having chosen it: a listener on an open name or on one that it was handed, or
 * another's quote.
 *
 * <p>Such code runs after all else in its run, so it cannot use up the deposit first. If it then
 * lacks room the call is wound up, and the rest goes on as a timer's run does.
 */
final class Strangers {
  private static final Gate WAIT_ALONE = Gate.since(5);

  private Strangers() {}

  /** The turn of a receive that a message wakes. */
  static Task.Turn turnOf(Continuation woken, Message message, Run run, CutContext cut) {
    return turnOf(woken.author(), woken.run(), message, run, cut);
  }

  /** The turn of a long search on a name, whose owner may have piled up receives there. */
  static Task.Turn turnOfSearch(Term arriving, Run run, CutContext cut) {
    Name name = arriving.ports().getFirst().anchor();
    return arriving instanceof Message message && name != null
        ? turnOf(name.owner(), name.run(), message, run, cut)
        : Task.Turn.USUAL;
  }

  private static Task.Turn turnOf(
      Author author, long madeByRun, Message message, Run run, CutContext cut) {
    boolean isChosen =
        message.port().open() == null
            && message.sender().isMeant()
            && message.port().owner() == author.serial();
    return turnIf(
        madeByRun != run.serial()
            && !isChosen
            && message.sender().author() != author.serial()
            && message.sender().author() != run.serial()
            && !Callers.callerOf(message, author).signer().equals(author.deployer()),
        cut);
  }

  /** The turn of a quote that an activation runs. */
  static Task.Turn turnOf(Author quoted, Activation activation) {
    long own = activation.run().serial();
    return turnIf(
        quoted.serial() != own
            && activation.author().serial() != own
            && !quoted.deployer().equals(activation.author().deployer()),
        activation.cut());
  }

  /**
   * Whether it would take rationed room before its run's own work, since it is in another's way.
   */
  static boolean isEarly(Task task, Run run, CutContext cut) {
    return task.turn() == Task.Turn.ASIDE
        && (task.work() instanceof Task.Start || task.work() instanceof Task.Firing)
        && cut.deposits().isRationed()
        && cut.state().agenda().oldestTask(run).turn() == Task.Turn.USUAL;
  }

  /**
   * Call it when a task lacks room. It returns false if the run has more to do before it may wait,
   * and has seen that this comes first.
   */
  static boolean mayWait(Task task, Author author, Run run, CutContext cut) {
    if (task.turn() != Task.Turn.ASIDE) {
      return true;
    }
    Agenda agenda = cut.state().agenda();
    if (Leftovers.hasCallToWindUp(run, agenda)) {
      cut.queues().addAhead(run, new Task.WindingUp());
      return false;
    }
    if (run.account() != null) {
      cut.expectedCalls().forget(run);
      agenda.handOver(run, author.deployer());
    }
    return true;
  }

  private static Task.Turn turnIf(boolean isStranger, CutContext cut) {
    return isStranger && cut.has(WAIT_ALONE) ? Task.Turn.ASIDE : Task.Turn.USUAL;
  }
}
