package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.Signatory;
import tollgate.crypto.PublicKey;
import tollgate.crypto.UserKey;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;

@Command(
    name = "sign",
    description =
        "Shows what a deployment file would take from which purse, and signs it. A network, if given, says who can upgrade its services or freeze its assets.")
final class SignCommand implements Action {
  @Parameters(paramLabel = "FILE", description = "Written by deploy or transfer with --out.")
  Path file;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = References.KEY_HELP + " Leave it out to look first.")
  List<String> keys = List.of();

  @Option(
      names = "--sponsor",
      paramLabel = "KEY",
      description = "Sign with this key only if that gives nothing but the fuel and the deposit.")
  List<String> sponsors = List.of();

  @Mixin SponsorLimit sponsorLimit;
  @Mixin Flaws flaws;
  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException, InterruptedException {
    Deployment deployment = DeploymentFile.read(file);
    DeploymentFile.requireRunnable(deployment);
    boolean onlyLooks = keys.isEmpty() && sponsors.isEmpty();
    try (var _ = target) {
      Call call = DeploymentFile.callOf(deployment);
      boolean mustAsk = target.path != null;
      List<String> rows = new ArrayList<>(Powers.rows(call, target, mustAsk));
      Audit audit = flaws.audit(call, target, mustAsk);
      rows.addAll(audit.rows().stream().filter(it -> !rows.contains(it)).toList());
      Optional<Long> deposit = DepositQuote.ofReceived(deployment, call, target);
      DeploymentFile.show(
          console,
          file,
          onlyLooks ? deployment : signed(deployment, audit, deposit),
          deposit,
          rows);
    }
    return OK;
  }

  /** Of an account's keys, those that the deployment lists. If it lists none, signing says so. */
  private static List<UserKey> keysIn(List<String> references, Deployment deployment)
      throws IOException {
    List<UserKey> found = new ArrayList<>();
    for (String reference : references) {
      List<UserKey> all = References.signatory(reference).allKeys();
      if (all.isEmpty()) {
        Failure failure = Failure.usage("none of the keys of " + reference + " is here");
        AccountFile.lapsesIn(reference).forEach(it -> failure.explained(it.text()));
        throw failure;
      }
      List<UserKey> listed =
          all.stream().filter(it -> deployment.intent().keys().contains(it.publicKey())).toList();
      found.addAll(listed.isEmpty() ? all : listed);
    }
    return found;
  }

  /** The keys and accounts, among those that were named, through which a key was given. */
  private List<PublicKey> meantBy(UserKey key) throws IOException {
    return References.signatories(Stream.concat(keys.stream(), sponsors.stream()).toList()).stream()
        .filter(
            it -> it.allKeys().stream().anyMatch(own -> own.publicKey().equals(key.publicKey())))
        .map(Signatory::name)
        .toList();
  }

  private Deployment signed(Deployment checked, Audit audit, Optional<Long> deposit)
      throws IOException, InterruptedException {
    Instant until = Instant.ofEpochMilli(checked.window().untilMs());
    if (Instant.now().isAfter(until)) {
      // Not expired, which would say that it never ran.
      throw Failure.of(
              "window-closed",
              "its window closed at %s, so it was not signed now. It may have run, if all had signed a copy"
                  .formatted(until))
          .explained(
              "If they had, make another only once submit of that copy says `refused` or `expired`. For more time to sign, add --valid-for.");
    }
    if (audit.refusal().isPresent()) {
      throw Flaws.failureOf(audit.refusal().get()).explained(Flaws.ADVICE);
    }
    try (Turn turn = Turn.at(file)) {
      Deployment deployment = DeploymentFile.read(turn.file()).allowingFaults();
      if (!deployment.id().equals(checked.id())) {
        throw Failure.of("altered", file + " has just been replaced, so it was not signed");
      }
      for (UserKey key : keysIn(keys, deployment)) {
        deployment = sponsorLimit.coSign(deployment, key, meantBy(key));
      }
      for (UserKey key : keysIn(sponsors, deployment)) {
        deployment = SponsorLimit.sponsor(deployment, key, meantBy(key));
      }
      if (deposit.isEmpty()) {
        sponsorLimit.checkUnknownDeposit(checked, deployment);
      }
      DeploymentFile.replace(turn.file(), deployment);
      return deployment;
    }
  }
}
