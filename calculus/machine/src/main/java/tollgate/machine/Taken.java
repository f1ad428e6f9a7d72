package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;

/**
 * The messages that a firing took. A program's own are its state, and so are its earlier versions'.
 * In a contract that took no one else's, those that it does not send again are the call.
 */
record Taken(Continuation continuation, List<Message> state, List<Message> calls) {
  private static final Gate KEEPS_EARLIER_VERSIONS_STATE = Gate.since(5);

  static Taken by(Task.Firing firing, CutContext cut) {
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
            calledItself
                ? continuation.site().refills(bind)
                : message.sender().author() == author
                    || (cut.has(KEEPS_EARLIER_VERSIONS_STATE)
                        && isKept(message, continuation.author()));
        (isState ? taken.state : taken.calls).add(message);
      }
    }
    return taken;
  }

  /** Whether an upgrade took it from a name of its publisher's, where another version left it. */
  private static boolean isKept(Message message, Author receiver) {
    Name name = message.port().anchor();
    return name != null
        && name.owner().serial() != receiver.serial()
        && name.owner().deployer().equals(receiver.deployer())
        && (message.sender().author() == name.owner().serial()
            || message.sender().deployer().equals(receiver.deployer()));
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
