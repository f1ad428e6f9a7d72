package tollgate.rules3.machine.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** The state that is not a term. It has no record until it first changes. */
public record Counters(long nextSerial, long spent, long reductions, Hash pairings) {
  static final Counters GENESIS = new Counters(1, 0, 0, Hash.ZERO);
  static final Hash KEY = Records.keyOf(0);

  static Counters read(Decoder in) {
    return new Counters(in.nat(), in.nat(), in.nat(), in.hash());
  }

  byte[] toRecord() {
    Encoder body = new Encoder().nat(nextSerial).nat(spent).nat(reductions).hash(pairings);
    return RecordType.COUNTERS.frame(new Hash[0], body.toArray());
  }
}
