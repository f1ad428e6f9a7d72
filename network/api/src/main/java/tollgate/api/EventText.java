package tollgate.api;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;
import tollgate.schema.Json;

/** A piece of a stream of server-sent events. JSON has no raw line break, so it fits one field. */
final class EventText {
  /** A stream says something this often, so that neither end nor a proxy takes it for dead. */
  private static final long HEARTBEAT_MS_MAX = 15_000;

  private final ByteArrayOutputStream text = new ByteArrayOutputStream(64);

  /** A little short of the longest, at random, so that streams opened together drift apart. */
  static long heartbeatMs() {
    return HEARTBEAT_MS_MAX - ThreadLocalRandom.current().nextLong(HEARTBEAT_MS_MAX / 3);
  }

  static byte[] event(String type, Object json, String id) {
    return ("event: " + type + "\ndata: " + Json.toText(json) + "\nid: " + id + "\n\n")
        .getBytes(StandardCharsets.UTF_8);
  }

  EventText add(byte[] event) {
    text.writeBytes(event);
    return this;
  }

  /** Sets where a client that reconnects resumes. */
  EventText mark(String id) {
    return add(("id: " + id + "\n\n").getBytes(StandardCharsets.UTF_8));
  }

  byte[] toBytes() {
    return text.toByteArray();
  }
}
