package tollgate.node;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.logging.ConsoleHandler;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/**
 * The log: one line an event on standard error, with the time in UTC. Only the {@link LogQueue}'s
 * thread ever waits for its reader.
 */
final class Logs extends Formatter {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  /** How long a process that is ending waits for its log to be read. */
  private static final Duration PARTING = Duration.ofSeconds(2);

  private static final LogQueue QUEUE =
      LogQueue.start(
          line -> System.err.print(line),
          count ->
              line(Instant.now(), "WARNING", count + " lines were dropped: the log was not read"));

  private Logs() {}

  static void install() {
    Logger root = Logger.getLogger("");
    for (Handler handler : root.getHandlers()) {
      handler.setFormatter(new Logs());
      if (handler instanceof ConsoleHandler) {
        root.removeHandler(handler);
        root.addHandler(new Queued(handler));
      }
    }
  }

  /** Writes past the logging system, which the JVM turns off as soon as it begins to exit. */
  static void lastWords(String level, String message) {
    QUEUE.add(line(Instant.now(), level, message));
    QUEUE.awaitWritten(PARTING);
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

  /** Takes the place of the console's handler, which writes on its caller's thread. */
  private static final class Queued extends Handler {
    Queued(Handler console) {
      setLevel(console.getLevel());
      setFormatter(console.getFormatter());
    }

    @Override
    public void publish(LogRecord event) {
      if (isLoggable(event)) {
        QUEUE.add(getFormatter().format(event));
      }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
      QUEUE.awaitWritten(PARTING);
    }
  }
}
