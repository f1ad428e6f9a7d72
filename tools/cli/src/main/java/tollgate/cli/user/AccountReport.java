package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.Signatory;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Recovery;
import tollgate.schema.CertifiedOwners;
import tollgate.schema.Json;
import tollgate.schema.TextFile;

@Command(name = "show", description = "Shows who signs for an account now, with a proof.")
final class AccountReport implements Action {
  private static final String NO_RECORD =
      "No owners were replaced at this address. If it is a key's main purse, that key signs. Any other purse follows its owners' accounts: give its purse file";

  @Parameters(
      paramLabel = "ADDRESS",
      description = "That of its main purse, or its account file or first key, or a purse file.")
  String account;

  @Option(
      names = "--save",
      paramLabel = "FILE",
      description = "Write an account file for its present owners, or for those who are proposed.")
  @Nullable Path save;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description =
          "With --save: an owner's key file or account file that is here, or one limited key's.")
  List<String> keys = List.of();

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    try (var _ = target) {
      Optional<Purse> purse =
          References.isPasted(account) ? Optional.empty() : Optional.of(References.purse(account));
      if (purse.isPresent()
          && !purse.get().equals(Purse.of(purse.get().policy().keys().getFirst()))) {
        show(purse.get(), console);
        return OK;
      }
      CertifiedOwners found = find(References.address(account));
      List<String> lines = lines(found, purse.map(it -> it.policy().keys().getFirst()));
      if (save != null) {
        TextFile.create(save, fileOf(save, found).text());
      }
      console.result(found.toJson(), String.join("\n", lines));
    }
    return OK;
  }

  /** Only a main purse has a record. Any other is spent by the accounts that its keys name. */
  private void show(Purse purse, Console console) throws IOException {
    if (save != null) {
      throw Failure.usage("--save needs an account, and " + account + " is a purse");
    }
    List<String> lines = new ArrayList<>(List.of(TextForm.ADDRESS.format(purse.address())));
    lines.add(row("spent by", PurseFile.describe(purse) + ". The account of each follows"));
    List<Object> accounts = new ArrayList<>();
    for (PublicKey name : purse.policy().keys()) {
      CertifiedOwners found = find(Purse.of(name).address());
      lines.addAll(lines(found, Optional.of(name)));
      accounts.add(found.toJson());
    }
    console.result(
        Json.object(
            "address",
            purse.address(),
            "threshold",
            purse.policy().threshold(),
            "accounts",
            accounts),
        String.join("\n", lines));
  }

  private CertifiedOwners find(Hash address) throws IOException {
    return Session.await(target.session().client().owners(address, 0));
  }

  private List<String> lines(CertifiedOwners found, Optional<PublicKey> name) throws IOException {
    List<String> lines = new ArrayList<>(List.of(TextForm.ADDRESS.format(found.proof().address())));
    lines.addAll(rows(found, name));
    if (found.owners().isPresent()) {
      Signatory bare = new Signatory(found.owners().get(), List.of());
      lines.addAll(rowsBehind(new Ownership(target, found).followed(bare)));
    }
    lines.add(row("certified", "at height " + found.height() + ", and verified here"));
    return lines;
  }

  /** All that one proof shows. {@code name} is the key that the address comes from, if known. */
  static List<String> rows(CertifiedOwners found, Optional<PublicKey> name) {
    List<String> rows =
        new ArrayList<>(
            found
                .owners()
                .or(() -> name.map(Owners::first))
                .map(it -> Roles.ofOwners("signed for", it))
                .orElse(List.of(row("no record", NO_RECORD))));
    rows.addAll(LimitedKeys.rows(found));
    rows.addAll(Recoveries.rows(found));
    return rows;
  }

  /** An owner's guardians can take that owner's place, so they are shown too. */
  private static List<String> rowsBehind(Signatory account) {
    List<String> rows = new ArrayList<>();
    for (Signatory owner : account.accounts()) {
      Owners its = owner.owners();
      rows.add(row("replaced", owner.name().toText()));
      rows.addAll(
          Roles.ofOwners(
              "in its place", new Owners(its.name(), its.version(), its.threshold(), its.keys())));
      its.guardians().ifPresent(it -> rows.addAll(Recoveries.rows(it)));
      rows.addAll(rowsBehind(owner));
    }
    return rows;
  }

  private AccountFile.Unwritten fileOf(Path file, CertifiedOwners found) throws IOException {
    Owners present =
        found
            .owners()
            .orElseThrow(
                () -> Failure.usage("its key file still serves, so it needs no account file"));
    List<PublicKey> names = References.publicKeys(keys);
    if (lists(present, names)) {
      return ofOwners(file, present, found);
    }
    if (names.size() == 1 && present.findLimited(names.getFirst()).isPresent()) {
      return AccountFile.ofLimited(file, present, keys.getFirst());
    }
    Optional<Owners> proposed = found.proof().recovery().map(Recovery::next);
    return ofOwners(file, proposed.filter(it -> lists(it, names)).orElse(present), found);
  }

  private static boolean lists(Owners owners, List<PublicKey> names) {
    return names.stream().allMatch(it -> owners.find(it).isPresent());
  }

  private AccountFile.Unwritten ofOwners(Path file, Owners owners, CertifiedOwners found)
      throws IOException {
    Ownership ownership = new Ownership(target, found);
    for (String key : keys) {
      Signatory owner = References.signatory(key);
      if (owners.find(owner.name()).isEmpty()) {
        throw Failure.usage(key + " is no owner of that account");
      }
      if (owner.owners().version() == 0
          && !owner.name().equals(owners.name())
          && ownership
              .of(owner.name())
              .filter(it -> it.threshold() > 1 || !it.keys().contains(new Owner(owner.name(), 0)))
              .isPresent()) {
        throw Failure.usage(key + " has been replaced. Give the account file of its owners");
      }
    }
    return AccountFile.of(file, owners, keys);
  }
}
