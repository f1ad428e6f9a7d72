package tollgate.cli.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tollgate.client.Signatory;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.kernel.Data;
import tollgate.kernel.service.Type;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.LimitedKey;
import tollgate.protocol.Movements;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Role;

/** Who signs for a run's parties. Every party's key is at hand. */
final class Keyring {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long NEVER_MS = 1L << 52;

  private final Stage stage;
  private final Map<PublicKey, Owners> changed = new HashMap<>();
  private final Map<PublicKey, SigningKey> keys = new HashMap<>();

  Keyring(Stage stage) {
    this.stage = stage;
  }

  /** By its present owners. */
  Signatory signatory(SigningKey party) {
    keys.put(party.publicKey(), party);
    return withKeys(ownersOf(party.publicKey()), List.of());
  }

  /** By just these, whether or not they may. */
  Signatory signatory(String party, List<Phrase> by) {
    Owners present = ownersOf(nameOf(party));
    List<PublicKey> names = namesOf(by);
    Optional<LimitedKey> limited = present.findLimited(names.getFirst());
    if (names.size() == 1 && limited.isPresent()) {
      return withKeys(Signatory.asSeenBy(names.getFirst(), present), List.of()).as(Role.LIMITED);
    }
    List<Owner> claimed =
        names.stream()
            .map(it -> present.find(it).orElse(new Owner(it, 0)))
            .sorted(Comparator.comparing(Owner::key))
            .toList();
    return withKeys(
        new Owners(present.name(), present.version(), claimed.size(), claimed), List.of());
  }

  /** The party as a change would leave it. */
  Signatory after(Step.KeyChange change) {
    Owners present = ownersOf(nameOf(change.party()));
    Owners next =
        switch (change) {
          case Step.NewOwners it ->
              present.replacedBy(threshold(it.needing()), namesOf(it.owners()));
          case Step.Appoint it ->
              present.guardedBy(
                  threshold(it.needing()),
                  namesOf(it.guardians()),
                  Expression.valueOf(stage, it.delayMs(), Type.NAT).data().size());
          case Step.Recover it -> present.recoveredBy(1, namesOf(it.owners()));
          case Step.Allow it -> present.allowing(nameOf(it.key()), limitsOf(it));
          case Step.Revoke it -> present.revoking(nameOf(it.key()));
        };
    return withKeys(next, List.of());
  }

  /** Its guardians, as many as must sign. */
  Signatory guardians(String party) {
    return withKeys(Signatory.asSeenByGuardians(ownersOf(nameOf(party))), List.of());
  }

  private static int threshold(Phrase needing) {
    return needing.isEmpty()
        ? 1
        : Math.clamp(Script.number(needing.text()), 0, Owners.KEYS_MAX + 1);
  }

  private List<PublicKey> namesOf(List<Phrase> parties) {
    return parties.stream().map(it -> nameOf(it.text())).distinct().toList();
  }

  void onChanged(Owners owners) {
    changed.put(owners.name(), owners);
  }

  private KeyLimits limitsOf(Step.Allow allow) {
    List<KeyLimits.Allowance> allowances = new ArrayList<>();
    for (Phrase each : allow.allowances()) {
      List<Phrase> parts = each.match("(.*?)(?:\\sof\\s(.+))?").orElseThrow();
      Hash asset =
          parts.getLast().isEmpty() ? Movements.TOKEN : hashOf(parts.getLast(), Type.ASSET);
      allowances.add(
          new KeyLimits.Allowance(
              asset, Expression.valueOf(stage, parts.getFirst(), Type.NAT).data().size()));
    }
    List<Hash> payees = new ArrayList<>();
    List<KeyLimits.Method> methods = new ArrayList<>();
    for (Phrase use : allow.uses()) {
      use.match(Step.NAME + "\\." + Step.NAME)
          .ifPresentOrElse(
              it ->
                  methods.add(
                      new KeyLimits.Method(
                          stage.service(it.getFirst().text()).pinned().pin(),
                          stage.method(it.getFirst().text(), it.getLast().text()).name())),
              () -> payees.add(hashOf(use, Type.ADDRESS)));
    }
    return new KeyLimits(NEVER_MS, DAY_MS, allowances, false, payees, methods);
  }

  private Hash hashOf(Phrase phrase, Type type) {
    return Hash.read(
        ((Data.Blob) Expression.valueOf(stage, phrase, type).data()).value().array(), 0);
  }

  private PublicKey nameOf(String party) {
    SigningKey key = stage.key(party);
    keys.put(key.publicKey(), key);
    return key.publicKey();
  }

  private Owners ownersOf(PublicKey name) {
    return changed.getOrDefault(name, Owners.first(name));
  }

  private Signatory withKeys(Owners owners, List<PublicKey> above) {
    List<PublicKey> path = new ArrayList<>(above);
    path.add(owners.name());
    List<Signatory> parts = new ArrayList<>();
    for (Owner owner : owners.keys()) {
      parts.add(
          path.contains(owner.key()) || !changed.containsKey(owner.key())
              ? Signatory.of(Objects.requireNonNull(keys.get(owner.key())))
              : withKeys(ownersOf(owner.key()), path));
    }
    return Signatory.of(owners, parts);
  }
}
