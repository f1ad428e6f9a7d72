package tollgate.state;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;

/**
 * What a cut needs to know of a queued deployment to choose it.
 *
 * @param ticks about the most that it takes of a cut
 * @param keepsPlace whether it has its time and stands in its lines. One that could not run in its
 *     turn, by its sender's fault, and found no room among the delayed, has neither
 * @param earmarks what its purses keep for it: see {@link Earmarks}
 * @param followed how many of its lines it only follows: see {@link Touches}
 */
record Ticket(Kind kind, long ticks, boolean keepsPlace, List<Amount> earmarks, int followed) {
  /** Each kind waits apart in its lane, so that a crowd of one stands before no other. */
  enum Kind {
    KEYS,
    LIGHT,
    HEAVY,
    PLAIN,
    /** See {@link Tickets}. */
    VAST
  }

  long earmarkIn(Hash purse) {
    return earmarks.stream().filter(it -> it.purse().equals(purse)).mapToLong(Amount::tokens).sum();
  }

  static Ticket decode(Decoder in) {
    return new Ticket(
        in.tag(Kind.values()),
        in.nat(),
        in.bool(),
        in.list(in.remaining(), Amount::decode),
        in.natUpTo(Integer.MAX_VALUE));
  }

  Encoder encode(Encoder out) {
    return out.tag(kind).nat(ticks).bool(keepsPlace).list(earmarks, Amount::encode).nat(followed);
  }
}
