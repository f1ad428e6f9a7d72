package tollgate.runtime;

import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.check.Instance;

/**
 * A message from a service to a plain name. It becomes a deployment of its own in the same cut,
 * whose demand the call {@linkplain Movement.Kind#FORWARD forwards}: its fuel, its room and its
 * stacks.
 *
 * @param name an index into the sender's imports
 * @param instance of the plain program that sends it
 */
public record Letter(
    Hash id, Deployed sender, int name, Instance instance, long room, Cause cause) {
  /** Who chose to send it, and so whose share of the machine's work it takes. */
  public enum Cause {
    /** Its payer, by signing a call. */
    CALL,
    /** The service, in a timer, an upgrade or its end. */
    SERVICE,
    /** Rules 6 take every message for its payer's, and let that one's backlog fail it. */
    UNKNOWN
  }

  /** Of the one that a deployment's work sent, after so many others in its cut. */
  public static Hash idOf(Hash deployment, long height, int serial) {
    return new Encoder().text("letter").hash(deployment).nat(height).nat(serial).digest();
  }
}
