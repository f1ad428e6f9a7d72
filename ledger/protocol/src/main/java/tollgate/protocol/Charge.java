package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * What has become of the tokens that a deployment reserved. The parts add up to its demand.
 *
 * @param spent burnt as fuel
 * @param held waiting in terms: reserves, tolls, escrow
 * @param returned back in the purse that they came from
 * @param paid deposited in another purse, or given another home
 */
public record Charge(long spent, long held, long returned, long paid) {
  public static final Charge NONE = new Charge(0, 0, 0, 0);

  static Charge decode(Decoder in) {
    return new Charge(in.nat(), in.nat(), in.nat(), in.nat());
  }

  Encoder encode(Encoder out) {
    return out.nat(spent).nat(held).nat(returned).nat(paid);
  }
}
