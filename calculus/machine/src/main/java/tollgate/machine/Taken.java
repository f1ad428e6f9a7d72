package tollgate.machine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Message;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;

/**
 * The messages that a firing took. A program's own are its state, and so are its other versions'.
 * In a contract that took no one else's, those that it does not send again are the call.
 */
record Taken(Continuation continuation, List<Message> state, List<Message> calls) {
  private static final Gate KEEPS_OTHER_VERSIONS_STATE = Gate.since(5);

  static Taken by(Task.Firing firing, CutContext cut) {
    Continuation continuation = firing.continuation();
    Author author = continuation.author();
    Predicate<Message> isOwn = message -> message.sender().author() == author.serial();
    Predicate<Message> isOfAVersion =
        isOwn.or(message -> cut.has(KEEPS_OTHER_VERSIONS_STATE) && isKept(message, author));
    boolean calledItself =
        continuation.receive().persistent() && firing.taken().stream().allMatch(isOfAVersion);
    int[] binds =
        IntStream.range(0, firing.messages().size())
            .filter(bind -> continuation.takes(bind, firing.messages().get(bind)))
            .toArray();
    boolean anotherVersionCalled =
        Arrays.stream(binds)
            .anyMatch(
                it -> !isOwn.test(firing.messages().get(it)) && !continuation.site().refills(it));
    Taken taken = new Taken(continuation, new ArrayList<>(), new ArrayList<>());
    for (int bind : binds) {
      Message message = firing.messages().get(bind);
      boolean isState =
          calledItself
              ? continuation.site().refills(bind) || (anotherVersionCalled && isOwn.test(message))
              : isOfAVersion.test(message);
      (isState ? taken.state : taken.calls).add(message);
    }
    return taken;
  }

  /** Whether another version left it on a name of the first, which either may be the receiver. */
  private static boolean isKept(Message message, Author receiver) {
    Name name = message.port().anchor();
    if (name == null || !name.owner().deployer().equals(receiver.deployer())) {
      return false;
    }
    boolean isOfPublisher = message.sender().deployer().equals(receiver.deployer());
    return name.owner().serial() == receiver.serial()
        ? isOfPublisher && !name.published() && receiver.code().flow().isUpgradable()
        : (isOfPublisher || message.sender().author() == name.owner().serial())
            && receiver.code().flow().mayBeAVersion();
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
