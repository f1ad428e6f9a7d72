package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tollgate.cli.Console;
import tollgate.cli.language.Cautions;
import tollgate.cli.language.ServiceTerms;
import tollgate.client.Payment;
import tollgate.client.ServiceMethod;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.load.workload.Example;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Invalid;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Role;
import tollgate.protocol.Verdict;
import tollgate.prover.Inspection;
import tollgate.prover.flow.Lockups.Lockup;
import tollgate.schema.CertifiedOwners;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.Problem;
import tollgate.schema.Shapes;
import tollgate.schema.TextFile;

/**
 * A deployment on its way round its signers. The file is also a body that the API takes. It holds
 * the bytes and no description of them, so a signer is shown what will really be signed.
 */
final class DeploymentFile {
  private static final String FORMAT = "tollgate-deployment";
  private static final int VERSION = 1;

  private DeploymentFile() {}

  /** Refuses a file with a signature that does not hold, as after an edit. */
  static Deployment read(Path file) throws IOException {
    Deployment deployment =
        JsonValue.read(
            file,
            json ->
                Deployment.read(json.checkFormat(FORMAT, VERSION).get("deployment").base64())
                    .orThrow());
    List<PublicKey> forged = deployment.falseSigners();
    if (!forged.isEmpty()) {
      throw Session.failureOf(Problem.of(new Invalid.BadSignature(forged.getFirst())))
          .explained(forged.getFirst().toText() + " did not sign what " + file + " now holds.");
    }
    return deployment;
  }

  static void create(Path file, Deployment deployment) throws IOException {
    TextFile.create(file, textOf(deployment));
  }

  static void replace(Path file, Deployment deployment) throws IOException {
    TextFile.replaceShared(file, textOf(deployment));
  }

  /** Refuses a deployment that its signers could not make run, were they all to sign. */
  static void requireRunnable(Deployment deployment) {
    callOf(deployment);
    if (Authorized.check(deployment, deployment.intent().domain())
            instanceof Verdict.Rejected<?>(Invalid reason)
        && !(reason instanceof Invalid.MissingSignature)) {
      throw Session.failureOf(Problem.of(reason));
    }
  }

  /** Checks the proof, which is what makes the demand that is shown a true limit. */
  static Call callOf(Deployment deployment) {
    return Admitted.program(deployment).then(code -> Call.of(deployment.intent(), code)).orThrow();
  }

  /** {@code powers} are the rows from {@link Powers}. */
  static void show(
      Console console,
      Path file,
      Deployment deployment,
      Optional<Long> deposit,
      List<String> powers) {
    Call call = callOf(deployment);
    Intent intent = deployment.intent();
    List<PublicKey> awaited = deployment.awaitedSigners();
    List<Lockup> lockups = Inspection.lockups(call.instance());
    Map<String, @Nullable Object> json =
        Json.object(
            "id",
            deployment.id(),
            "networkId",
            intent.domain().networkId(),
            "epoch",
            intent.domain().epoch(),
            "nonce",
            Long.toString(intent.nonce()),
            "program",
            intent.program(),
            "window",
            intent.window(),
            "arguments",
            arguments(call, (value, _) -> Shown.inJson(value)),
            "purses",
            call.parties().purses(),
            "imports",
            intent.imports(),
            "demand",
            call.demand(),
            "assetDemand",
            call.instance().assetDemand(),
            "cautions",
            Powers.inJson(powers),
            "deposit",
            deposit,
            "newOwners",
            intent
                .change()
                .map(
                    it ->
                        Json.object(
                            "threshold",
                            it.threshold(),
                            "keys",
                            it.keys().stream().map(Owner::key).toList(),
                            "limited",
                            it.limited().stream().map(CertifiedOwners::toJson).toList(),
                            "guardians",
                            it.guardians().map(CertifiedOwners::toJson),
                            "isProposal",
                            intent.role() == Role.GUARDIANS)),
            "ceiling",
            intent.ceiling().stream().boxed().findAny(),
            "canHold",
            lockups,
            "upgradable",
            Inspection.upgradableImports(call.program()),
            "signers",
            intent.signers(),
            "awaited",
            awaited);
    json.putAll(ServiceTerms.of(call.instance()).toJson());
    String next =
        awaited.isEmpty()
            ? "All have signed. Next: tollgate submit " + file
            : "Each signer who is awaited runs: tollgate sign " + file + " --key KEY";
    console.result(
        json, String.join("\n", describe(call, deposit, lockups, awaited, powers)) + "\n" + next);
  }

