package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** Some tokens and the purse that they are in, leave or enter. */
public record Amount(Hash purse, long tokens) {
  public Amount {
    Require.that(tokens >= 0, "an amount cannot be negative");
  }

  public static Amount decode(Decoder in) {
    return new Amount(in.hash(), in.nat());
  }

  public void encode(Encoder out) {
    out.hash(purse).nat(tokens);
  }
}
