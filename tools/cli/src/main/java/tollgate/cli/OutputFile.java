package tollgate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps a slip in an output's name from destroying a file of another kind, such as a key. */
public final class OutputFile {
  private OutputFile() {}

  /** Refuses a file that has something in it, unless it opens as the command's output does. */
  public static void requireReplaceable(Path file, String opening, String kind) throws IOException {
    if (!Files.isRegularFile(file)) {
      return;
    }
    try (InputStream in = Files.newInputStream(file)) {
      if (!opening.startsWith(new String(in.readNBytes(opening.length()), UTF_8))) {
        throw Failure.of("exists", file + " exists, and is not " + kind);
      }
    }
  }
}
