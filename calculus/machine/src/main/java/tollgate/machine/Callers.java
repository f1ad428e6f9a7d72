package tollgate.machine;

import tollgate.codec.Hash;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.machine.flow.Origin;
import tollgate.machine.primitive.Meter;
import tollgate.machine.state.Continuation;
import tollgate.machine.state.Directory;
import tollgate.machine.state.Message;
import tollgate.machine.state.Port;
import tollgate.machine.state.Task;
import tollgate.machine.state.Term;
import tollgate.machine.value.Author;
import tollgate.machine.value.Name;
import tollgate.machine.value.Order;
import tollgate.machine.value.Value;

/**
 * Decides whom {@code caller()} names. A message speaks for its sender only if the sender's code
 * chose the name that it goes to. A receive that asks for its caller takes no other message, so no
 * program ever sees a borrowed identity, or a made-up one.
 */
final class Callers {
  static final String NOT_MEANT =
      "the receiver asks who is calling, and a send on a name that was handed over is from no one:"
          + " import the name, or look it up by a literal URI";

  private Callers() {}

  /** Whether a send goes to a name that its author chose, and not to one that it was handed. */
  static boolean isMeant(Proc.Send send, Port port, Author author, Directory directory) {
    return switch (author.code().flow().originOfName(send)) {
      case Origin.Chosen _ -> true;
      case Origin.Handed _ -> false;
      // Anyone can register a name that someone else made, which is one more way to hand it over.
      case Origin.LookedUp(String uri) -> {
        Term.Registered entry = directory.registered(uri);
        Name name = port.anchor();
        yield entry != null && name != null && entry.registrant() == name.owner().serial();
      }
    };
  }

  /** Whether a bind may take a message, as far as its sender goes. */
  static boolean admits(Continuation continuation, int bind, Message message) {
    return message.sender().isMeant()
        || !continuation.site().asksCaller()
        || !isCalling(continuation, bind);
  }

  /** The caller of a firing. In a join, another's call counts before the program's own messages. */
  static Hash of(Task.Firing firing, Meter meter) {
    Continuation continuation = firing.continuation();
    Author author = continuation.author();
    Message.Sender caller = null;
    for (int bind = 0; bind < firing.messages().size(); bind++) {
      if (isCalling(continuation, bind) && (caller == null || caller.author() == author.serial())) {
        caller = firing.messages().get(bind).sender();
      }
    }
    if (caller == null) {
      return author.deployer();
    }
    // Both signed, so a company's call is its first signer's where only that signer is expected.
    Hash company = caller.company();
    return company == null
            || (expects(continuation, caller.deployer(), meter)
                && !expects(continuation, company, meter))
        ? caller.deployer()
        : company;
  }

  /** A join is called on its published names, or on any of them if it has none. */
  private static boolean isCalling(Continuation continuation, int bind) {
    return continuation.ports().get(bind).published() != null
        || continuation.ports().stream().allMatch(port -> port.published() == null);
  }

  /** Whether a receive compares its caller with an address. */
  private static boolean expects(Continuation continuation, Hash address, Meter meter) {
    Author author = continuation.author();
    Value wanted = Value.of(address);
    for (Expr expected : continuation.site().expectedCallers()) {
      meter.charge(Meter.STEP_TICKS);
      Value value =
          switch (expected) {
            case Expr.Var captured -> continuation.values().get(captured.slot());
            case Expr.Const literal -> author.code().constant(literal.value());
            default -> Value.of(author.deployer());
          };
      if (value instanceof Value.Blob && Order.compare(value, wanted) == 0) {
        return true;
      }
    }
    return false;
  }
}
