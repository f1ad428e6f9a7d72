package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * What a crowded ledger takes from the payer on top of the proved demand. It is part of the
 * receipt's charge and movements. A refusal says what it would have been.
 *
 * @param deposit for room. It is held, and comes back
 * @param fee for opening purses. It is paid, and does not. It is never over the signed {@code
 *     feeMax}
 */
public record Surcharge(long deposit, long fee) {
  public static final Surcharge NONE = new Surcharge(0, 0);

  public long tokens() {
    return deposit + fee;
  }

  static Surcharge decode(Decoder in) {
    return new Surcharge(in.nat(), in.nat());
  }

  Encoder encode(Encoder out) {
    return out.nat(deposit).nat(fee);
  }
}
