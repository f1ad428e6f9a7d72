package tollgate.machine.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** The state that is not a term. It has no record until it first changes. */
public record Counters(long nextSerial, long spent, long reductions, Hash pairings, Usage usage) {
  static final Counters GENESIS = new Counters(1, 0, 0, Hash.ZERO, new Usage(0, 0));
  static final Hash KEY = Records.keyOf(0);

  static Counters read(Decoder in, boolean hasUsage) {
    Counters counters = new Counters(in.nat(), in.nat(), in.nat(), in.hash(), GENESIS.usage());
    return hasUsage ? counters.with(new Usage(in.nat(), in.nat())) : counters;
  }

  public Counters with(Usage other) {
    return new Counters(nextSerial, spent, reductions, pairings, other);
  }

  byte[] toRecord() {
    Encoder body = new Encoder().nat(nextSerial).nat(spent).nat(reductions).hash(pairings);
    body.nat(usage.keptUnits()).nat(usage.unpaidUnits());
    return RecordType.COUNTERS.frame(new Hash[0], body.toArray());
  }
}
