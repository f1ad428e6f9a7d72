package tollgate.machine;

import tollgate.machine.edition.Gate;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.value.Author;

/**
 * Keeps a call from waiting for room that a stranger's code lacks. That is code which a contract
 * wakes without having chosen it: a listener on an open name or on one that it was handed, or
 * another's quote.
 *
 * <p>While room is rationed such code runs after all else in its run, so it cannot use up the
 * deposit first. If it then lacks room the call is over, and the rest goes on as a timer's run
 * does.
 */
final class Strangers {
  private static final Gate WAIT_ALONE = Gate.since(5);

  private Strangers() {}

  /** The turn of a receive that a message wakes. */
  static Task.Turn turnOf(Continuation woken, Message message, Run run, CutContext cut) {
    Author author = woken.author();
    boolean isChosen =
        message.port().open() == null
            && message.sender().isMeant()
            && message.port().owner() == author.serial();
    return turnIf(
        woken.run() != run.serial()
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

  /** Call it when a task lacks room. */
  static void release(Task task, Author author, Run run, CutContext cut) {
    if (task.turn() == Task.Turn.ASIDE
        && run.account() != null
        && cut.state().agenda().oldestTask(run).turn() != Task.Turn.USUAL) {
      cut.expectedCalls().forget(run);
      cut.state().agenda().handOver(run, author.deployer());
    }
  }

  private static Task.Turn turnIf(boolean isStranger, CutContext cut) {
    return isStranger && cut.has(WAIT_ALONE) && cut.deposits().isRationed()
        ? Task.Turn.ASIDE
        : Task.Turn.USUAL;
  }
}
