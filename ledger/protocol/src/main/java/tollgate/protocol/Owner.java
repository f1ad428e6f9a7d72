package tollgate.protocol;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.crypto.PublicKey;

/**
 * A key that signs for an account.
 *
 * @param serial the version of the {@link Owners} in which it joined them. So adding a revoked key
 *     again revives nothing that it has signed
 */
public record Owner(PublicKey key, long serial) {
  static List<Owner> decodeAll(Decoder in) {
    return in.list(Owners.KEYS_MAX, next -> new Owner(PublicKey.decode(next), next.nat()));
  }

  static Encoder encodeAll(List<Owner> owners, Encoder out) {
    return out.list(owners, (owner, next) -> owner.encode(next));
  }

  private void encode(Encoder out) {
    key.encode(out);
    out.nat(serial);
  }

  static List<Owner> checked(List<Owner> owners) {
    Require.count(owners, 0, Owners.KEYS_MAX, "owners of an account");
    for (int i = 1; i < owners.size(); i++) {
      Require.that(
          owners.get(i - 1).key.compareTo(owners.get(i).key) < 0,
          "an account lists each owner once, in ascending order");
    }
    return List.copyOf(owners);
  }
}
