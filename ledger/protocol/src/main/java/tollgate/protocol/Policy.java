package tollgate.protocol;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.kernel.check.VerifiedProgram;

/**
 * Who may spend a purse: any {@code threshold} of the keys.
 *
 * @param keys in ascending order, so that a policy has one hash
 * @param program if present, the only program that may spend the purse
 */
public record Policy(int threshold, List<PublicKey> keys, @Nullable Hash program) {
  /** The owners of a purse. */
  public static final int KEYS_MAX = 32;

  private static final int HASH_TAG = 'P';

  public Policy {
    keys = List.copyOf(keys);
    Require.count(keys, 1, KEYS_MAX, "keys in a policy");
    Require.that(
        threshold >= 1 && threshold <= keys.size(),
        "a policy needs at least one of its keys, and at most all");
    for (int i = 1; i < keys.size(); i++) {
      Require.that(
          keys.get(i - 1).compareTo(keys.get(i)) < 0,
          "a policy lists each key once, in ascending order");
    }
  }

  public static Policy ownedBy(PublicKey owner) {
    return new Policy(1, List.of(owner), null);
  }

  /** A policy over keys given in any order. */
  public static Policy of(int threshold, Collection<PublicKey> keys) {
    return new Policy(threshold, keys.stream().sorted().toList(), null);
  }

  /**
   * The same keys, good for one program only: {@code #P}. Each deployment chooses the imports, so a
   * program that has one would bind no one. See journal/ceilings-and-bound-purses.md.
   */
  public Policy onlyFor(VerifiedProgram only) {
    Require.that(
        only.program().header().imports().isEmpty(),
        "a purse cannot be bound to a program that has an import, since whoever spends it could put their own code in the import's place. Keep the tokens in a service whose method checks the caller and pays. To spend such a purse that an earlier release made, give its file");
    return new Policy(threshold, keys, only.hash());
  }

  /** Whether it is what {@link #ownedBy} gives. */
  boolean isOwnedBy(PublicKey key) {
    return keys.size() == 1 && program == null && keys.get(0).equals(key);
  }

  public Hash hash() {
    return Encoder.hashOf(out -> encode(out.u8(HASH_TAG), List.of()));
  }

  /** How many more of this policy's keys would have to join the signers. */
  public int signersMissing(List<PublicKey> signers) {
    int missing = threshold;
    for (int i = 0; i < keys.size(); i++) {
      if (signers.contains(keys.get(i))) {
        missing--;
      }
    }
    return Math.max(missing, 0);
  }

  /** A key that is among {@code known} takes one byte, its position there counted from 1. */
  Encoder encode(Encoder out, List<PublicKey> known) {
    out.nat(threshold).nat(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      PublicKey key = keys.get(i);
      int position = known.indexOf(key) + 1;
      out.nat(position);
      if (position == 0) {
        key.encode(out);
      }
    }
    return program == null ? out.bool(false) : out.bool(true).hash(program);
  }

  static Policy decode(Decoder in, List<PublicKey> known) {
    int threshold = in.natUpTo(KEYS_MAX);
    List<PublicKey> keys = in.list(KEYS_MAX, next -> decodeKey(next, known));
    boolean isTheOne = keys.size() == 1 && known.size() == 1 && known.get(0).equals(keys.get(0));
    return new Policy(threshold, isTheOne ? known : keys, in.bool() ? in.hash() : null);
  }

  private static PublicKey decodeKey(Decoder in, List<PublicKey> known) {
    int position = in.natUpTo(known.size());
    if (position > 0) {
      return known.get(position - 1);
    }
    PublicKey key = PublicKey.decode(in);
    Require.that(!known.contains(key), "a signer's key must be given by its position");
    return key;
  }
}
