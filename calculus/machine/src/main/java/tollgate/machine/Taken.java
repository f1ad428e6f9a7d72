package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;

/**
 * The messages that a firing took. A program's own are its state. In a contract that took no one
 * else's, those that it does not send again are the call.
 */
record Taken(Continuation continuation, List<Message> state, List<Message> calls) {
  static Taken by(Task.Firing firing) {
    Continuation continuation = firing.continuation();
    long author = continuation.author().serial();
    boolean calledItself =
        continuation.receive().persistent()
            && firing.taken().stream().allMatch(message -> message.sender().author() == author);
    Taken taken = new Taken(continuation, new ArrayList<>(), new ArrayList<>());
    for (int bind = 0; bind < firing.messages().size(); bind++) {
      Message message = firing.messages().get(bind);
      if (continuation.takes(bind, message)) {
        boolean isState =
            calledItself ? continuation.site().refills(bind) : message.sender().author() == author;
        (isState ? taken.state : taken.calls).add(message);
      }
    }
    return taken;
  }

  /** Whether the state can go back alone: a contract's without its calls, or a receive's. */
  boolean canBeUnpaired() {
    return !state.isEmpty() && continuation.receive().persistent() != calls.isEmpty();
  }

  /** What came for the state, if the two {@link #canBeUnpaired}. */
  List<Term> callers() {
    return calls.isEmpty() ? List.of(continuation) : List.copyOf(calls);
  }
}
