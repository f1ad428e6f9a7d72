package tollgate.cli;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes Tollgate's own JSON files. Each is also a Rholang map, so a key file that was given by
 * mistake would pass for a program or an argument, and be published.
 */
public final class OwnFormat {
  private static final Pattern FORMAT =
      Pattern.compile("(?s)\\s*\\{\\s*(?=\").*?\"format\"\\s*:\\s*\"(tollgate-[a-z-]+)\"");

  private OwnFormat() {}

  /** Such as {@code tollgate-key}. */
  public static Optional<String> of(String text) {
    Matcher format = FORMAT.matcher(text);
    return format.lookingAt() ? Optional.of(format.group(1)) : Optional.empty();
  }
}
