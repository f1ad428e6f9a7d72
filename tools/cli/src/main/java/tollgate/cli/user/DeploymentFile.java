package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.cli.Console;
import tollgate.client.Signatory;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Verdict;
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
    Signatory.requireWindowFitsRole(deployment.intent());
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
    Description description = new Description(callOf(deployment), deposit, powers);
    List<PublicKey> awaited = deployment.awaitedSigners();
    Map<String, @Nullable Object> json = description.toJson();
    json.put("awaited", awaited);
    String next =
        awaited.isEmpty()
            ? "All have signed. Next: tollgate submit " + file
            : "Each signer who is awaited runs: tollgate sign " + file + " --key KEY";
    console.result(
        json, description.text(key -> awaited.contains(key) ? "awaited" : "signed") + "\n" + next);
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
