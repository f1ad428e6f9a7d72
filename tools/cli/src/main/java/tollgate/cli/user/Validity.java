package tollgate.cli.user;

import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.cli.Failure;
import tollgate.protocol.Window;

/** Reads when, and for how long, a deployment file is to be valid. */
final class Validity {
  static final long CO_SIGNING_MS = Duration.ofDays(7).toMillis();

  private static final Pattern LENGTH = Pattern.compile("([1-9]\\d{0,5})([mhd])");

  private Validity() {}

  static long timeMs(String text) {
    try {
      return OffsetDateTime.parse(text).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw Failure.usage("--valid-from takes a time with its zone, such as 2027-03-01T09:00Z");
    }
  }

  /** Such as 7d or 1h30m. */
  static String text(long lengthMs) {
    Duration length = Duration.ofMillis(lengthMs);
    return length.equals(Duration.ofDays(length.toDays()))
        ? length.toDays() + "d"
        : length.toString().substring(2).toLowerCase(Locale.ROOT);
  }

  static long lengthMs(String text) {
    long lengthMs = lengthMs("--valid-for", text);
    if (lengthMs > Window.LENGTH_MS_MAX) {
      throw Failure.usage("a deployment is valid for 30 days at most");
    }
    return lengthMs;
  }

  static long lengthMs(String option, String text) {
    Matcher parts = LENGTH.matcher(text);
    if (!parts.matches()) {
      throw Failure.usage(option + " takes minutes, hours or days, such as 90m, 12h or 3d");
    }
    long count = Long.parseLong(parts.group(1));
    Duration length =
        switch (parts.group(2)) {
          case "m" -> Duration.ofMinutes(count);
          case "h" -> Duration.ofHours(count);
          default -> Duration.ofDays(count);
        };

    return length.toMillis();
  }
}
