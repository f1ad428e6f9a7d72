package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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
import tollgate.schema.CertifiedOwners;

@Command(
    name = "account",
    description = "Replaces, limits, recovers and shows the keys that sign for an address.",
    subcommands = {
      AccountCommand.Replace.class,
      LimitedKeys.Allow.class,
      LimitedKeys.Revoke.class,
      Recoveries.Appoint.class,
      Recoveries.Propose.class,
      Recoveries.Finish.class,
      Recoveries.Cancel.class,
      AccountCommand.Show.class
    })
final class AccountCommand {
  @Command(
      name = "owners",
      description = "Replaces an account's owners. It keeps its address, purses and services.")
  static final class Replace implements Action {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "WHO",
        description = "The account: its account file, or its first key's file or dev:N.")
    String from = "";

    @Mixin NextOwners owners;

    @Option(
        names = "--keep-limited",
        description = "Keep its limited keys. Otherwise all are revoked.")
    boolean keepsLimited;

    @Mixin Signing signing;

    @Override
    public int run(Console console) throws IOException {
      AccountFile.requireFree(owners.save);
      List<PublicKey> next = owners.keys();

      try (Target target = signing.sending.open()) {
        Signing.Party party = signing.gatherAsOwners(from);
        Signatory account = party.keys().getFirst();
        // Offline, the file's word is safe: a change of another version cannot run.
        boolean isOnline = signing.out == null || keepsLimited || target.isInReach();
        Ownership ownership = new Ownership(target);
        Owners present =
            isOnline
                ? ownership
                    .of(account.name())
                    .filter(it -> it.version() >= account.owners().version())
                    .orElse(account.owners())
                : account.owners();
        Owners after = present.replacedBy(owners.threshold, next);
        if (keepsLimited) {
          after = after.keepingLimitedOf(present);
        } else if (!present.limited().isEmpty()) {
          console.progress("This also revokes its limited keys. To keep them, add --keep-limited");
        }
        Signatory successor =
            isOnline
                ? ownership.succeeding(after, owners.atHand())
                : Signatory.of(after, References.signatories(owners.atHand()));
        int exitCode = signing.change(party, successor, console);
        if (exitCode == OK && !signing.sending.isDryRun) {
          AccountFile.create(owners.save, after, owners.atHand());
          console.progress(
              "Wrote " + owners.save + ". Once the change has run, use it in place of " + from);
        }
        return exitCode;
      }
    }
  }

  @Command(name = "show", description = "Shows who signs for an account now, with a proof.")
  static final class Show implements Action {
    @Parameters(
        paramLabel = "ADDRESS",
        description = "That of its main purse, or its account file or first key.")
    String account;

    @Option(
        names = "--save",
        paramLabel = "FILE",
        description = "Write an account file for its present owners.")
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
        Hash address = References.address(account);
        CertifiedOwners found = Session.await(target.session().client().owners(address, 0));
        Ownership ownership = new Ownership(target);
        Optional<Signatory> whole =
            found.owners().isEmpty()
                ? Optional.empty()
                : Optional.of(ownership.followed(new Signatory(found.owners().get(), List.of())));
        List<String> lines = new ArrayList<>(List.of(TextForm.ADDRESS.format(address)));
        lines.addAll(
            whole
                .map(it -> rows("signed for", it))
                .orElse(
                    List.of(
                        row(
                            "signed for",
                            "by the keys that its address comes from. No owners were replaced at this address"))));
        lines.addAll(LimitedKeys.rows(found));
        lines.addAll(Recoveries.rows(found));
        lines.add(row("certified", "at height " + found.height() + ", and verified here"));
        if (save != null) {
          Owners owners =
              found
                  .owners()
                  .orElseThrow(
                      () ->
                          Failure.usage("its key file still serves, so it needs no account file"));
          PublicKey only = keys.size() == 1 ? References.publicKey(keys.getFirst()) : null;
          if (only != null && owners.find(only).isEmpty() && owners.findLimited(only).isPresent()) {
            AccountFile.createLimited(save, owners, keys.getFirst());
          } else {
            saveOwners(save, owners, ownership);
          }
        }
        console.result(found.toJson(), String.join("\n", lines));
      }
      return OK;
    }

    private void saveOwners(Path file, Owners owners, Ownership ownership) throws IOException {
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
      AccountFile.create(file, owners, keys);
    }
  }

  private static List<String> rows(String title, Signatory account) {
    List<String> rows = new ArrayList<>(rows(title, account.owners()));
    for (Signatory owner : account.accounts()) {
      rows.add(row("replaced", owner.name().toText()));
      rows.addAll(rows("in its place", owner));
    }
    return rows;
  }

  static List<String> rows(String title, Owners owners) {
    return Stream.concat(
            Stream.of(
                row(
                    title,
                    "by any %d of these keys, and %s"
                        .formatted(
                            owners.threshold(),
                            owners.limited().isEmpty() ? "no other" : "its limited keys"))),
            owners.keys().stream().map(it -> row("", it.key().toText())))
        .toList();
  }
}
