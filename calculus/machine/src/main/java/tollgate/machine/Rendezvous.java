package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Run;
import tollgate.machine.state.Task;
import tollgate.machine.state.Task.Cursor;
import tollgate.machine.state.Term;

/**
 * Brings the messages and continuations of one task to their channels, in order, each by an {@link
 * Arrival}. What the slice has no room for stays behind as a task, and goes on where it stopped.
 */
final class Rendezvous {
  private final CutContext cut;
  private final Leftovers leftovers;
  private final List<Term> paused = new ArrayList<>();
  private Cursor pausedAt = Cursor.START;

  Rendezvous(CutContext cut, Leftovers leftovers) {
    this.cut = cut;
    this.leftovers = leftovers;
  }

  /** Takes a message or continuation that is not in the state. What it wakes belongs to the run. */
  void arrive(Term term, Run run) {
    arrive(term, Cursor.START, run);
  }

  void resume(Task.Delivery delivery, Run run) {
    Cursor cursor = delivery.cursor();
    for (Term term : delivery.terms()) {
      // A message that has stopped half way through a channel must find it further on.
      boolean isRenewed = term instanceof Continuation && paused.isEmpty();
      arrive(isRenewed ? ((Continuation) term).as(cut.state().takeSerial()) : term, cursor, run);
      cursor = Cursor.START;
    }
  }

  /** Ends the task. */
  void pauseTheRest() {
    if (!paused.isEmpty()) {
      cut.queues().pause(new Task.Delivery(List.copyOf(paused), pausedAt));
      paused.clear();
    }
  }

  private void arrive(Term term, Cursor cursor, Run run) {
    if (!paused.isEmpty()) {
      paused.add(term);
      return;
    }
    Arrival arrival = new Arrival(cut, leftovers, term, cursor, run);
    if (!arrival.proceed()) {
      paused.add(term);
      pausedAt = arrival.cursor();
    }
  }
}
