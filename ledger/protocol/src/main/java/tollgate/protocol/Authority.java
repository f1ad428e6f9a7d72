package tollgate.protocol;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;

/**
 * Whether the keys that sign an intent may do so for its signers. Unlike {@link Authorized}, this
 * depends on the state, so the answer can change either way while a window is open.
 */
public final class Authority {
  private Authority() {}

  /**
   * Why they may not, if so.
   *
   * @param replaced gives the owners behind a signer's address, unless it has its first key
   * @param recoveries is asked only about such an address
   */
  public static Optional<String> lackIn(
      Intent intent,
      Parties parties,
      long timeMs,
      Function<Hash, Optional<Owners>> replaced,
      Function<Hash, Optional<Recovery>> recoveries) {
    for (int i = 0; i < intent.signers().size(); i++) {
      Hash address = parties.signers().get(i);
      Optional<Owners> found = replaced.apply(address);
      if (found.isEmpty() && !intent.concernsOwners()) {
        continue;
      }
      PublicKey name = intent.signers().get(i);
      Owners owners = found.orElse(Owners.first(name));
      List<Owner> approvers = intent.approversOf(i);
      Optional<String> lack =
          (switch (i == 0 ? intent.role() : Role.OWNERS) {
                case OWNERS -> lackAmong(approvers, owners);
                case LIMITED -> lackAsLimited(intent, owners, timeMs);
                case GUARDIANS -> lackAsGuardians(intent, owners);
                case SUCCESSORS ->
                    lackAsSuccessors(intent, found.flatMap(_ -> recoveries.apply(address)), timeMs);
              })
              .or(() -> lackBehind(name, approvers, intent, replaced));
      if (lack.isEmpty() && i == 0 && intent.change().isPresent()) {
        Owners next = intent.change().get();
        lack =
            next.follow(owners)
                ? lackBehind(name, next.newcomers(), intent, replaced)
                : Optional.of("its owners are not those that this would replace");
      }
      if (lack.isPresent()) {
        return Optional.of("account " + TextForm.ADDRESS.format(address) + ": " + lack.get());
      }
    }
    return Optional.empty();
  }

  /** The addresses of all accounts whose owners {@link #lackIn} may ask about. */
  public static List<Hash> accountsBehind(Intent intent, Parties parties) {
    List<Hash> accounts = new ArrayList<>(parties.signers());
    for (int i = 0; intent.concernsOwners() && i < intent.signers().size(); i++) {
      List<Owner> owners = new ArrayList<>(intent.approversOf(i));
      if (i == 0) {
        intent.change().ifPresent(next -> owners.addAll(next.newcomers()));
      }
      for (Seat seat : intent.clauses().seatsBehind(intent.signers().get(i), owners)) {
        accounts.add(Owners.first(seat.name()).address());
      }
    }
    return accounts;
  }

  /** All that the intent alone shows. {@link Remit} reads the program, and the merge the sums. */
  private static Optional<String> lackAsLimited(Intent intent, Owners owners, long timeMs) {
    Owner holder = intent.approversOf(0).getFirst();
    LimitedKey key =
        owners.findLimited(holder.key()).filter(it -> it.holder().equals(holder)).orElse(null);
    if (key == null || timeMs > key.limits().untilMs()) {
      return Optional.of(
          "limited key "
              + holder.key().toText()
              + (key == null ? " does not sign for it now" : " has expired"));
    }
    // Even a refusal would take the deposit for a long window, which no allowance counts.
    if (intent.window().isLong()) {
      return Optional.of("a limited key's deployment is valid for 10 minutes at most");
    }
    for (int i = 0; i < intent.purses().size(); i++) {
      List<PublicKey> keys = intent.purses().get(i).policy().keys();
      if (!keys.equals(List.of(owners.name())) && (i > 0 || keys.contains(owners.name()))) {
        return Optional.of(
            "a limited key uses only purses that the account owns alone, and a sponsor's fuel");
      }
    }
    return Optional.empty();
  }

  private static Optional<String> lackAsGuardians(Intent intent, Owners owners) {
    Guardians guardians = owners.guardians().orElse(null);
    if (guardians == null) {
      return Optional.of("it has no guardians, so it cannot be recovered");
    }
    List<Owner> approvers = intent.approversOf(0);
    if (approvers.size() < guardians.threshold()
        || !approvers.stream().allMatch(it -> guardians.keys().contains(it.key()))) {
      return Optional.of(guardians.threshold() + " of its present guardians must sign");
    }
    if (intent.purses().getFirst().policy().keys().contains(owners.name())) {
      return Optional.of("its guardians cannot pay from its purses");
    }
    Owners next = intent.change().orElseThrow();
    return next.equals(
            owners.recoveredBy(next.threshold(), next.keys().stream().map(Owner::key).toList()))
        ? Optional.empty()
        : Optional.of("guardians propose only new owners, in the place of its present ones");
  }

  private static Optional<String> lackAsSuccessors(
      Intent intent, Optional<Recovery> recovery, long timeMs) {
    Owners next = intent.change().orElseThrow();
    if (recovery.filter(it -> it.next().equals(next)).isEmpty()) {
      return Optional.of("no recovery for these owners is under way");
    }
    return timeMs < recovery.get().fromMs()
        ? Optional.of(
            "its recovery can be finished from " + Instant.ofEpochMilli(recovery.get().fromMs()))
        : lackAmong(intent.approversOf(0), next);
  }

  private static Optional<String> lackAmong(List<Owner> approvers, Owners owners) {
    for (Owner approver : approvers) {
      if (!owners.keys().contains(approver)) {
        return Optional.of("key " + approver.key().toText() + " does not sign for it now");
      }
    }
    return approvers.size() < owners.threshold()
        ? Optional.of(owners.threshold() + " of its owners must sign")
        : Optional.empty();
  }

  /** An owner is an account too, so a key that is replaced there is replaced everywhere. */
  private static Optional<String> lackBehind(
      PublicKey name,
      List<Owner> approvers,
      Intent intent,
      Function<Hash, Optional<Owners>> replaced) {
    for (Seat seat : intent.clauses().seatsBehind(name, approvers)) {
      Owners first = Owners.first(seat.name());
      Optional<String> lack =
          lackAmong(seat.approvers(), replaced.apply(first.address()).orElse(first));
      if (lack.isPresent()) {
        return Optional.of(
            "its owner %s has owners of its own, who sign in its place, and %s"
                .formatted(seat.name().toText(), lack.get()));
      }
    }
    return Optional.empty();
  }
}
