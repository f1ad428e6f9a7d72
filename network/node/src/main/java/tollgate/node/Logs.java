package tollgate.node;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** The log: one line an event on standard error, with the time in UTC. */
final class Logs extends Formatter {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  private Logs() {}

  static void install() {
    for (Handler handler : Logger.getLogger("").getHandlers()) {
      handler.setFormatter(new Logs());
    }
  }

  /** Writes past the logging system, which the JVM turns off as soon as it begins to exit. */
  static void lastWords(String level, String message) {
    System.err.print(line(Instant.now(), level, message));
    System.err.flush();
  }

  static String trace(Throwable thrown) {
    StringWriter text = new StringWriter();
    thrown.printStackTrace(new PrintWriter(text));
    return text.toString().stripTrailing();
  }

  @Override
  public String format(LogRecord event) {
    String trace = event.getThrown() == null ? "" : "\n" + trace(event.getThrown());
    return line(event.getInstant(), event.getLevel().getName(), formatMessage(event) + trace);
  }

  private static String line(Instant time, String level, String message) {
    return TIME.format(time) + " " + level + " " + message + "\n";
  }
}
