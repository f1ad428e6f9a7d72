package tollgate.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import tollgate.codec.MalformedException;
import tollgate.node.host.SetupException;

/** Ends a command with a stable code for scripts, and a message that says what to do. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int exitCode;
  private final transient Map<String, Object> fields = new LinkedHashMap<>();
  private String text;

  private Failure(int exitCode, String code, String message) {
    super(message, null, false, false);
    this.exitCode = exitCode;
    this.text = "error: " + message;
    with("code", code).with("message", message);
  }

  /** The input or the result was bad. */
  public static Failure of(String code, String message) {
    return new Failure(Action.BAD_RESULT, code, message);
  }

  /** The call was bad. */
  public static Failure usage(String message) {
    return new Failure(Action.BAD_CALL, "usage", message);
  }

  /** Ends the command as a bad call, unless an option's value is in its range. */
  public static void checkRange(String option, long value, long min, long max) {
    if (value < min || value > max) {
      throw usage(option + " must be from " + min + " to " + max + ", not " + value);
    }
  }

  /** Names the place in a source file, counting from 1. */
  public Failure at(Object file, int line, int column) {
    text = file + ":" + line + ":" + column + ": " + text;
    return with("file", file.toString()).with("line", line).with("column", column);
  }

  /** Adds a field to the JSON error. */
  public Failure with(String name, Object value) {
    fields.put(name, value);
    return this;
  }

  /** Adds lines below the readable error, such as an excerpt of the source. */
  public Failure explained(String lines) {
    text = text + "\n" + lines;
    return this;
  }

  /** Several errors as one. In JSON it is the first, whose {@code errors} lists them all. */
  public static Failure ofAll(List<Failure> all) {
    Failure first = all.getFirst();
    first.with("errors", all.stream().map(it -> new LinkedHashMap<>(it.fields)).toList());
    all.stream().skip(1).forEach(it -> first.explained(it.text));
    return first;
  }

  public static Failure from(Throwable thrown) {
    return switch (thrown) {
      case Failure failure -> failure;
      case UncheckedIOException _, CompletionException _, ExecutionException _
          when thrown.getCause() != null ->
          from(thrown.getCause());
      case SetupException e -> of(e.code(), String.valueOf(e.getMessage()));
      case MalformedException e -> of("malformed", String.valueOf(e.getMessage()));
      case NoSuchFileException e -> of("no-such-file", missingPartOf(e) + " does not exist");
      case InvalidPathException e -> of("no-such-file", "that is no file's name: " + e.getReason());
      case AccessDeniedException e -> of("io", "no permission to use " + e.getFile());
      case FileAlreadyExistsException e -> of("exists", e.getFile() + " already exists");
      case IOException e -> of("io", e.getMessage() == null ? e.toString() : e.getMessage());
      case InterruptedException _ -> of("interrupted", "interrupted");
      default -> {
        thrown.printStackTrace();
        yield of("internal", "a bug in Tollgate: " + thrown);
      }
    };
  }

  /** A file that was to be created is missing only because its folder is. */
  private static String missingPartOf(NoSuchFileException e) {
    Path folder = Path.of(e.getFile()).getParent();
    return folder == null || Files.exists(folder) ? e.getFile() : "the folder of " + e.getFile();
  }

  int exitCode() {
    return exitCode;
  }

  Map<String, Object> fields() {
    return fields;
  }

  /** As a person is shown it. */
  public String text() {
    return text;
  }
}
