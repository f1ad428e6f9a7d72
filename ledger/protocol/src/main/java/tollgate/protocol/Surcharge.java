package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;

/**
 * What the ledger takes from the payer on top of the proved demand. It is part of the receipt's
 * charge and movements. A refusal says what it would have been.
 *
 * @param deposit for the state that the run could add. What it does not keep is returned when it
 *     ends, and the rest is held until that state goes
 * @param fee for opening purses in a crowded ledger, under rules 3. Since then it is 0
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
