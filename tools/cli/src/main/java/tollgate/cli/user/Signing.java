package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.Draft;
import tollgate.client.Signatory;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.crypto.UserKey;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.schema.TextFile;

/** Who signs a new deployment, who pays for it, when it is valid, and where it then goes. */
final class Signing {
  @Mixin Sending sending;

  @Mixin Recipients recipients;

  @Mixin SponsorLimit sponsorLimit;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = {
        References.KEY_HELP
            + " The first is the caller, unless --from names one. A key that names a purse signs too.",
        "Default, on a development network: dev:0."
      })
  List<String> keys = List.of();

  @Option(
      names = "--signer",
      paramLabel = "PUBLIC_KEY",
      description = "Someone who will sign later. A joint purse's owners need no listing.")
  List<String> coSigners = List.of();

  @Option(
      names = "--approver",
      paramLabel = "PUBLIC_KEY",
      description = "Which of an account's owners will sign later, if too few keys are here.")
  List<String> approvers = List.of();

  @Option(
      names = "--payer",
      paramLabel = "PURSE",
      description = "Pays the fuel. Default: the caller's main purse.")
  @Nullable String payer;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Send nothing, but write a file for: tollgate sign, and tollgate submit.")
  @Nullable Path out;

  @Option(
      names = "--valid-from",
      paramLabel = "TIME",
      description = "With --out: when it becomes valid, such as 2027-03-01T09:00Z.")
  @Nullable String validFrom;

  @Option(
      names = "--valid-for",
      paramLabel = "DURATION",
      description = {
        "With --out: how long it stays valid, such as 90m, 12h or 3d. At most 30d.",
        "Default: 7d from now if a signer is awaited, and otherwise 10m."
      })
  @Nullable String validFor;

  private final Map<String, Signatory> signatories = new HashMap<>();
  private final List<AccountFile.Lapse> lapses = new ArrayList<>();

  /** The purse {@code wallet}, if one is named, calls. It also pays, unless another does. */
  Party gatherWithWallet(@Nullable String wallet) throws IOException {
    if (wallet == null) {
      return gather(Map.of());
    }
    if (payer == null) {
      payer = wallet;
    }
    if (!References.isPasted(wallet) && References.isMainPurse(wallet)) {
      keys = Stream.concat(Stream.of(wallet), keys.stream()).toList();
    }
    return gather(Map.of("wallet", wallet));
  }

  /** For a change of an account's keys. */
  Party gatherAsOwners(String account) throws IOException {
    keys = Stream.concat(Stream.of(account), keys.stream()).toList();
    Party party = gather(Map.of());
    if (party.isLimited()) {
      throw Failure.of(
          "not-authorized", account + " is a limited key's, and only owners change keys");
    }
    return party;
  }

  /** For a change that the keys of some role sign. {@code fuel} pays, unless --payer does. */
  Party gatherFor(Signatory account, @Nullable String fuel) throws IOException {
    payer = payer == null ? fuel : payer;
    // The program is the empty block, so one who both signs and pays gives nothing unseen.
    sponsorLimit.allowsDraws = true;
    Party party =
        new Party(
            new ArrayList<>(List.of(account)),
            new ArrayList<>(),
            new LinkedHashMap<>(),
            Optional.empty());
    party.keys().addAll(References.signatories(keys));
    if (payer != null) {
      add(party, Draft.PAYER, payer);
    }
    return party;
  }

  /** Signs a change of the caller's keys, and sends or saves it. */
  int change(Party signers, Signatory next, Console console) throws IOException {
    Party party = signers.replacingOwners(next);
    return finish(draft(EmptyBlock.PROGRAM, party).build(), party, console);
  }

  /**
   * The same, with the account file that the change calls for. That is on disk before the old keys
   * can be revoked, and is taken back only if the change is known to have done nothing.
   */
  int change(Party signers, Signatory next, AccountFile.Unwritten file, Console console)
      throws IOException {
    Party party = signers.replacingOwners(next);
    Signed signed = sign(draft(EmptyBlock.PROGRAM, party).build(), party, console);
    if (sending.isDryRun) {
      return deliver(signed, console);
    }
    TextFile.create(file.path(), file.text());
    boolean isSaved = false;
    try {
      console.progress("Wrote " + file.path() + ", for use once the change has run");
      int exitCode = deliver(signed, console);
      isSaved = out != null;
      return exitCode;
    } finally {
      if (!isSaved && !sending.mayHaveRun()) {
        Files.deleteIfExists(file.path());
        console.progress("Removed " + file.path() + ", since nothing has changed");
      }
    }
  }

  Party gather(Map<String, String> namedPurses) throws IOException {
    Party party =
        new Party(new ArrayList<>(), new ArrayList<>(), new LinkedHashMap<>(), Optional.empty());
    for (String key : keys) {
      party.keys().add(signatory(key));
    }
    for (String coSigner : coSigners) {
      party.coSigners().add(References.publicKey(coSigner));
    }
    if (payer != null && namedPurses.containsKey(Draft.PAYER)) {
      throw Failure.usage("the payer is given twice, by --payer and by --purse");
    }
    if (payer != null) {
      add(party, Draft.PAYER, payer);
    }
    for (Map.Entry<String, String> purse : namedPurses.entrySet()) {
      add(party, purse.getKey(), purse.getValue());
    }
    party.seatOwners();
    if (keys.isEmpty() && party.isPayerFirstOfSeveral()) {
      throw Failure.usage(
          "say who calls, with --key: otherwise the deployment would speak for whoever pays its fuel");
    }
    if (party.keys().isEmpty() && party.coSigners().isEmpty()) {
      party.keys().add(Signatory.of(developmentKey()));
    }
    if (out == null) {
      // The client takes a while to start, and can do that while the program is proved.
      sending.target.session();
    }
    return party;
  }

  /** It is unsigned until {@link #finish}. A command checks it, with what the network knows. */
  Draft draft(VerifiedProgram program, Party party) throws IOException {
    return draft(new Draft(sending.target.network().domain(), program), party);
  }

  Draft draft(Draft draft, Party party) throws IOException {
    draft.window(window(party)).allowingFaults().withoutCeiling();
    party.keys().forEach(key -> draft.coSigner(key.name()));
    party.coSigners().forEach(draft::coSigner);
    party.purses().forEach(draft::purse);
    return draft;
  }

  /** Lists who signs for each account. The network tells the owners of those who sign later. */
  private Deployment withOwners(Deployment drafted, Party party) throws IOException {
    Map<PublicKey, Signatory> accounts = new LinkedHashMap<>();
    party.keys().forEach(it -> accounts.putIfAbsent(it.name(), it));
    Intent intent = drafted.intent();
    Ownership ownership = new Ownership(sending.target);
    for (PublicKey name : intent.signers()) {
      Signatory atHand = accounts.get(name);
      if (out == null
          || (atHand != null && atHand.owners().version() == 0)
          || !sending.target.isInReach()) {
        continue;
      }
      Optional<Signatory> account =
          atHand != null
              ? Optional.of(atHand)
              : ownership.of(name).map(it -> new Signatory(it, List.of()));
      if (account.isPresent()) {
        accounts.put(name, ownership.followed(account.get()));
      }
    }
    List<PublicKey> willing = new ArrayList<>();
    for (String approver : approvers) {
      PublicKey key = References.publicKey(approver);
      if (Stream.concat(accounts.values().stream(), party.successor().stream())
          .noneMatch(it -> it.lists(key))) {
        throw Failure.usage(approver + " is no owner of an account that signs this");
      }
      willing.add(key);
    }
    if (party.successor().isPresent()) {
      intent = party.successor().get().succeeding(intent, willing);
    }
    for (Signatory account : accounts.values()) {
      intent = account.approving(intent, willing);
    }
    return Deployment.unsigned(intent).withProgram(drafted.programBytes().orElseThrow());
  }

  int finish(Deployment drafted, Party party, Console console) throws IOException {
    return deliver(sign(drafted, party, console), console);
  }

  private record Signed(Deployment deployment, Description description) {}

  /** No key is asked before the checks have passed. A file is shown once it has been written. */
  private Signed sign(Deployment drafted, Party party, Console console) throws IOException {
    Deployment unsigned = withOwners(drafted, party);
    Deployment deployment =
        out != null && party.awaitsSigners()
            ? DepositQuote.asCeiling(unsigned, sending.target)
            : unsigned;
    lapses.stream()
        .filter(it -> !it.isMissing() || party.awaitsSigners())
        .forEach(it -> console.progress("warning: " + it.text()));
    for (Purse purse : deployment.intent().purses()) {
      int missing = purse.policy().signersMissing(deployment.intent().signers());
      if (missing > 0) {
        throw Failure.of(
                "too-few-signers",
                "purse "
                    + TextForm.ADDRESS.format(purse.address())
                    + " needs "
                    + missing
                    + " more of its owners")
            .explained("Name them with --key, or with --signer if they will sign later.");
      }
    }
    recipients.check(sending.target);
    Call call = DeploymentFile.callOf(deployment);
    Description description =
        new Description(
            call,
            DepositQuote.of(deployment, call, sending.target),
            out == null
                ? Powers.assetRows(call, sending.target.session())
                : Powers.rows(call, sending.target, false));
    if (out == null) {
      description.announce(console);
    }
    for (UserKey key : party.allKeys()) {
      if (deployment.awaitedSigners().contains(key.publicKey())) {
        deployment = sponsorLimit.sign(deployment, key, party.isCallers(key));
      }
    }
    return new Signed(deployment, description);
  }

  private int deliver(Signed signed, Console console) throws IOException {
    Deployment deployment = signed.deployment();
    Description shown = signed.description();
    if (out == null) {
      return sending.isDryRun
          ? sending.dryRun(deployment, Optional.of(shown.call()), console)
          : sending.sendNew(deployment, shown.call(), console);
    }
    DeploymentFile.create(out, deployment);
    DeploymentFile.show(console, out, deployment, shown.deposit(), shown.powers());
    return Action.OK;
  }

  private void add(Party party, String name, String purse) throws IOException {
    party.purses().put(name, References.purse(purse));
    if (References.isMainPurse(purse)) {
      party.keys().add(signatory(purse));
    }
  }

  private Signatory signatory(String reference) throws IOException {
    if (!signatories.containsKey(reference)) {
      Signatory saved = References.signatory(reference);
      signatories.put(reference, new Ownership(sending.target).present(saved, out == null));
      lapses.addAll(AccountFile.lapsesIn(reference));
    }
    return signatories.get(reference);
  }

  private UserKey developmentKey() throws IOException {
    if (sending.target.network().funding().developmentPurses() == 0) {
      throw Failure.usage("this network has no development keys, so say who signs: --key FILE");
    }
    return DevelopmentPurses.key(0);
  }

  private Window window(Party party) throws IOException {
    if (out == null ? validFrom != null || validFor != null : sending.isDryRun) {
      throw Failure.usage(
          "--valid-from and --valid-for need --out, and --dry-run does not go with it");
    }
    if (out == null) {
      return Window.starting(System.currentTimeMillis(), Draft.LIFETIME_MS);
    }
    long fromMs =
        validFrom == null
            ? System.currentTimeMillis() - Window.CLOCK_SLACK_MS
            : Validity.timeMs(validFrom);
    if (validFor != null) {
      return new Window(fromMs, fromMs + Validity.lengthMs(validFor));
    }
    boolean isLong =
        validFrom == null
            && !party.isLimited()
            && party.awaitsSigners()
            && DepositQuote.areTaken(sending.target);
    return new Window(fromMs, fromMs + (isLong ? Validity.CO_SIGNING_MS : Window.BRIEF_MS_MAX));
  }
}
