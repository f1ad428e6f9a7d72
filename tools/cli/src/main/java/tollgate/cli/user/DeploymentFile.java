package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;
import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.cli.Console;
import tollgate.cli.language.Cautions;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Notation;
import tollgate.protocol.Admitted;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.prover.Inspection;
import tollgate.prover.flow.Lockups.Lockup;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.Shapes;
import tollgate.schema.TextFile;

/**
 * A deployment on its way round its signers. The file is also a body that the API takes. It holds
 * the bytes and no description of them, so a signer is shown what will really be signed. Only the
 * deposit, which depends on the network, is its writer's word.
 */
final class DeploymentFile {
  private static final String FORMAT = "tollgate-deployment";
  private static final int VERSION = 1;

  private DeploymentFile() {}

  static Deployment read(Path file) throws IOException {
    return JsonValue.read(
        file,
        json ->
            Deployment.read(json.checkFormat(FORMAT, VERSION).get("deployment").base64())
                .orThrow());
  }

  static void create(Path file, Deployment deployment, Optional<Long> deposit) throws IOException {
    TextFile.create(file, textOf(deployment, deposit));
  }

  /** Replaces the file in one step, so that no signature can be lost. */
  static void replace(Path file, Deployment deployment) throws IOException {
    TextFile.replace(file, textOf(deployment, depositIn(file)));
  }

  /** Checks the proof, which is what makes the demand that is shown a true limit. */
  static Call callOf(Deployment deployment) {
    return Admitted.program(deployment).then(code -> Call.of(deployment.intent(), code)).orThrow();
  }

  static void show(Console console, Path file, Deployment deployment) throws IOException {
    Call call = callOf(deployment);
    Optional<Long> deposit = depositIn(file);
    Intent intent = deployment.intent();
    List<PublicKey> awaited = deployment.awaitedSigners();
    List<Lockup> lockups = Inspection.lockups(call.instance());
    Object json =
        Json.object(
            "id",
            deployment.id(),
            "networkId",
            intent.domain().networkId(),
            "program",
            intent.program(),
            "window",
            intent.window(),
            "arguments",
            arguments(call),
            "purses",
            call.parties().purses(),
            "imports",
            intent.imports(),
            "demand",
            call.demand(),
            "deposit",
            deposit,
            "canHold",
            lockups,
            "upgradable",
            Inspection.upgradableImports(call.program()),
            "signers",
            intent.signers(),
            "awaited",
            awaited);
    String next =
        awaited.isEmpty()
            ? "All have signed. Next: tollgate submit " + file
            : "Each signer who is awaited runs: tollgate sign " + file + " --key KEY";
    console.result(
        json, String.join("\n", describe(call, deposit, lockups, awaited)) + "\n" + next);
  }

  private static List<String> describe(
      Call call, Optional<Long> deposit, List<Lockup> lockups, List<PublicKey> awaited) {
    Intent intent = call.intent();
    List<String> lines = new ArrayList<>(List.of("deployment " + call.id()));
    lines.add(row("network", intent.domain().networkId()));
    lines.add(row("valid from", Instant.ofEpochMilli(intent.window().fromMs())));
    lines.add(row("until", Instant.ofEpochMilli(intent.window().untilMs())));
    lines.add(row("program", intent.program()));
    arguments(call).forEach(each -> lines.add(row("argument", withAddresses(each))));
    for (int i = 0; i < intent.purses().size(); i++) {
      Purse purse = intent.purses().get(i);
      String name = call.program().program().header().purses().get(i);
      lines.add(
          row(
              "purse",
              name
                  + " = "
                  + TextForm.ADDRESS.format(purse.address())
                  + ", "
                  + PurseFile.describe(purse)));
    }
    for (var wanted : intent.imports()) {
      lines.add(
          row(
              "import",
              wanted.name().label() + " of " + TextForm.ADDRESS.format(wanted.name().publisher())));
    }
    for (var amount : call.demand()) {
      lines.add(
          row(
              "takes",
              "up to "
                  + count(amount.tokens())
                  + " from "
                  + TextForm.ADDRESS.format(amount.purse())));
    }
    lines.add(DepositQuote.describe(deposit, call));
    if (deposit.isPresent()) {
      lines.add(
          row("", "That is the file's word. To ask the network: tollgate submit FILE --dry-run"));
    }
    lines.addAll(Cautions.of(call.program(), lockups));
    intent
        .signers()
        .forEach(key -> lines.add(row(awaited.contains(key) ? "awaited" : "signed", key.toText())));
    return lines;
  }

  private static Optional<Long> depositIn(Path file) throws IOException {
    return JsonValue.read(file, json -> json.find("deposit").map(JsonValue::nat));
  }

  private static List<String> arguments(Call call) {
    List<Header.Parameter> parameters = call.program().program().header().parameters();
    List<Data> values = call.instance().arguments();
    List<String> arguments = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      arguments.add(parameters.get(i).name() + " = " + Notation.of(values.get(i)));
    }
    return arguments;
  }

  /** Shows 32 bytes as an address, which is the form that a signer has to compare with. */
  private static String withAddresses(String argument) {
    return Recipients.HEX_LITERAL
        .matcher(argument)
        .replaceAll(literal -> TextForm.ADDRESS.format(Hash.fromHex(literal.group(1))));
  }

  private static String textOf(Deployment deployment, Optional<Long> deposit) {
    return Json.toIndentedText(
        Json.object(
            "format",
            FORMAT,
            "version",
            VERSION,
            "deployment",
            Shapes.base64(deployment.toBytes()),
            "deposit",
            deposit));
  }
}
