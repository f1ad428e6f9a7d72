package tollgate.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tollgate.codec.MalformedException;
import tollgate.crypto.PublicKey;
import tollgate.crypto.UserKey;
import tollgate.protocol.Guardians;
import tollgate.protocol.Intent;
import tollgate.protocol.LimitedKey;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Role;

/**
 * An account, and those of its owners' keys that are at hand.
 *
 * @param accounts the owners whose own keys have been replaced
 * @param role unless that is {@code OWNERS}, its "owners" are really the keys of that role
 */
public record Signatory(Owners owners, List<UserKey> keys, List<Signatory> accounts, Role role) {
  public Signatory {
    keys = List.copyOf(keys);
    accounts = List.copyOf(accounts);
    for (PublicKey key :
        Stream.concat(keys.stream().map(UserKey::publicKey), accounts.stream().map(Signatory::name))
            .toList()) {
      if (owners.find(key).isEmpty()) {
        throw new MalformedException("key " + key.toText() + " is no owner of that account");
      }
    }
    if (accounts.stream().anyMatch(it -> it.name().equals(owners.name()))) {
      throw new MalformedException("an account cannot own itself. Give its owners' keys");
    }
  }

  public Signatory(Owners owners, List<UserKey> keys) {
    this(owners, keys, List.of(), Role.OWNERS);
  }

  /** A key that signs for itself. */
  public static Signatory of(UserKey key) {
    return new Signatory(Owners.first(key.publicKey()), List.of(key));
  }

  /** An account and some of its owners, each a key or an account. */
  public static Signatory of(Owners owners, List<Signatory> atHand) {
    List<UserKey> keys = new ArrayList<>();
    List<Signatory> accounts = new ArrayList<>();
    for (Signatory owner : atHand) {
      if (owner.owners.version() == 0) {
        keys.addAll(owner.keys);
      } else {
        accounts.add(owner);
      }
    }
    return new Signatory(owners, keys, accounts, Role.OWNERS);
  }

  /** An account as one of its limited keys signs for it. */
  public static Signatory limited(Owners owners, UserKey key) {
    return of(asSeenBy(key.publicKey(), owners), List.of(of(key))).as(Role.LIMITED);
  }

  /** An account with one of its limited keys in the place of its owners. */
  public static Owners asSeenBy(PublicKey limited, Owners owners) {
    LimitedKey found =
        owners
            .findLimited(limited)
            .orElseThrow(
                () ->
                    new MalformedException(
                        "key " + limited.toText() + " is no limited key of that account"));
    return new Owners(owners.name(), owners.version(), 1, List.of(found.holder()));
  }

  /** An account with its guardians in the place of its owners. */
  public static Owners asSeenByGuardians(Owners owners) {
    Guardians guardians =
        owners
            .guardians()
            .orElseThrow(() -> new MalformedException("that account has no guardians"));
    return new Owners(
        owners.name(),
        owners.version(),
        guardians.threshold(),
        guardians.keys().stream().sorted().map(it -> new Owner(it, 0)).toList());
  }

  public Signatory as(Role other) {
    return new Signatory(owners, keys, accounts, other);
  }

  /** It stands for the account as a signer, and in purses. */
  public PublicKey name() {
    return owners.name();
  }

  /** With those that sign in the place of an owner. */
  public List<UserKey> allKeys() {
    return Stream.concat(keys.stream(), accounts.stream().flatMap(it -> it.allKeys().stream()))
        .toList();
  }

  /** Whether enough keys are at hand. */
  public boolean isComplete() {
    return owners.keys().stream().filter(this::canSignAs).count() >= owners.threshold();
  }

  /** Whether the keys at hand are enough for one of its owners. */
  public boolean canSignAs(Owner owner) {
    return accountOf(owner)
        .map(Signatory::isComplete)
        .orElseGet(() -> keys.stream().anyMatch(it -> it.publicKey().equals(owner.key())));
  }

  /** Whether a key is an owner, or signs in the place of one. */
  public boolean lists(PublicKey key) {
    return owners.find(key).isPresent() || accounts.stream().anyMatch(it -> it.lists(key));
  }

  /**
   * Lists as many of its owners as must sign: those at hand, then those that are {@code willing},
   * then any.
   */
  public Intent approving(Intent intent, Collection<PublicKey> willing) {
    List<Owner> chosen = choose(willing);
    Intent approved =
        role == Role.OWNERS
            ? intent.approvedBy(name(), chosen)
            : intent.approvedAs(role, name(), chosen);
    requireWindowFitsRole(approved);
    return seating(approved, chosen, willing);
  }

  /** Refuses what no validator will ever accept, whatever becomes of the account. */
  public static void requireWindowFitsRole(Intent intent) {
    if (intent.isLimited() && intent.window().isLong()) {
      throw new MalformedException(
          "a limited key's deployment is valid for 10 minutes at most, so this one can never run");
    }
  }

  /**
   * The same keys at hand, as a later record of the account lists them. A key that was renewed, or
   * added again, has a new serial there.
   */
  public Optional<Signatory> under(Owners later) {
    PublicKey first = owners.keys().getFirst().key();
    if (later.version() <= owners.version()
        || (role == Role.LIMITED && later.findLimited(first).isEmpty())) {
      return Optional.empty();
    }
    Owners seen = role == Role.LIMITED ? asSeenBy(first, later) : later;
    return Optional.of(
        new Signatory(
            seen,
            keys.stream().filter(it -> seen.find(it.publicKey()).isPresent()).toList(),
            accounts.stream().filter(it -> seen.find(it.name()).isPresent()).toList(),
            role));
  }

  /** The same with more of its owners at hand, each a key or an account. */
  public Signatory with(List<Signatory> atHand) {
    Signatory more = of(owners, atHand);
    return new Signatory(
        owners,
        Stream.concat(keys.stream(), more.keys.stream()).toList(),
        Stream.concat(more.accounts.stream(), accounts.stream()).toList(),
        role);
  }

  /** Makes these the next owners of an intent's first signer. Do that before {@link #approving}. */
  public Intent succeeding(Intent intent, Collection<PublicKey> willing) {
    return seating(intent.changingTo(owners), owners.newcomers(), willing);
  }

  private List<Owner> choose(Collection<PublicKey> willing) {
    return owners.keys().stream()
        .sorted(
            Comparator.comparing((Owner it) -> !canSignAs(it))
                .thenComparing(it -> !isWilling(it, willing)))
        .limit(owners.threshold())
        .toList();
  }

  private boolean isWilling(Owner owner, Collection<PublicKey> willing) {
    return willing.contains(owner.key())
        || accountOf(owner)
            .filter(it -> !it.allKeys().isEmpty() || willing.stream().anyMatch(it::lists))
            .isPresent();
  }

  private Intent seating(Intent intent, List<Owner> approvers, Collection<PublicKey> willing) {
    for (Signatory account : approvers.stream().flatMap(it -> accountOf(it).stream()).toList()) {
      List<Owner> chosen = account.choose(willing);
      intent = account.seating(intent.through(account.name(), chosen), chosen, willing);
    }
    return intent;
  }

  private Optional<Signatory> accountOf(Owner owner) {
    return accounts.stream().filter(it -> it.name().equals(owner.key())).findFirst();
  }
}
