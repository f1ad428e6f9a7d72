package tollgate.api.http;

import java.io.IOException;
import java.io.OutputStream;

/**
 * An answer, or a piece of one, that is made only once its memory and its time are reserved.
 *
 * @param micros an estimate of the time that it takes to make
 * @param writer runs on the server's loop if the draft {@link #isBrief}, and otherwise on a thread
 *     of its own, so it must then read only what is immutable
 */
public record Draft(String mediaType, Weight weight, long micros, Writer writer) {
  public static final long BRIEF_MICROS_MAX = 2_000;

  /** Writes the bytes. The stream blocks while the client is behind, and fails if it has left. */
  public interface Writer {
    void writeTo(OutputStream out) throws IOException;
  }

  /** A writer that makes all its bytes at once, in an array that is then sent with no copy. */
  public interface Whole extends Writer {
    byte[] bytes();

    @Override
    default void writeTo(OutputStream out) throws IOException {
      out.write(bytes());
    }
  }

  boolean isBrief() {
    return micros <= BRIEF_MICROS_MAX;
  }
}
