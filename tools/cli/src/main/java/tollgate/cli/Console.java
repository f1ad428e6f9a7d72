package tollgate.cli;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Map;
import java.util.regex.Pattern;
import tollgate.schema.Json;

/** Where a command's words go, with or without {@code --json}. */
public final class Console {
  /** Programs print what they like, and must not be able to steer the reader's terminal. */
  private static final Pattern CONTROLS = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");

  /** Nor to use what is not seen: separators, and all that Unicode calls default ignorable. */
  private static final Pattern UNSEEN =
      Pattern.compile(
          "[\\p{Cf}\\p{Zl}\\p{Zp}\\u034F\\u115F\\u1160\\u17B4\\u17B5\\u180B-\\u180F\\u2065\\u3164"
              + "\\uFE00-\\uFE0F\\uFFA0\\uFFF0-\\uFFF8\\x{E0000}-\\x{E0FFF}]");

  private final PrintStream out;
  private final PrintStream err;
  private final boolean json;

  Console(PrintStream out, PrintStream err, boolean json) {
    this.out = out;
    this.err = err;
    this.json = json;
  }

  public boolean isJson() {
    return json;
  }

  /** News of long work. It always goes to standard error. */
  public void progress(String line) {
    err.println(printable(line));
  }

  /** A line of the readable answer. With {@code --json} it counts as progress. */
  public void say(String line) {
    (json ? err : out).println(printable(line));
  }

  /** Standard output itself, for a long answer in another format. Nothing is made printable. */
  public OutputStream output() {
    return out;
  }

  /** The answer, once: {@code object} as {@link Json} writes it, or else the text, if any. */
  public void result(Object object, String text) {
    if (json) {
      out.println(Json.toText(object));
    } else if (!text.isEmpty()) {
      out.println(printable(text.stripTrailing()));
    }
  }

  /**
   * One of an endless series of answers: with {@code --json}, one object to a line. Says whether
   * anyone still reads them.
   */
  public boolean stream(Object object, String text) {
    result(object, text);
    return !out.checkError();
  }

  public int fail(Failure failure) {
    if (json) {
      out.println(Json.toText(Map.of("error", failure.fields())));
    } else {
      progress(failure.text());
    }
    return failure.exitCode();
  }

  private static String printable(String text) {
    return UNSEEN
        .matcher(CONTROLS.matcher(text).replaceAll("\uFFFD"))
        .replaceAll(it -> "\\\\u{%X}".formatted(it.group().codePointAt(0)));
  }
}
