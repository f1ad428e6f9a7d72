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
    PublicKey name,
    long version,
    int threshold,
    List<Owner> keys,
    List<LimitedKey> limited,
    Optional<Guardians> guardians) {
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
    Require.that(
        guardians.stream().allMatch(it -> it.serial() <= version && !it.keys().contains(name)),
        "an account is not its own guardian");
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
    this(name, version, threshold, keys, List.of(), Optional.empty());
  }

  /** Until its owners are replaced, a key signs for itself. */
  public static Owners first(PublicKey name) {
    return new Owners(name, 0, 1, List.of(new Owner(name, 0)));
  }

  public static Owners in(SignerRecord record) {
    return Decoder.whole(record.owners().array(), Owners::decode);
  }

  /** Without its limited keys and guardians, which may take far longer to read. */
  public static Owners bareIn(SignerRecord record) {
    return decodeBare(new Decoder(record.owners().array()));
  }

  private static Owners decodeBare(Decoder in) {
    return new Owners(PublicKey.decode(in), in.nat(), in.natUpTo(KEYS_MAX), Owner.decodeAll(in));
  }

  public static Owners decode(Decoder in) {
    Owners bare = decodeBare(in);
    return new Owners(
        bare.name,
        bare.version,
        bare.threshold,
        bare.keys,
        in.list(LIMITED_MAX, LimitedKey::decode),
        in.bool() ? Optional.of(Guardians.decode(in)) : Optional.empty());
  }

  public Encoder encode(Encoder out) {
    name.encode(out);
    Owner.encodeAll(keys, out.nat(version).nat(threshold))
        .list(limited, LimitedKey::encode)
        .bool(guardians.isPresent());
    guardians.ifPresent(it -> it.encode(out));
    return out;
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
    return new Owners(name, version + 1, threshold, keys, next, guardians);
  }

  /** The next version, without a limited key. */
  public Owners revoking(PublicKey key) {
    Require.that(findLimited(key).isPresent(), "that is no limited key of this account");
    return new Owners(
        name,
        version + 1,
        threshold,
        keys,
        limited.stream().filter(it -> !it.holder().key().equals(key)).toList(),
        guardians);
  }

  /** These owners, with the limited keys that {@link #replacedBy} would have revoked. */
  public Owners keepingLimitedOf(Owners present) {
    return new Owners(name, version, threshold, keys, present.limited, guardians);
  }

  /** These owners, without the guardians that {@link #replacedBy} has carried over. */
  public Owners withoutGuardians() {
    return new Owners(name, version, threshold, keys, limited, Optional.empty());
  }

  /** The next version, with other guardians, or with none if the list is empty. */
  public Owners guardedBy(int needed, List<PublicKey> next, long delayMs) {
    return new Owners(
        name,
        version + 1,
        threshold,
        keys,
        limited,
        next.isEmpty()
            ? Optional.empty()
            : Optional.of(new Guardians(version + 1, needed, delayMs, next)));
  }

  /** The next version, with all as it is. Like any change, it cancels a recovery. */
  public Owners renewed() {
    return new Owners(name, version + 1, threshold, keys, limited, guardians);
  }

  /**
   * The next version as guardians may propose it. Nothing that any earlier key has signed holds.
   */
  public Owners recoveredBy(int needed, Collection<PublicKey> next) {
    return new Owners(
        name,
        version + 1,
        needed,
        next.stream().sorted().map(key -> new Owner(key, version + 1)).toList(),
        List.of(),
        guardians);
  }

  /**
   * The next version, with no limited keys. An owner that stays keeps its serial, and so what it
   * has signed.
   */
  public Owners replacedBy(int needed, Collection<PublicKey> next) {
    List<Owner> owners =
        next.stream().sorted().map(key -> find(key).orElse(new Owner(key, version + 1))).toList();
    return new Owners(name, version + 1, needed, owners, List.of(), guardians);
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
            .allMatch(it -> it.holder().serial() == version || present.limited.contains(it))
        && (guardians.stream().allMatch(it -> it.serial() == version)
            || guardians.equals(present.guardians));
  }

  /**
   * The most that this version adds to the state. Only a first record, a new limited key or new
   * guardians can.
   */
  public long addedUnitsMax() {
    boolean grows =
        limited.stream().anyMatch(it -> it.holder().serial() == version)
            || guardians.filter(it -> it.serial() == version).isPresent();
    return (version == 1 ? SignerRecord.UNITS : 0) + (grows ? extraUnits() : 0);
  }

  private long extraUnits() {
    return limited.stream().mapToLong(LimitedKey::units).sum()
        + (guardians.isPresent() ? Guardians.UNITS : 0);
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
        List.of(new SignerRecord.Deposit(depositor, SignerRecord.UNITS + extraUnits())),
        Bytes.EMPTY,
        0);
  }
}
