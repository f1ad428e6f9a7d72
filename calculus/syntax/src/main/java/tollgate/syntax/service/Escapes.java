package tollgate.syntax.service;

import java.util.Optional;
import java.util.regex.Pattern;

/** What a backslash means in a service's text. In plain Rholang it stays as it is written. */
public final class Escapes {
  public static final String RULE =
      "a string's escapes are \\\", \\\\, \\n and \\t; for a backslash, write two";

  private static final Pattern KNOWN = Pattern.compile("(?:[^\\\\]++|\\\\[\"\\\\nt])*+");

  private Escapes() {}

  /** How a source writes a text. */
  public static String quoted(String text) {
    String escaped = text.replace("\\", "\\\\").replace("\"", "\\\"");
    return '"' + escaped.replace("\n", "\\n").replace("\t", "\\t") + '"';
  }

  /** The text that stands so between quotes, unless it breaks {@link #RULE}. */
  public static Optional<String> resolve(String written) {
    return KNOWN.matcher(written).matches()
        ? Optional.of(written.translateEscapes())
        : Optional.empty();
  }
}
