package tollgate.cli.user;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tollgate.client.Draft;
import tollgate.client.Signatory;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.crypto.UserKey;
import tollgate.protocol.Purse;
import tollgate.protocol.Role;

/**
 * Who takes part in a new deployment: the keys at hand, those who will sign later, and the purses
 * by the program's names.
 */
record Party(
    List<Signatory> keys,
    List<PublicKey> coSigners,
    Map<String, Purse> purses,
    Optional<Signatory> successor) {
  /** With the caller's next owners, and those of their keys that are at hand. */
  Party replacingOwners(Signatory next) {
    return new Party(keys, coSigners, purses, Optional.of(next));
  }

  /**
   * A key that owns an account which is short of keys was given to sign for that. It signs for
   * itself too only if it calls, or owns a purse that was named.
   */
  void seatOwners() {
    List<Signatory> given = List.copyOf(keys);
    for (Signatory account : given.stream().filter(it -> !it.isComplete()).toList()) {
      List<Signatory> owners =
          given.stream()
              .filter(
                  it -> it.role() == Role.OWNERS && account.owners().find(it.name()).isPresent())
              .filter(it -> !it.name().equals(account.name()) || it.owners().version() == 0)
              .toList();
      keys.replaceAll(it -> it.equals(account) ? account.with(owners) : it);
      keys.subList(1, keys.size()).removeIf(it -> owners.contains(it) && !ownsAPurse(it.name()));
    }
  }

  private boolean ownsAPurse(PublicKey name) {
    return purses.values().stream().anyMatch(it -> it.policy().keys().contains(name));
  }

  List<UserKey> allKeys() {
    return Stream.concat(keys.stream(), successor.stream())
        .flatMap(it -> it.allKeys().stream())
        .toList();
  }

  boolean isCallers(UserKey key) {
    return !keys.isEmpty()
        && keys.getFirst().allKeys().stream()
            .anyMatch(it -> it.publicKey().equals(key.publicKey()));
  }

  boolean isLimited() {
    return !keys.isEmpty() && keys.getFirst().role() == Role.LIMITED;
  }

  Hash caller() {
    return Purse.of(keys.isEmpty() ? coSigners.getFirst() : keys.getFirst().name()).address();
  }

  /** Whether a key that was named as the payer would call, though others take part. */
  boolean isPayerFirstOfSeveral() {
    Purse payer = purses.get(Draft.PAYER);
    if (keys.isEmpty() || payer == null || !payer.address().equals(caller())) {
      return false;
    }
    PublicKey first = keys.getFirst().name();
    return coSigners.stream().anyMatch(it -> !it.equals(first))
        || purses.values().stream().anyMatch(it -> !it.policy().keys().contains(first));
  }

  boolean awaitsSigners() {
    List<PublicKey> atHand = keys.stream().map(Signatory::name).toList();

    return !atHand.containsAll(coSigners)
        || !keys.stream().allMatch(Signatory::isComplete)
        || successor
            .filter(it -> !it.owners().newcomers().stream().allMatch(it::canSignAs))
            .isPresent()
        || purses.values().stream().anyMatch(it -> it.policy().signersMissing(atHand) > 0);
  }
}
