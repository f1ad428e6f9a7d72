package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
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
      if (term instanceof Continuation receive && cut.has(Arrival.SEARCHES_GO_ON)) {
        // Its program may have retired, and been cleared, while it was on its way.
        leftovers.noteRan(receive.author(), run);
      }
      arrive(paused.isEmpty() ? renewed(term, cursor) : term, cursor, run);
      cursor = cursor.search().isGivenBack() ? Cursor.GIVEN_BACK : Cursor.START;
    }
  }

  /** Takes a message back to its old place. */
  void giveBack(Message message, Run run) {
    arrive(message, cut.has(Arrival.SEARCHES_GO_ON) ? Cursor.GIVEN_BACK : Cursor.START, run);
  }

  /** A partner that has stopped half way through the channel must find it further on. */
  private Term renewed(Term term, Cursor cursor) {
    if (term instanceof Continuation continuation) {
      // Its now() is when it arrives. If that were long past, it would wait for no call under way.
      boolean isOverdue =
          cut.has(Absence.IS_CHECKED)
              && continuation.deadlineMs() < cut.clock().nowMs()
              && continuation.site().asksForNow();
      return (isOverdue ? continuation.until(cut.clock().nowMs()) : continuation)
          .as(cut.state().takeSerial());
    }
    return cut.has(Arrival.SEARCHES_GO_ON)
            && cursor.parkedAt() == Cursor.NOT_PARKED
            && !cursor.search().isGivenBack()
        ? ((Message) term).arriving(cut.state().takeSerial(), term.run())
        : term;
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
