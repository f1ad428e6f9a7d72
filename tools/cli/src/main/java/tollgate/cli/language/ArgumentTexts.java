package tollgate.cli.language;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.cli.OwnFormat;
import tollgate.cli.Pairs;
import tollgate.schema.TextFile;

/** The arguments of a command, as they were typed or as their files have them. */
public class ArgumentTexts {
  @Option(
      names = "--arg",
      paramLabel = "NAME=VALUE",
      description = Arguments.HELP,
      parameterConsumer = Pairs.class)
  Map<String, String> texts = new LinkedHashMap<>();

  @Option(
      names = "--arg-file",
      paramLabel = "NAME=FILE",
      description = "The same, from a file.",
      parameterConsumer = Pairs.class)
  Map<String, Path> files = new LinkedHashMap<>();

  /** Kept, since a file may be a pipe, which can be read only once. */
  private @Nullable Map<String, String> read;

  public final Map<String, String> given() throws IOException {
    if (read != null) {
      return read;
    }
    Map<String, String> given = new LinkedHashMap<>(texts);
    for (Map.Entry<String, Path> file : files.entrySet()) {
      String text = TextFile.readVerbatim(file.getValue());
      if (OwnFormat.of(text).orElse("").endsWith("-key")) {
        throw Failure.usage(file.getValue() + " holds a secret key, and arguments are public");
      }
      // Editors end a file's last line. All else belongs to a String.
      if (given.put(file.getKey(), text.replaceFirst("\r?\n\\z", "")) != null) {
        throw Failure.usage(file.getKey() + " is given twice, by --arg and by --arg-file");
      }
    }
    read = given;
    return given;
  }
}
