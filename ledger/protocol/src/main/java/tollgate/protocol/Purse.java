package tollgate.protocol;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

/**
 * What a purse's address is the hash of. Showing it proves who may spend there, with no look at the
 * ledger. A purse needs no opening: every address has a balance, 0 until someone pays in.
 */
public record Purse(Policy policy, String label) {
  /** The label of a purse, in UTF-8. */
  public static final int LABEL_BYTES_MAX = 64;

  private static final int HASH_TAG = 'A';

  public Purse {
    Require.label(label, LABEL_BYTES_MAX);
  }

  /** A key's main purse. Its address also names the key as a caller and as a publisher. */
  public static Purse of(PublicKey owner) {
    return new Purse(Policy.ownedBy(owner), "");
  }

  public static Hash address(Hash policyHash, String label) {
    return Encoder.hashOf(out -> out.u8(HASH_TAG).hash(policyHash).text(label));
  }

  public Hash address() {
    return address(policy.hash(), label);
  }

  /** Whether it is what {@link #of} gives for its one key. */
  boolean isMain() {
    return label.isEmpty() && policy.keys().size() == 1 && policy.program() == null;
  }

  // A record's own two go through method handles, which a validator's limits on inlining leave as
  // calls.
  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Purse it && label.equals(it.label) && policy.equals(it.policy));
  }

  @Override
  public int hashCode() {
    return 31 * policy.hashCode() + label.hashCode();
  }

  void encode(Encoder out, List<PublicKey> signers) {
    policy.encode(out, signers).text(label);
  }

  static Purse decode(Decoder in, List<PublicKey> signers) {
    return new Purse(Policy.decode(in, signers), in.text(LABEL_BYTES_MAX));
  }
}
