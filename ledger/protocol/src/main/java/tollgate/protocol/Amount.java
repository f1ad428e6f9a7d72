package tollgate.protocol;

import java.util.List;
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

  /** As {@link Encoder#list} would, whose calls the compiler cannot inline. */
  static Encoder encodeAll(List<Amount> amounts, Encoder out) {
    int count = amounts.size();
    out.nat(count);
    for (int i = 0; i < count; i++) {
      amounts.get(i).encode(out);
    }
    return out;
  }

  public void encode(Encoder out) {
    out.hash(purse).nat(tokens);
  }
}
