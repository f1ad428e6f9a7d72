package tollgate.node.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * The BLS library unpacks its native code into the temporary folder, and deletes it only at an
 * orderly exit. A validator that is killed or halts would leave one copy there each time.
 */
public final class UnpackedLibraries {
  private static final String MAPPING = ".*/(blst@\\d+/libblst\\.so)";

  private UnpackedLibraries() {}

  /** Deletes the copy that this process has loaded, which stays in memory. */
  public static void delete() {
    try {
      deleteLoaded();
    } catch (IOException e) {
      System.getLogger("tollgate.node")
          .log(Level.WARNING, "cannot tidy the temporary folder: " + e);
    }
  }

  /** The BLS, TLS and socket libraries all load from the temporary folder. */
  public static SetupException explain(LinkageError failure) {
    return new SetupException(
        "native-code",
        "cannot load native code from %s, which needs room and must allow execution (to use another folder, set -Djava.io.tmpdir): %s"
            .formatted(
                System.getProperty("java.io.tmpdir"),
                Objects.requireNonNullElse(failure.getCause(), failure)));
  }

  private static void deleteLoaded() throws IOException {
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    List<Path> libraries =
        Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1).stream()
            .filter(line -> line.matches(MAPPING))
            .map(line -> temporary.resolve(line.replaceFirst(MAPPING, "$1")))
            .toList();
    for (Path library : libraries) {
      Files.deleteIfExists(library);
      Files.deleteIfExists(library.getParent());
    }
  }
}
