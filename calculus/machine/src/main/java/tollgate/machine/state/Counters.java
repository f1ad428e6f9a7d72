package tollgate.machine.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** The state that is not a term. It has no record until it first changes. */
public record Counters(
    long nextSerial, long spent, long reductions, Hash pairings, Usage usage, Pacing pacing) {
  static final Counters GENESIS = new Counters(1, 0, 0, Hash.ZERO, new Usage(0, 0), Pacing.AT_REST);

  static Counters read(Decoder in, boolean isOfRules3) {
    return new Counters(
        in.nat(),
        in.nat(),
        in.nat(),
        in.hash(),
        isOfRules3 ? GENESIS.usage() : new Usage(in.nat(), in.nat()),
        isOfRules3 ? Pacing.AT_REST : Pacing.read(in));
  }

  Encoder write(Encoder out) {
    out.nat(nextSerial).nat(spent).nat(reductions).hash(pairings);
    return pacing.write(out.nat(usage.keptUnits()).nat(usage.unpaidUnits()));
  }
}
