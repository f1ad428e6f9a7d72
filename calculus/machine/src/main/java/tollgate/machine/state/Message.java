package tollgate.machine.state;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;

/**
 * A message, with its fields and its toll.
 *
 * @param cause the deployment that set off the send, whose receipt tells of a bounce
 */
public record Message(
    long serial,
    long run,
    Hash cause,
    Sender sender,
    Port port,
    Rope values,
    Stack fuel,
    boolean persistent)
    implements Term {

  /**
   * The code that sent a message. It is spelled out, so that a message keeps no program stored.
   *
   * @param author the serial of the deployment that wrote it
   */
  public record Sender(long author, Hash deployer, Hash program, int at) {}

  /** The message of a timer that fires: a new one, of the run that the timer starts. */
  public Message arriving(long newSerial, long newRun) {
    return new Message(newSerial, newRun, cause, sender, port, values, fuel, persistent);
  }

  /** What a channel files it under. */
  public long key() {
    return values.isEmpty() ? Channel.NO_KEY : Channel.keyOf(values.get(0));
  }

  @Override
  public List<Port> ports() {
    return List.of(port);
  }
}
