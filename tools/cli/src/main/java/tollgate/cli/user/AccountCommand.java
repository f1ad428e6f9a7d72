package tollgate.cli.user;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.Signatory;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Owners;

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
      AccountReport.class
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

    @Option(
        names = "--keep-guardians",
        description = "Keep its guardians. If it has any, this or --dismiss-guardians is needed.")
    boolean keepsGuardians;

    @Option(names = "--dismiss-guardians", description = "Dismiss its guardians.")
    boolean dismissesGuardians;

    @Mixin Signing signing;

    @Override
    public int run(Console console) throws IOException {
      AccountFile.requireFree(owners.save);
      List<PublicKey> next = owners.keys();

      try (Target target = signing.sending.open()) {
        Party party = signing.gatherAsOwners(from);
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
        Owners after =
            withChosenGuardians(present.replacedBy(owners.thresholdAfter(present), next));
        if (keepsLimited) {
          after = after.keepingLimitedOf(present);
        } else if (!present.limited().isEmpty()) {
          console.progress("This also revokes its limited keys. To keep them, add --keep-limited");
        }
        Signatory successor =
            isOnline
                ? ownership.succeeding(after, owners.atHand())
                : Signatory.of(after, References.signatories(owners.atHand()));
        return signing.change(
            party, successor, AccountFile.of(owners.save, after, owners.atHand()), console);
      }
    }

    /** A leaked key may have named them, and lost keys may need them, so neither is a default. */
    private Owners withChosenGuardians(Owners next) {
      if (keepsGuardians && dismissesGuardians) {
        throw Failure.usage("give either --keep-guardians or --dismiss-guardians");
      }
      if (next.guardians().isPresent() && !keepsGuardians && !dismissesGuardians) {
        throw Failure.usage(
                "the account has guardians, who could take it from its new owners. Add --keep-guardians or --dismiss-guardians")
            .explained(String.join("\n", Recoveries.rows(next.guardians().get())));
      }
      return dismissesGuardians ? next.withoutGuardians() : next;
    }
  }
}
