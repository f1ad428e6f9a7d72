package tollgate.protocol;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.crypto.PublicKey;

/**
 * What version 2 adds to an intent. Each clause that is present has a tag, and the tags ascend.
 *
 * @param ceiling the most that the paying purse puts up: fuel, draws and deposit together. What any
 *     other purse puts up follows from the program and its arguments
 * @param approvers for each signer, the owners who sign for it, or none if it signs for itself.
 *     Empty if all do. They are inside the id, or a stranger's copy could shadow the real one
 * @param change the first signer's next owners
 * @param seats who signs for those approvers and new owners whose own keys have been replaced. Each
 *     counts only for those that are named before it, so none can rest on itself
 * @param role as what the first signer's approvers sign
 */
public record Clauses(
    OptionalLong ceiling,
    List<List<Owner>> approvers,
    Optional<Owners> change,
    List<Seat> seats,
    Role role) {
  public static final Clauses NONE =
      new Clauses(OptionalLong.empty(), List.of(), Optional.empty(), List.of(), Role.OWNERS);

  private static final int CEILING = 1;
  private static final int APPROVERS = 2;
  private static final int CHANGE = 3;
  private static final int SEATS = 4;
  private static final int ROLE = 5;

  public Clauses {
    Require.that(ceiling.orElse(0) >= 0, "a ceiling is not negative");
    approvers = approvers.stream().map(Owner::checked).toList();
    Require.that(
        approvers.isEmpty() || approvers.stream().anyMatch(it -> !it.isEmpty()),
        "a list of approvers names at least one");
    Require.that(
        role != Role.LIMITED
            || (change.isEmpty() && !approvers.isEmpty() && approvers.getFirst().size() == 1),
        "a limited key signs alone for the first signer, and changes no keys");
    Require.that(
        role == Role.OWNERS || role == Role.LIMITED || change.isPresent(),
        "a recovery only changes keys");
    seats = List.copyOf(seats);
    Require.count(seats, 0, Seat.COUNT_MAX, "replaced owners");
    Require.that(
        seats.isEmpty() || !approvers.isEmpty() || change.isPresent(), "a seat is an owner's");
    for (Seat seat : seats) {
      Require.that(
          change.isEmpty()
              || seat.approvers().stream().noneMatch(it -> it.key().equals(change.get().name())),
          "an account cannot be owned through itself, or no one could sign for it");
    }
  }

  static Clauses decode(Decoder in) {
    OptionalLong ceiling = OptionalLong.empty();
    List<List<Owner>> approvers = List.of();
    Optional<Owners> change = Optional.empty();
    List<Seat> seats = List.of();
    Role role = Role.OWNERS;
    int count = in.natUpTo(ROLE);
    for (int i = 0, last = 0; i < count; i++) {
      int tag = in.u8();
      Require.that(tag > last && tag <= ROLE, "a clause is unknown, or out of order");
      last = tag;
      switch (tag) {
        case CEILING -> ceiling = OptionalLong.of(in.nat());
        case APPROVERS -> approvers = in.list(Intent.SIGNERS_MAX, Owner::decodeAll);
        case CHANGE -> change = Optional.of(Owners.decode(in));
        case SEATS -> seats = in.list(Seat.COUNT_MAX, Seat::decode);
        default -> role = in.tag(Role.values());
      }
    }
    Clauses clauses = new Clauses(ceiling, approvers, change, seats, role);
    Require.that(count > 0 && count == clauses.count(), "a clause is empty");
    return clauses;
  }

  int count() {
    return (ceiling.isPresent() ? 1 : 0)
        + (approvers.isEmpty() ? 0 : 1)
        + (change.isPresent() ? 1 : 0)
        + (seats.isEmpty() ? 0 : 1)
        + (role == Role.OWNERS ? 0 : 1);
  }

  Encoder encode(Encoder out) {
    out.nat(count());
    ceiling.ifPresent(tokens -> out.u8(CEILING).nat(tokens));
    if (!approvers.isEmpty()) {
      out.u8(APPROVERS).list(approvers, Owner::encodeAll);
    }
    change.ifPresent(next -> next.encode(out.u8(CHANGE)));
    if (!seats.isEmpty()) {
      out.u8(SEATS).list(seats, Seat::encode);
    }
    return role == Role.OWNERS ? out : out.u8(ROLE).u8(role.ordinal());
  }

  /** The keys whose signatures an intent with these signers needs, each once. */
  List<PublicKey> keysFor(List<PublicKey> signers) {
    if (approvers.isEmpty() && change.isEmpty()) {
      return signers;
    }
    Set<PublicKey> keys = new LinkedHashSet<>();
    for (int i = 0; i < signers.size(); i++) {
      keys.addAll(keysBehind(signers.get(i), approversOf(i, signers)));
    }
    change.ifPresent(next -> keys.addAll(keysBehind(next.name(), next.newcomers())));
    return List.copyOf(keys);
  }

  /** The keys that sign when these approve for an account. */
  List<PublicKey> keysBehind(PublicKey name, List<Owner> approving) {
    List<PublicKey> keys = new ArrayList<>();
    if (approving.stream().anyMatch(it -> it.key().equals(name))) {
      keys.add(name);
    }
    for (Seat seat : seatsBehind(name, approving)) {
      if (seat.approvers().stream().anyMatch(it -> it.key().equals(seat.name()))) {
        keys.add(seat.name());
      }
    }
    return keys;
  }

  /** Every other account that such an approval rests on. One with no seat signs for itself. */
  List<Seat> seatsBehind(PublicKey name, List<Owner> approving) {
    List<Seat> reached = new ArrayList<>();
    Set<PublicKey> open = new LinkedHashSet<>(othersAmong(approving, name));
    for (Seat seat : seats) {
      if (open.remove(seat.name())) {
        reached.add(seat);
        open.addAll(othersAmong(seat.approvers(), seat.name()));
      }
    }
    open.forEach(key -> reached.add(Seat.ownedBy(key)));
    return reached;
  }

  private static List<PublicKey> othersAmong(List<Owner> owners, PublicKey name) {
    return owners.stream().map(Owner::key).filter(it -> !it.equals(name)).toList();
  }

  List<Owner> approversOf(int signer, List<PublicKey> signers) {
    return approvers.isEmpty() || approvers.get(signer).isEmpty()
        ? List.of(new Owner(signers.get(signer), 0))
        : approvers.get(signer);
  }
}
