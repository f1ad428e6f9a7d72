package tollgate.rules3.machine;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tollgate.rules3.machine.state.Run;
import tollgate.rules3.machine.state.State;
import tollgate.rules3.machine.state.Task;
import tollgate.rules3.machine.state.Term;

/**
 * Whose task comes next. An author with tasks is either awake, and shares the present slice with
 * the others who are, a task at a time, or has a turn in the carry queue.
 */
final class Queues {
  private final State state;
  private final ArrayDeque<Long> awake = new ArrayDeque<>();
  private @Nullable Task serving;

  Queues(State state) {
    this.state = state;
  }

  void add(Run run, long author, Task.Work work) {
    long serial = state.takeSerial();
    long call = serial;
    if (serving != null && serving.author() == author) {
      call = serving.call();
    } else if (state.agenda().nextTask(author) == null) {
      awake.add(author);
    }
    state.add(new Task(serial, run.serial(), author, call, work));
  }

  /** Starts serving the next awake author's next task, which stays in the state. */
  @Nullable Task next() {
    Long author = awake.poll();
    serving = author == null ? null : state.agenda().nextTask(author);
    return serving;
  }

  /** Stops serving a task, done or not. */
  void release(Task task) {
    serving = null;
    if (state.agenda().nextTask(task.author()) != null) {
      awake.add(task.author());
    }
  }

  /** Wakes the author who has been carried longest, if there is one. */
  boolean wakeCarried() {
    Term.Turn turn = state.agenda().nextTurn();
    if (turn != null) {
      state.remove(turn);
      awake.add(turn.author());
    }
    return turn != null;
  }

  /** Ends a slice: all who are still awake go to the back of the carry queue. */
  void carryTheRest() {
    for (Long author = awake.poll(); author != null; author = awake.poll()) {
      state.add(new Term.Turn(state.takeSerial(), author));
    }
  }
}
