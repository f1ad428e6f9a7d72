package tollgate.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.protocol.Call;

/**
 * What a cut needs to know of a queued deployment to choose it.
 *
 * @param ticks about the most that it takes of a cut
 * @param keepsPlace whether it has its time and stands in its lines. One that could not run in its
 *     turn, by its sender's fault, and found no room among the delayed, has neither
 */
record Ticket(Kind kind, long ticks, boolean keepsPlace) {
  /** Starting a direct call, and its receipt. */
  private static final int DIRECT_TICKS = 1_000;

  /** Each kind waits apart in its lane, so that a crowd of one stands before no other. */
  enum Kind {
    KEYS,
    LIGHT,
    HEAVY,
    PLAIN
  }

  static Ticket of(Call call, long lightTicks, boolean keepsPlace) {
    if (!call.isDirect()) {
      return new Ticket(Kind.PLAIN, DirectCalls.PLAIN_TICKS, keepsPlace);
    }
    Kind byWork = call.work() > lightTicks ? Kind.HEAVY : Kind.LIGHT;
    return new Ticket(
        call.intent().change().isPresent() ? Kind.KEYS : byWork,
        DIRECT_TICKS + call.work(),
        keepsPlace);
  }

  static Ticket decode(Decoder in) {
    return new Ticket(in.tag(Kind.values()), in.nat(), in.bool());
  }

  Encoder encode(Encoder out) {
    return out.tag(kind).nat(ticks).bool(keepsPlace);
  }
}
