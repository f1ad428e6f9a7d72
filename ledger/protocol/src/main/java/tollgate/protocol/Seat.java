package tollgate.protocol;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.crypto.PublicKey;

/**
 * Who signs in the place of an owner whose own key has been replaced.
 *
 * @param name that key, which names an account of its own
 * @param approvers some of that account's owners
 */
public record Seat(PublicKey name, List<Owner> approvers) {
  /** The replaced owners that one deployment is signed through. */
  public static final int COUNT_MAX = 16;

  public Seat {
    approvers = Owner.checked(approvers);
    Require.that(!approvers.isEmpty(), "someone signs in a replaced owner's place");
  }

  /** That of a key which signs for itself. */
  static Seat ownedBy(PublicKey key) {
    return new Seat(key, List.of(new Owner(key, 0)));
  }

  static Seat decode(Decoder in) {
    return new Seat(PublicKey.decode(in), Owner.decodeAll(in));
  }

  void encode(Encoder out) {
    name.encode(out);
    Owner.encodeAll(approvers, out);
  }
}
