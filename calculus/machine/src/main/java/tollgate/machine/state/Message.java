package tollgate.machine.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Weight;

/**
 * A message, with its fields and its toll.
 *
 * @param cause the deployment that set off the send, whose receipt tells of a bounce
 * @param servesAnother whether its cause is its own program, whose run had taken up another's call
 */
public record Message(
    long serial,
    long run,
    Hash cause,
    Sender sender,
    Port port,
    Rope values,
    Stack fuel,
    boolean persistent,
    boolean servesAnother)
    implements Term {

  /**
   * The code that sent a message. It is spelled out, so that a message keeps no program stored.
   *
   * @param author the serial of the deployment that wrote it
   * @param company the joint purse that that deployment speaks for, if any
   * @param isMeant whether the code chose the name, so that the message speaks for its sender
   */
  public record Sender(
      long author, Hash deployer, Hash program, int at, @Nullable Hash company, boolean isMeant) {}

  /** The same as a new message: when its timer fires, or when a fault gives it back. */
  public Message arriving(long newSerial, long newRun) {
    return new Message(
        newSerial, newRun, cause, sender, port, values, fuel, persistent, servesAnother);
  }

  /** What a channel files it under. */
  public Channel.Key key() {
    return values.isEmpty() ? Channel.NO_KEY : new Channel.Key(values.get(0));
  }

  @Override
  public long units() {
    return Weight.unitsOfTerm(values, fuel, 1);
  }

  @Override
  public long tokens() {
    return fuel.tokens() + values.tokens();
  }

  @Override
  public List<Port> ports() {
    return List.of(port);
  }
}
