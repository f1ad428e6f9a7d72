package tollgate.cli.user;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.cli.Failure;
import tollgate.client.Client;
import tollgate.client.Signatory;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Circles;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Seat;
import tollgate.schema.CertifiedOwners;

/** What the network says of accounts' owners, and of the owners of those. */
final class Ownership {
  private final Target target;
  private final Map<PublicKey, Optional<Owners>> known = new HashMap<>();

  /** Owners can fan out without end, and a deployment has room for only a few. */
  private int visitsLeft = Seat.COUNT_MAX * Owners.KEYS_MAX;

  private final long minHeight;
  private @Nullable Boolean hasAccounts;

  Ownership(Target target) {
    this.target = target;
    this.minHeight = target.minHeight;
  }

  /** For the owners behind a record that has been proved. Nothing older than it is believed. */
  Ownership(Target target, CertifiedOwners proved) {
    this.target = target;
    this.minHeight = proved.height();
    this.hasAccounts = true;
  }

  /** Absent unless they have been replaced. */
  Optional<Owners> of(PublicKey name) throws IOException {
    return of(name, target.session().client());
  }

  private Optional<Owners> of(PublicKey name, Client client) {
    if (hasAccounts == null) {
      hasAccounts = Session.await(Session.rules(client)) >= CertifiedOwners.FIRST_RULES;
    }
    return hasAccounts
        ? known.computeIfAbsent(
            name, _ -> Session.await(client.owners(Purse.of(name).address(), minHeight)).owners())
        : Optional.empty();
  }

  /**
   * An account file's keys as the network lists them now, so that a file outlives a renewal. If
   * none is listed, or it is used offline, the file stands, and validators judge it.
   */
  Signatory present(Signatory saved, boolean mustAsk) throws IOException {
    if (saved.owners().version() == 0 || !(mustAsk || target.isInReach())) {
      return saved;
    }
    return Session.await(target.session().client().owners(saved.owners().address(), minHeight))
        .owners()
        .flatMap(saved::under)
        .filter(it -> !it.allKeys().isEmpty() || saved.allKeys().isEmpty())
        .orElse(saved);
  }

  /** An account's next owners, with those of their keys that some files hold. */
  Signatory succeeding(Owners next, List<String> atHand) throws IOException {
    Client client = target.session().client();
    Optional<String> lack = Circles.lackIn(next, it -> of(it, client));
    if (lack.isPresent()) {
      throw Failure.usage(lack.get());
    }
    return followed(Signatory.of(next, References.signatories(atHand)));
  }

  /** The same account, with the present owners behind each of its replaced keys. */
  Signatory followed(Signatory account) throws IOException {
    return followed(account.owners(), account, List.of()).as(account.role());
  }

  private Signatory followed(Owners owners, Signatory root, List<PublicKey> above)
      throws IOException {
    List<PublicKey> path = new ArrayList<>(above);
    path.add(owners.name());
    List<Signatory> parts = new ArrayList<>();
    for (Owner owner : owners.keys()) {
      Optional<Owners> behind = path.contains(owner.key()) ? Optional.empty() : of(owner.key());
      if (behind.isPresent() && visitsLeft-- > 0) {
        parts.add(followed(behind.get(), root, path));
      } else if (!above.contains(owner.key())) {
        root.allKeys().stream()
            .filter(it -> it.publicKey().equals(owner.key()))
            .findAny()
            .ifPresent(it -> parts.add(Signatory.of(it)));
      }
    }
    return Signatory.of(owners, parts);
  }
}
