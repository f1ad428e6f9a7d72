package tollgate.protocol;

import java.util.ArrayList;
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
 * @param version how often its keys have changed
 * @param limited the keys that sign for it within limits
 */
public record Owners(
    PublicKey name, long version, int threshold, List<Owner> keys, List<LimitedKey> limited) {
  /** The owners of an account. */
  public static final int KEYS_MAX = 8;

  /** The limited keys of an account. */
  public static final int LIMITED_MAX = 16;

  /** The room for all of them, in units of 256 bytes. A check of authority reads them all. */
  public static final int LIMITED_UNITS_MAX = 48;

  public Owners {
    keys = Owner.checked(keys);
    Require.that(
        threshold >= 1 && threshold <= keys.size(),
        "an account needs at least one of its owners, and at most all");
    for (Owner owner : keys) {
      Require.that(owner.serial() <= version, "no owner has joined after the present version");
    }
    limited = List.copyOf(limited);
    Require.count(limited, 0, LIMITED_MAX, "limited keys");
    Require.that(
        limited.stream().map(it -> it.holder().key()).distinct().count() == limited.size()
            && limited.stream()
                .allMatch(it -> it.holder().serial() > 0 && it.holder().serial() <= version),
        "a limited key is listed once, with the version that added it");
    Require.that(
        limited.stream().mapToLong(LimitedKey::units).sum() <= LIMITED_UNITS_MAX,
        "an account's limited keys list too many payees and methods in all");
  }

  public Owners(PublicKey name, long version, int threshold, List<Owner> keys) {
    this(name, version, threshold, keys, List.of());
  }

  /** Until its owners are replaced, a key signs for itself. */
  public static Owners first(PublicKey name) {
    return new Owners(name, 0, 1, List.of(new Owner(name, 0)));
  }

  public static Owners in(SignerRecord record) {
    return Decoder.whole(record.owners().array(), Owners::decode);
  }

  public static Owners decode(Decoder in) {
    return new Owners(
        PublicKey.decode(in),
        in.nat(),
        in.natUpTo(KEYS_MAX),
        Owner.decodeAll(in),
        in.list(LIMITED_MAX, LimitedKey::decode));
  }

  public Encoder encode(Encoder out) {
    name.encode(out);
    return Owner.encodeAll(keys, out.nat(version).nat(threshold)).list(limited, LimitedKey::encode);
  }

  /** That of the account's main purse. */
  public Hash address() {
    return Purse.of(name).address();
  }

  public Optional<Owner> find(PublicKey key) {
    return keys.stream().filter(it -> it.key().equals(key)).findFirst();
  }

  public Optional<LimitedKey> findLimited(PublicKey key) {
    return limited.stream().filter(it -> it.holder().key().equals(key)).findFirst();
  }

  /** The next version, with one more limited key. If it was one already, it starts afresh. */
  public Owners allowing(PublicKey key, KeyLimits limits) {
    List<LimitedKey> next = new ArrayList<>(limited);
    next.removeIf(it -> it.holder().key().equals(key));
    next.add(new LimitedKey(new Owner(key, version + 1), limits));
    return new Owners(name, version + 1, threshold, keys, next);
  }

  /** The next version, without a limited key. */
  public Owners revoking(PublicKey key) {
    Require.that(findLimited(key).isPresent(), "that is no limited key of this account");
    return new Owners(
        name,
        version + 1,
        threshold,
        keys,
        limited.stream().filter(it -> !it.holder().key().equals(key)).toList());
  }

  /** These owners, with the limited keys that {@link #replacedBy} would have revoked. */
  public Owners keepingLimitedOf(Owners present) {
    return new Owners(name, version, threshold, keys, present.limited);
  }

  /**
   * The next version, with no limited keys. An owner that stays keeps its serial, and so what it
   * has signed.
   */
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
        && keys.stream().allMatch(it -> it.serial() == version || present.keys.contains(it))
        && limited.stream()
            .allMatch(it -> it.holder().serial() == version || present.limited.contains(it));
  }

  /** The most that this version adds to the state. Only a first record or a new limited key can. */
  public long addedUnitsMax() {
    boolean grows = limited.stream().anyMatch(it -> it.holder().serial() == version);
    return (version == 1 ? SignerRecord.UNITS : 0) + (grows ? limitedUnits() : 0);
  }

  private long limitedUnits() {
    return limited.stream().mapToLong(LimitedKey::units).sum();
  }

  /** As a first record, with nothing used. */
  public SignerRecord toRecord(Hash depositor) {
    List<SignerRecord.Meter> meters = new ArrayList<>();
    for (LimitedKey key : limited) {
      for (KeyLimits.Allowance allowance : key.limits().allowances()) {
        meters.add(
            new SignerRecord.Meter(
                LimitedKey.meterOf(address(), key.holder(), allowance.asset()),
                key.limits().periodMs(),
                0,
                0));
      }
    }
    return new SignerRecord(
        address(),
        version,
        Bytes.wrap(Encoder.bytesOf(this::encode)),
        meters,
        List.of(new SignerRecord.Deposit(depositor, SignerRecord.UNITS + limitedUnits())));
  }
}
