package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tollgate.cli.Failure;
import tollgate.codec.Hash;
import tollgate.protocol.Deployment;
import tollgate.schema.TextFile;

/**
 * Keeps a new deployment in a file until its fate is known. Only its bytes let validators say that
 * it never ran, so with its id alone no one could learn when it is safe to pay again.
 */
final class Unsettled {
  static final String FOLDER_PROPERTY = "java.io.tmpdir";

  private Unsettled() {}

  static Path keep(Deployment deployment) throws IOException {
    Path file = fileOf(deployment.id());
    TextFile.createPrivate(file, DeploymentFile.textOf(deployment));
    return file;
  }

  /** For a deployment that was sent from {@code file}, and got no receipt. */
  static Failure advise(Failure failure, Deployment deployment, Path file) {
    return failure
        .with("file", file.toString())
        .explained(
            "Do not make another, however long you wait: it may be queued, and then runs even after its window. "
                + settling(file.toString()));
  }

  /** For an id of which no receipt was found. */
  static Failure advise(Failure failure, Hash id) {
    return failure.explained(
        settling(Files.exists(fileOf(id)) ? fileOf(id).toString() : "ITS-FILE"));
  }

  private static String settling(String file) {
    return "Sending the same one again cannot pay twice.\n"
        + "That ends with its receipt, or with `expired` once it is safe to make another: tollgate submit "
        + file;
  }

  private static Path fileOf(Hash id) {
    return Path.of(System.getProperty(FOLDER_PROPERTY), "tollgate-" + id + ".json");
  }
}
