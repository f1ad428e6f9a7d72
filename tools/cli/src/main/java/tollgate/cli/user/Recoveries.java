package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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
import tollgate.protocol.Guardians;
import tollgate.protocol.Owners;
import tollgate.protocol.Recovery;
import tollgate.protocol.Role;
import tollgate.schema.CertifiedOwners;

/** Names an account's guardians, and starts, finishes and cancels its recovery. */
final class Recoveries {
  private Recoveries() {}

  @Command(
      name = "guardians",
      description = "Names those who may give an account new owners, if its keys are lost.")
  static final class Appoint extends OwnersChange {
    @Option(
        names = "--guardian",
        paramLabel = "KEY",
        description = "A public key, or a key file or account file. Repeat it for each.")
    List<String> guardians = List.of();

    @Option(
        names = "--threshold",
        paramLabel = "N",
        description = "How many must agree. Default: as many as now, and more than half.")
    int threshold = -1;

    @Option(
        names = "--delay",
        paramLabel = "DURATION",
        description =
            "How long the owners have to cancel a recovery. At least 1h. Default: as now, or 7d.")
    @Nullable String delay;

    @Option(names = "--none", description = "Dismiss them all.")
    boolean dismisses;

    @Override
    Owners next(Owners present, Target target) throws IOException {
      if (dismisses != guardians.isEmpty()) {
        throw Failure.usage("give either --guardian or --none");
      }
      if (!signing.recipients.acceptsHex && guardians.stream().anyMatch(TextForm::isHex)) {
        throw Failure.usage(
            "a guardian does not sign this, so a slip in hexadecimal would go unseen. Give its tgpub1…, or add --accept-hex");
      }
      int needed = present.guardians().map(Guardians::threshold).orElse(1);
      if (threshold < 0 && !dismisses && needed > guardians.size()) {
        throw Failure.usage(
            "%d guardians must agree now, and fewer are named. Say how many must then, with --threshold"
                .formatted(needed));
      }
      return present.guardedBy(
          threshold < 0 ? Math.max(needed, guardians.size() / 2 + 1) : threshold,
          References.publicKeys(guardians),
          delay == null
              ? present.guardians().map(Guardians::delayMs).orElse(Duration.ofDays(7).toMillis())
              : Validity.lengthMs("--delay", delay));
    }
  }

  @Command(
      name = "recover",
      description =
          "As guardians, proposes new owners. They can take over once the delay has passed.")
  static final class Propose implements Action {
    @Parameters(paramLabel = "ADDRESS", description = "That of the account's main purse.")
    String account = "";

    @Option(
        names = "--guardian",
        required = true,
        paramLabel = "KEY",
        description =
            "A guardian's key file or account file that is here. The first pays. Others sign a file from --out.")
    List<String> guardians = List.of();

    @Mixin NextOwners owners;

    @Mixin Signing signing;

    @Override
    public int run(Console console) throws IOException {
      AccountFile.requireFree(owners.save);
      try (Target target = signing.sending.open()) {
        Owners present =
            find(References.address(account), target)
                .owners()
                .filter(it -> it.guardians().isPresent())
                .orElseThrow(
                    () ->
                        Failure.of(
                            "not-authorized",
                            "that account has no guardians, so it cannot be recovered"));
        Ownership ownership = new Ownership(target);
        Signatory next =
            ownership.succeeding(
                present.recoveredBy(owners.thresholdAfterRecovery(present), owners.keys()),
                owners.atHand());
        Signatory proposers =
            Signatory.of(Signatory.asSeenByGuardians(present), References.signatories(guardians))
                .as(Role.GUARDIANS);
        int exitCode =
            signing.change(
                signing.gatherFor(proposers, guardians.getFirst()),
                next,
                AccountFile.of(owners.save, next.owners(), owners.atHand()),
                console);
        if (exitCode == OK && !signing.sending.isDryRun) {
          console.progress(
              "When the proposal has stood for %s, run: tollgate account finish --from %s"
                  .formatted(
                      Validity.text(present.guardians().orElseThrow().delayMs()), owners.save));
        }
        return exitCode;
      }
    }
  }

  @Command(
      name = "finish",
      description = "As the owners whom guardians have proposed, takes an account over.")
  static final class Finish implements Action {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "FILE",
        description = "The account file that account recover wrote.")
    String from = "";

    @Mixin Signing signing;

    @Override
    public int run(Console console) throws IOException {
      try (Target target = signing.sending.open()) {
        Signatory next = References.signatory(from);
        Recovery recovery =
            find(next.owners().address(), target)
                .proof()
                .recovery()
                .filter(it -> it.next().equals(next.owners()))
                .orElseThrow(
                    () ->
                        Failure.of("not-authorized", "no recovery for those owners is under way"));
        if (signing.out == null && System.currentTimeMillis() < recovery.fromMs()) {
          throw Failure.of(
              "not-authorized",
              "the recovery can be finished from " + Instant.ofEpochMilli(recovery.fromMs()));
        }
        Signatory whole = new Ownership(target).followed(next);
        return signing.change(signing.gatherFor(whole.as(Role.SUCCESSORS), null), whole, console);
      }
    }
  }

  @Command(name = "cancel", description = "As an account's owners, stops a recovery.")
  static final class Cancel extends OwnersChange {
    @Override
    Owners next(Owners present, Target target) {
      if (present.guardians().isEmpty()) {
        throw Failure.usage("that account has no guardians, and so no recovery");
      }
      return present.renewed();
    }
  }

  private static CertifiedOwners find(Hash address, Target target) throws IOException {
    return Session.await(target.session().client().owners(address, target.minHeight));
  }

  static List<String> rows(CertifiedOwners found) {
    List<String> rows = new ArrayList<>();
    found.owners().flatMap(Owners::guardians).ifPresent(it -> rows.addAll(rows(it)));
    found
        .proof()
        .recovery()
        .ifPresent(
            it -> {
              rows.add(
                  row(
                      "RECOVERY",
                      "is under way, and can be finished from "
                          + Instant.ofEpochMilli(it.fromMs())));
              rows.add(row("", "To stop it, its owners run: tollgate account cancel"));
              rows.addAll(Roles.ofOwners("then signed", it.next()));
            });
    return rows;
  }

  static List<String> rows(Guardians guardians) {
    List<String> rows = new ArrayList<>();
    rows.add(
        row(
            "guardians",
            "any %d of these can name new owners, with a notice of %s, since change %d"
                .formatted(
                    guardians.threshold(),
                    Validity.text(guardians.delayMs()),
                    guardians.serial())));
    guardians.keys().stream().map(PublicKey::toText).forEach(it -> rows.add(row("", it)));
    return rows;
  }
}
