package tollgate.machine;

import java.util.stream.IntStream;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Channel;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Fault;

/**
 * Keeps others from getting in between what a call found and what it does about that, when it must
 * wait for room. A {@link Rehearsal} has it wait before it begins. This brings it back: into its
 * author's queue, where it passes no call that is under way.
 */
final class WholeCalls {
  static final Gate DESPITE_WAITS = Gate.since(5);

  private static final long LOOK_TICKS_MAX = Arrival.SEARCH_TICKS_MAX;
  private static final long LOAD_TICKS_MAX = 1 << 18;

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

  /** Whether it is the {@code else} of a receive that asked if an entry is missing. */
  static boolean actsOnAbsence(Task.Work work) {
    return work instanceof Task.Firing firing
        && firing.messages().isEmpty()
        && firing.continuation().site().testsAbsence();
  }

  /** Whether such an {@code else} was held up, and the entry may have come since. */
  static boolean isOutOfDate(Task.Firing firing, Run run, CutContext cut) {
    if (!cut.has(DESPITE_WAITS) || run.standing() != Run.Standing.LONG || !actsOnAbsence(firing)) {
      return false;
    }
    Continuation receive = firing.continuation();
    int binds = receive.ports().size();
    try {
      // It was parked until its deadline's run began.
      return cut.attempt(
          cut.meter().ticks() + LOOK_TICKS_MAX,
          LOAD_TICKS_MAX,
          () ->
              IntStream.range(0, binds).anyMatch(it -> hasMatch(receive, it, run.serial(), cut))
                  && IntStream.range(0, binds).allMatch(it -> hasMatch(receive, it, 0, cut)));
    } catch (Fault tooMuchHasCome) {
      return true;
    }
  }

  private static boolean hasMatch(Continuation receive, int bind, long fromSerial, CutContext cut) {
    Channel channel = cut.state().space().channel(receive.ports().get(bind));
    return channel.firstMessage(
            receive.key(bind), fromSerial, it -> Arrival.canTake(receive, bind, it, cut.meter()))
        != null;
  }
}
