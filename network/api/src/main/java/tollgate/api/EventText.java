package tollgate.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.ThreadLocalRandom;
import tollgate.schema.Json;

/** The text of server-sent events. JSON has no raw line break, so it fits one field. */
final class EventText {
  /** A stream says something this often, so that neither end nor a proxy takes it for dead. */
  private static final long HEARTBEAT_MS_MAX = 15_000;

  /** One system call. */
  private static final long PUSH_MICROS = 15;

  private static final long PUSH_BYTES_PER_MICRO = 200;

  private EventText() {}

  /** A little short of the longest, at random, so that streams opened together drift apart. */
  static long heartbeatMs() {
    return HEARTBEAT_MS_MAX - ThreadLocalRandom.current().nextLong(HEARTBEAT_MS_MAX / 3);
  }

  /** The time to send events that are written already. */
  static long pushMicros(long bytes) {
    return PUSH_MICROS + bytes / PUSH_BYTES_PER_MICRO;
  }

  static byte[] event(String type, Object json, String id) {
    ByteArrayOutputStream text = new ByteArrayOutputStream(1024);
    try {
      write(type, json, id, text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  static void write(String type, Object json, String id, OutputStream out) throws IOException {
    out.write(("event: " + type + "\ndata: ").getBytes(UTF_8));
    Json.write(json, out);
    out.write('\n');
    mark(id, out);
  }

  /** An event about the stream itself, which leaves its place as it is. */
  static byte[] notice(String type, Object json) {
    return ("event: " + type + "\ndata: " + Json.toText(json) + "\n\n").getBytes(UTF_8);
  }

  static void comment(String line, OutputStream out) throws IOException {
    out.write((": " + line + "\n\n").getBytes(UTF_8));
  }

  /** Sets where a client that reconnects resumes. */
  static void mark(String id, OutputStream out) throws IOException {
    out.write(("id: " + id + "\n\n").getBytes(UTF_8));
  }
}
