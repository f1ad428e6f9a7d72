package tollgate.machine;

import tollgate.machine.edition.Gate;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;

/**
 * Keeps others from getting in between what a call found and what it does about that, when it must
 * wait for room. A {@link Rehearsal} has it wait before it begins. This brings it back: into its
 * author's queue, where it passes no call that is under way.
 */
final class WholeCalls {
  static final Gate DESPITE_WAITS = Gate.since(5);

  private WholeCalls() {}

  /** Moves a task that was put out of the way back under its author, and says whether it did. */
  static boolean requeues(Task task, Run run, CutContext cut) {
    if (task.author() != Task.NO_AUTHOR || !cut.has(DESPITE_WAITS)) {
      return false;
    }
    long author = authorOf(task.work());
    if (author != Task.NO_AUTHOR) {
      cut.state().remove(task);
      cut.queues().add(run, author, task.work());
    }
    return author != Task.NO_AUTHOR;
  }

  private static long authorOf(Task.Work work) {
    return switch (work) {
      case Task.Start start -> start.author().serial();
      case Task.Firing firing -> firing.continuation().author().serial();
      case Task.Delivery delivery -> {
        Term first = delivery.terms().getFirst();
        yield first instanceof Continuation receive
            ? receive.author().serial()
            : first.ports().getFirst().owner();
      }
      case Task.Payment _, Task.Chore _ -> Task.NO_AUTHOR;
    };
  }
}
