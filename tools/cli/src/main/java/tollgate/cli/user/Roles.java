package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Intent;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Role;
import tollgate.protocol.Seat;
import tollgate.schema.Particulars;

/** For whom a deployment acts, and as what each key signs. A signer and a record read the same. */
final class Roles {
  private Roles() {}

  static List<String> rows(Particulars found) {
    Intent intent = found.intent();
    List<String> rows = new ArrayList<>();
    boolean isChoice =
        found.call().isEmpty() && found.program().map(it -> it.program().direct()).isPresent();
    for (Hash caller : found.callers()) {
      rows.add(row(isChoice ? "may call as" : "caller", TextForm.ADDRESS.format(caller)));
    }
    for (int i = 0; i < intent.signers().size(); i++) {
      PublicKey name = intent.signers().get(i);
      Role role = i == 0 ? intent.role() : Role.OWNERS;
      rows.add(
          switch (role) {
            case OWNERS, LIMITED -> row("signer", addressOf(name));
            case GUARDIANS, SUCCESSORS ->
                row("RECOVERY", "of " + addressOf(name) + ", whose owners have not signed");
          });
      if (role != Role.OWNERS || !intent.approversOf(i).equals(Owners.first(name).keys())) {
        intent.approversOf(i).forEach(it -> rows.add(row("", "by " + titleOf(role) + listed(it))));
      }
    }
    for (Seat seat : intent.clauses().seats()) {
      rows.add(row("replaced", seat.name().toText()));
      seat.approvers().forEach(it -> rows.add(row("", "by its owner " + listed(it))));
    }
    intent.change().ifPresent(next -> rows.addAll(ofChange(next, intent.role())));
    return rows;
  }

  /** One signature counts for all that its row names. */
  static List<String> keyRows(Intent intent, Function<PublicKey, String> titleOf) {
    List<String> rows = new ArrayList<>();
    for (PublicKey key : intent.keys()) {
      List<String> uses = new ArrayList<>();
      for (PublicKey signer : intent.signersBehind(key)) {
        Role role = signer.equals(intent.signers().getFirst()) ? intent.role() : Role.OWNERS;
        uses.add(
            switch (role) {
                  case OWNERS, LIMITED -> "for ";
                  case GUARDIANS -> "as a guardian of ";
                  case SUCCESSORS -> "as a proposed owner of ";
                }
                + addressOf(signer));
      }
      String use = uses.isEmpty() ? "as a new owner" : String.join(" and ", uses);
      rows.add(row(titleOf.apply(key), key.toText() + ", " + use));
    }
    return rows;
  }

  /** A change that is proposed, made or under way lists all who will have any right. */
  private static List<String> ofChange(Owners next, Role role) {
    List<String> rows = new ArrayList<>();
    rows.add(
        row(
            role == Role.GUARDIANS ? "proposes" : "replaces",
            "the owners of %s, with all its purses and services, as its change %d"
                .formatted(addressOf(next.name()), next.version())));
    rows.addAll(ofOwners("then signed", next));
    next.limited().forEach(key -> rows.addAll(LimitedKeys.rows(key, _ -> "")));
    next.guardians().ifPresent(it -> rows.addAll(Recoveries.rows(it)));
    return rows;
  }

  static List<String> ofOwners(String title, Owners owners) {
    String others = owners.limited().isEmpty() ? "no other" : "its limited keys";
    List<String> rows = new ArrayList<>();
    rows.add(row(title, "by any %d of these keys, and %s".formatted(owners.threshold(), others)));
    owners.keys().forEach(it -> rows.add(row("", listed(it))));
    return rows;
  }

  static String listed(Owner owner) {
    return owner.key().toText() + (owner.serial() == 0 ? "" : ", since change " + owner.serial());
  }

  private static String titleOf(Role role) {
    return switch (role) {
      case OWNERS -> "its owner ";
      case LIMITED -> "its limited key ";
      case GUARDIANS -> "its guardian ";
      case SUCCESSORS -> "its proposed owner ";
    };
  }

  private static String addressOf(PublicKey name) {
    return TextForm.ADDRESS.format(Purse.of(name).address());
  }
}