  private static List<String> describe(
      Call call,
      Optional<Long> deposit,
      List<Lockup> lockups,
      List<PublicKey> awaited,
      List<String> powers) {
    Intent intent = call.intent();
    List<String> lines = new ArrayList<>(List.of("deployment " + call.id()));
    lines.add(row("network", intent.domain().networkId()));
    lines.add(row("nonce", intent.nonce() + ", in epoch " + intent.domain().epoch()));
    lines.add(row("valid from", Instant.ofEpochMilli(intent.window().fromMs())));
    lines.add(row("until", Instant.ofEpochMilli(intent.window().untilMs())));
    lines.add(row("program", intent.program()));
    lines.add(row("", originOf(call.program())));
    lines.addAll(inputsOf(call));
    for (var amount : call.demand()) {
      lines.add(
          row(
              "takes",
              "up to "
                  + count(amount.tokens())
                  + " from "
                  + TextForm.ADDRESS.format(amount.purse())));
    }
    lines.addAll(powers);
    if (intent.change().isPresent()) {
      Owners next = intent.change().get();
      lines.add(
          row(
              intent.role() == Role.GUARDIANS ? "proposes" : "replaces",
              "the owners of "
                  + TextForm.ADDRESS.format(next.address())
                  + ", with all its purses and services"));
      lines.addAll(AccountCommand.rows("then signed", next));
      next.limited().forEach(key -> lines.addAll(LimitedKeys.rows(key, _ -> "")));
      next.guardians().ifPresent(it -> lines.addAll(Recoveries.rows(it)));
    }
    lines.add(DepositQuote.describe(deposit, call));
    if (intent.ceiling().isPresent()) {
      lines.add(row("", "That ceiling is signed, and the ledger takes no more"));
    }
    lines.addAll(Cautions.of(call.program(), lockups));
    lines.addAll(ServiceTerms.of(call.instance()).rows(Shown::name));
    intent
        .keys()
        .forEach(key -> lines.add(row(awaited.contains(key) ? "awaited" : "signed", key.toText())));
    return lines;
  }

  /** A block that only imitates one of the command's own has the same rows but for this. */
  private static String originOf(VerifiedProgram program) {
    if (program.hash().equals(Example.TRANSFER.program().hash())
        || (program.program().direct() != null
            && (program.hash().equals(TransferCommand.ofAsset().hash())
                || program.hash().equals(Payment.program().hash())))) {
      return "That is the program of: tollgate transfer";
    }
    return ServiceMethod.isCall(program)
        ? "That is the program of: tollgate call, or upgrade. It passes its arguments to one method"
        : "It decides who is paid. Compare it with what `tollgate build` gives for source that you trust";
  }

  /** A row for each argument, purse and import. */
  static List<String> inputsOf(Call call) {
    Intent intent = call.intent();
    List<String> lines = new ArrayList<>();
    Direct direct = call.program().program().direct();
    arguments(
            call,
            (value, i) ->
                direct == null ? Shown.of(value) : Shown.of(value, direct.parameters().get(i)))
        .forEach(each -> lines.add(row("argument", each)));
    for (int i = 0; i < intent.purses().size(); i++) {
      Purse purse = intent.purses().get(i);
      String name = Shown.name(call.program().program().header().purses().get(i));
      lines.add(
          row(
              "purse",
              name
                  + " = "
                  + TextForm.ADDRESS.format(purse.address())
                  + ", "
                  + PurseFile.describe(purse)));
    }
    for (int i = 0; i < intent.imports().size(); i++) {
      var wanted = intent.imports().get(i);
      String name = Shown.name(call.program().program().header().imports().get(i).name());
      lines.add(
          row(
              "import",
              name
                  + " = "
                  + Shown.quoted(wanted.name().label())
                  + " of "
                  + TextForm.ADDRESS.format(wanted.name().publisher())));
      lines.add(row("", "pinned to deployment " + wanted.pin()));
    }
    return lines;
  }

  private static List<String> arguments(Call call, BiFunction<Data, Integer, String> notation) {
    List<Header.Parameter> parameters = call.program().program().header().parameters();
    List<Data> values = call.instance().arguments();
    List<String> arguments = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      arguments.add(
          Shown.name(parameters.get(i).name()) + " = " + notation.apply(values.get(i), i));
    }
    return arguments;
  }

  static String textOf(Deployment deployment) {
    return Json.toIndentedText(
        Json.object(
            "format",
            FORMAT,
            "version",
            VERSION,
            "deployment",
            Shapes.base64(deployment.toBytes())));
  }
}
