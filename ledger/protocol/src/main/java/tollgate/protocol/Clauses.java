package tollgate.protocol;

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
 */
public record Clauses(OptionalLong ceiling, List<List<Owner>> approvers, Optional<Owners> change) {
  public static final Clauses NONE = new Clauses(OptionalLong.empty(), List.of(), Optional.empty());

  private static final int CEILING = 1;
  private static final int APPROVERS = 2;
  private static final int CHANGE = 3;

  public Clauses {
    Require.that(ceiling.orElse(0) >= 0, "a ceiling is not negative");
    approvers = approvers.stream().map(Owner::checked).toList();
    Require.that(
        approvers.isEmpty() || approvers.stream().anyMatch(it -> !it.isEmpty()),
        "a list of approvers names at least one");
  }

  static Clauses decode(Decoder in) {
    OptionalLong ceiling = OptionalLong.empty();
    List<List<Owner>> approvers = List.of();
    Optional<Owners> change = Optional.empty();
    int count = in.natUpTo(CHANGE);
    for (int i = 0, last = 0; i < count; i++) {
      int tag = in.u8();
      Require.that(tag > last && tag <= CHANGE, "a clause is unknown, or out of order");
      last = tag;
      switch (tag) {
        case CEILING -> ceiling = OptionalLong.of(in.nat());
        case APPROVERS -> approvers = in.list(Intent.SIGNERS_MAX, Owner::decodeAll);
        default -> change = Optional.of(Owners.decode(in));
      }
    }
    Clauses clauses = new Clauses(ceiling, approvers, change);
    Require.that(count > 0 && count == clauses.count(), "a clause is empty");
    return clauses;
  }

  int count() {
    return (ceiling.isPresent() ? 1 : 0)
        + (approvers.isEmpty() ? 0 : 1)
        + (change.isPresent() ? 1 : 0);
  }

  Encoder encode(Encoder out) {
    out.nat(count());
    ceiling.ifPresent(tokens -> out.u8(CEILING).nat(tokens));
    if (!approvers.isEmpty()) {
      out.u8(APPROVERS).list(approvers, Owner::encodeAll);
    }
    change.ifPresent(next -> next.encode(out.u8(CHANGE)));
    return out;
  }

  /** The keys whose signatures an intent with these signers needs, each once. */
  List<PublicKey> keysFor(List<PublicKey> signers) {
    if (approvers.isEmpty() && change.isEmpty()) {
      return signers;
    }
    Set<PublicKey> keys = new LinkedHashSet<>();
    for (int i = 0; i < signers.size(); i++) {
      approversOf(i, signers).forEach(owner -> keys.add(owner.key()));
    }
    change.ifPresent(next -> keys.addAll(next.newcomers()));
    return List.copyOf(keys);
  }

  List<Owner> approversOf(int signer, List<PublicKey> signers) {
    return approvers.isEmpty() || approvers.get(signer).isEmpty()
        ? List.of(new Owner(signers.get(signer), 0))
        : approvers.get(signer);
  }
}
