package tollgate.machine;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Task;
import tollgate.machine.value.Author;

/** Queues work under its author: as part of the call that is being served, or as a new call. */
final class Queues {
  private final State state;
  private @Nullable Task serving;

  Queues(State state) {
    this.state = state;
  }

  /** Says which task is being performed, if any. */
  void serve(@Nullable Task task) {
    serving = task;
  }

  boolean isServing(long author) {
    return serving != null && serving.author() == author;
  }

  /** The author of the activation that is being served, if one is. */
  @Nullable Author activeAuthor() {
    return switch (serving == null ? null : serving.work()) {
      case Task.Start start -> start.author();
      case Task.Firing firing -> firing.continuation().author();
      case null, default -> null;
    };
  }

  void add(Run run, long author, Task.Work work) {
    add(run, author, work, Task.Turn.USUAL);
  }

  /** What follows from work that was set aside is set aside too. */
  void add(Run run, long author, Task.Work work, Task.Turn turn) {
    add(run, author, work, (turn == Task.Turn.USUAL ? turn() : turn).serial(state.takeSerial()));
  }

  /** Queues a chore before all that was set aside. */
  void addAhead(Run run, Task.Chore chore) {
    add(run, Task.NO_AUTHOR, chore, state.takeSerial());
  }

  /** Whether what is being served was set aside. */
  Task.Turn turn() {
    return serving != null && serving.turn() == Task.Turn.ASIDE ? Task.Turn.ASIDE : Task.Turn.USUAL;
  }

  private void add(Run run, long author, Task.Work work, long serial) {
    boolean isUnderWay = isServing(author);
    long call = isUnderWay ? serving().call() : serial;
    state.add(new Task(serial, run.serial(), author, call, isUnderWay, work));
  }

  /** Queues work behind the rest of the call that is being served. */
  void postpone(Run run, Task.Work work) {
    add(run, serving().author(), work);
  }

  /** Puts what is left of the task that is being served back in its place. */
  void pause(Task.Work rest) {
    Task task = serving();
    state.add(new Task(task.serial(), task.run(), task.author(), task.call(), true, rest));
  }

  private Task serving() {
    return Objects.requireNonNull(serving, "no task is being served");
  }
}
