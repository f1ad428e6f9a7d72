package tollgate.machine;

import org.jspecify.annotations.Nullable;
import tollgate.machine.edition.Gate;
import tollgate.machine.flow.Flow;
import tollgate.machine.flow.Site;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Midway;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;

/**
 * Keeps others from getting in between what a call found and what it does about that.
 *
 * <p>If it must wait for room, a {@link Rehearsal} has it wait before it begins. This brings it
 * back: into its author's queue, where it passes no call that is under way.
 *
 * <p>If it is long, others may pass it. But in a program that {@linkplain Flow#needsWholeCalls
 * could then miss an entry}, whoever would begin a look-up finishes that call first.
 *
 * <p>Each version of an upgraded program has its own queue. So there too a call first finishes any
 * that it could not have passed in one queue.
 */
final class WholeCalls {
  static final Gate DESPITE_WAITS = Gate.since(5);

  private WholeCalls() {}

  /** A task of a call that must be over before another task is performed. */
  static @Nullable Task callBefore(Task task, CutContext cut) {
    Author host = cut.has(DESPITE_WAITS) && mayOverlap(task) ? task.host() : null;
    if (host == null) {
      return null;
    }
    Flow flow = host.code().flow();
    if (flow.needsWholeCalls()) {
      return cut.state().agenda().midway().firstAround(task, host);
    }
    return flow.sharesNames() && task.work() instanceof Task.Firing firing && firing.beginsACall()
        ? cut.state().agenda().midway().firstNotToPass(firing.continuation(), task.run())
        : null;
  }

  /** Moves a task that was put out of the way back under its author, and says whether it did. */
  static boolean requeues(Task task, Run run, CutContext cut) {
    if (task.author() != Task.NO_AUTHOR || !cut.has(DESPITE_WAITS)) {
      return false;
    }
    Author author = authorOf(task.work());
    if (author == null) {
      return false;
    }
    cut.state().remove(task);
    if (Midway.isOfACall(task) && author.code().flow().needsWholeCalls()) {
      cut.queues().addUnderWay(run, author.serial(), task.work());
    } else {
      cut.queues().add(run, author.serial(), task.work());
    }
    return true;
  }

  /** Whether it may take up an entry afresh, or acts on one's absence. */
  private static boolean mayOverlap(Task task) {
    if (task.work() instanceof Task.Firing firing) {
      Site site = firing.continuation().site();
      if (!site.maySupply()) {
        return false;
      }
      if (firing.messages().isEmpty() ? site.answersAtOnce() : firing.beginsACall()) {
        return true;
      }
    }
    return !task.isUnderWay() && Midway.isOfACall(task);
  }

  private static @Nullable Author authorOf(Task.Work work) {
    return switch (work) {
      case Task.Start start -> start.author();
      case Task.Firing firing -> firing.continuation().author();
      case Task.Delivery delivery -> {
        Term first = delivery.terms().getFirst();
        Name name = first.ports().getFirst().anchor();
        Author owner = name == null ? null : name.owner();
        yield first instanceof Continuation receive ? receive.author() : owner;
      }
      case Task.Payment _, Task.Chore _ -> null;
    };
  }
}
