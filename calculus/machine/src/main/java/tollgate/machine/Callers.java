package tollgate.machine;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Expr;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.machine.flow.Flow;
import tollgate.machine.flow.Origin;
import tollgate.machine.flow.Site;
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
 *
 * <p>Inside a program the caller goes along with the call: what an activation parks, and what it
 * sends to the program's private names, is for the {@link Caller} that it serves.
 */
final class Callers {
  static final String NOT_MEANT =
      "the receiver asks who is calling, and a send on a name that was handed over is from no one:"
          + " import the name, or look it up by a literal URI";

  private Callers() {}

  /** Who a message is from. */
  static Message.Sender sender(Effect.Send send, Activation activation) {
    Author author = activation.author();
    boolean isMeant =
        isMeant(send.term(), send.port(), author, activation.cut().state().directory());
    Caller served = activation.served();
    Caller caller = served != null && staysInTheCall(send, author) ? served : Caller.of(author);
    return new Message.Sender(
        author.serial(),
        caller.signer(),
        author.code().program().hash(),
        send.term().at(),
        caller.company(),
        isMeant && caller.isKnown());
  }

  /** Whether a bind may take a message, as far as its sender goes. */
  static boolean admits(Continuation continuation, int bind, Message message) {
    return message.sender().isMeant()
        || !continuation.site().needsCaller()
        || !isCalling(continuation, bind);
  }

  /** Whose call an activation serves, if anyone's. */
  static @Nullable Caller served(Task.Work work, Meter meter) {
    if (work instanceof Task.Start start) {
      return switch (start.site()) {
        case Proc.Fund fund -> Caller.after(fund.body(), start.frame());
        case Expr.Quote quote -> Caller.after(quote.body(), start.frame());
        default -> null;
      };
    }
    Task.Firing firing = (Task.Firing) work;
    Continuation continuation = firing.continuation();
    Caller parkedFor = Caller.after(continuation.receive().body(), continuation.values());
    Site site = continuation.site();
    boolean isContract = continuation.receive().persistent();
    boolean goesOn = !site.isPublished() && (site.isInPublished() || !isContract);
    if (firing.messages().isEmpty() || (goesOn && (parkedFor != null || site.isInPublished()))) {
      return parkedFor;
    }
    Message call = callIn(firing);
    boolean isReply =
        !isContract
            && !site.isPublished()
            && !call.sender().isMeant()
            && call.sender().author() != continuation.author().serial();
    if (isReply) {
      return null;
    }
    return site.asksCaller()
        ? new Caller(of(firing, meter), null, true)
        : callerOf(call, continuation.author());
  }

  /** The caller of a firing, going by its messages alone. */
  static Hash of(Task.Firing firing, Meter meter) {
    Continuation continuation = firing.continuation();
    if (firing.messages().isEmpty()) {
      return continuation.author().deployer();
    }
    Caller caller = callerOf(callIn(firing), continuation.author());
    // Both signed, so a company's call is its first signer's where only that signer is expected.
    Hash company = caller.company();
    return company == null
            || (expects(continuation, caller.signer(), meter)
                && !expects(continuation, company, meter))
        ? caller.signer()
        : company;
  }

  /** Whether a send goes to a name that its author chose, and not to one that it was handed. */
  private static boolean isMeant(Proc.Send send, Port port, Author author, Directory directory) {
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

  /** A send on a published name is a new call, but for a contract's send on its own. */
  private static boolean staysInTheCall(Effect.Send send, Author author) {
    Flow flow = author.code().flow();
    return send.port().owner() == author.serial()
        && (send.port().published() == null
            ? !flow.sendsState(send.term())
            : flow.isRecursion(send.term()));
  }

  /** The message of a join that is most like a call, and of those the first. */
  private static Message callIn(Task.Firing firing) {
    Message call = firing.messages().getFirst();
    int best = -1;
    for (int bind = 0; bind < firing.messages().size(); bind++) {
      Message message = firing.messages().get(bind);
      int rank = rank(firing.continuation(), bind, message.sender());
      if (rank > best && isCalling(firing.continuation(), bind)) {
        best = rank;
        call = message;
      }
    }
    return call;
  }

  /** Another deployment's message counts first. State and entries keep no one's authority. */
  private static int rank(Continuation continuation, int bind, Message.Sender sender) {
    Author author = continuation.author();
    if (sender.author() != author.serial()) {
      return 5;
    }
    if (continuation.site().takesState(bind)) {
      return 0;
    }
    Proc.Bind written = continuation.receive().binds().get(bind);
    boolean isEntry =
        written.peek()
            || continuation.site().refills(bind)
            || written.patterns().stream().anyMatch(Pattern.Same.class::isInstance);
    boolean isForAnother = !sender.isMeant() || !sender.deployer().equals(author.deployer());
    return (isEntry ? 1 : 3) + (isForAnother ? 1 : 0);
  }

  /** A program speaks for its callers only to itself, even if it lets others listen. */
  static Caller callerOf(Message message, Author receiver) {
    Message.Sender sender = message.sender();
    Name name = message.port().anchor();
    if (name != null
        && sender.author() != receiver.serial()
        && sender.author() == name.owner().serial()) {
      return new Caller(name.owner().deployer(), name.owner().company(), sender.isMeant());
    }
    return new Caller(sender.deployer(), sender.company(), sender.isMeant());
  }

  /** A join is called on its published names, or on any of them if it has none. */
  private static boolean isCalling(Continuation continuation, int bind) {
    if (continuation.ports().get(bind).published() != null) {
      return true;
    }
    for (Port port : continuation.ports()) {
      if (port.published() != null) {
        return false;
      }
    }
    return true;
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
