package tollgate.machine.state;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.machine.flow.Site;
import tollgate.machine.value.Author;
import tollgate.machine.value.Code;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;

/**
 * A receive, with what it captured and its reserve.
 *
 * @param cause the deployment that set off the park
 * @param siteIndex that of the receive in its program
 * @param ports one for each of the receive's binds
 * @param deadlineMs meaningful only if the receive has a deadline
 * @param servesAnother as for a {@link Message}
 */
public record Continuation(
    long serial,
    long run,
    Hash cause,
    Author author,
    int siteIndex,
    List<Port> ports,
    Rope values,
    Stack fuel,
    long deadlineMs,
    boolean servesAnother)
    implements Term {

  /** The same, as if it had been parked only now. */
  public Continuation as(long newSerial) {
    return new Continuation(
        newSerial, run, cause, author, siteIndex, ports, values, fuel, deadlineMs, servesAnother);
  }

  /** The same with another deadline. */
  public Continuation until(long timeMs) {
    return new Continuation(
        serial, run, cause, author, siteIndex, ports, values, fuel, timeMs, servesAnother);
  }

  public Proc.Receive receive() {
    return (Proc.Receive) author.code().site(siteIndex);
  }

  public Site site() {
    return siteIn(author.code());
  }

  /** By one copy of its program. */
  public Site siteIn(Code code) {
    return code.flow().site((Proc.Receive) code.site(siteIndex));
  }

  public boolean hasDeadline() {
    return receive().deadline() != null;
  }

  /** Whether firing removes this message, which one of the binds matched. */
  public boolean takes(int bind, Message message) {
    return !message.persistent() && !receive().binds().get(bind).peek();
  }

  /** The key of the only messages that a bind can match, or {@link Channel#NO_KEY}. */
  public Channel.Key key(int bind) {
    List<Pattern> patterns = receive().binds().get(bind).patterns();
    return switch (patterns.isEmpty() ? Pattern.WILDCARD : patterns.getFirst()) {
      case Pattern.Literal literal -> new Channel.Key(author.code().constant(literal.value()));
      case Pattern.Same same -> new Channel.Key(values.get(same.slot()));
      default -> Channel.NO_KEY;
    };
  }
}
