package tollgate.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.kernel.service.SignerRecord;

/**
 * Who signs for an account now: any {@code threshold} of the keys.
 *
 * @param name the account's first key, from which its addresses come for good
 * @param version how often the owners have been replaced
 */
public record Owners(PublicKey name, long version, int threshold, List<Owner> keys) {
  /** The owners of an account. */
  public static final int KEYS_MAX = 8;

  public Owners {
    keys = Owner.checked(keys);
    Require.that(
        threshold >= 1 && threshold <= keys.size(),
        "an account needs at least one of its owners, and at most all");
    for (Owner owner : keys) {
      Require.that(owner.serial() <= version, "no owner has joined after the present version");
    }
  }

  /** Until its owners are replaced, a key signs for itself. */
  public static Owners first(PublicKey name) {
    return new Owners(name, 0, 1, List.of(new Owner(name, 0)));
  }

  public static Owners in(SignerRecord record) {
    return Decoder.whole(record.owners().array(), Owners::decode);
  }

  public static Owners decode(Decoder in) {
    return new Owners(PublicKey.decode(in), in.nat(), in.natUpTo(KEYS_MAX), Owner.decodeAll(in));
  }

  public Encoder encode(Encoder out) {
    name.encode(out);
    return Owner.encodeAll(keys, out.nat(version).nat(threshold));
  }

  /** That of the account's main purse. */
  public Hash address() {
    return Purse.of(name).address();
  }

  public Optional<Owner> find(PublicKey key) {
    return keys.stream().filter(it -> it.key().equals(key)).findFirst();
  }

  /** The next version. A key that stays keeps its serial, and so what it has signed. */
  public Owners replacedBy(int needed, Collection<PublicKey> next) {
    List<Owner> owners =
        next.stream().sorted().map(key -> find(key).orElse(new Owner(key, version + 1))).toList();
    return new Owners(name, version + 1, needed, owners);
  }

  /** The keys that are new in this version. Each signs the change, so a slip locks no one out. */
  public List<Owner> newcomers() {
    return keys.stream().filter(it -> it.serial() == version).toList();
  }

  /** Whether these can replace the present ones. */
  boolean follow(Owners present) {
    return version == present.version + 1
        && keys.stream().allMatch(it -> it.serial() == version || present.keys.contains(it));
  }

  public SignerRecord toRecord(Hash depositor) {
    return new SignerRecord(
        address(), depositor, version, Bytes.wrap(Encoder.bytesOf(this::encode)));
  }
}
