package tollgate.api;

import java.nio.charset.StandardCharsets;
import tollgate.schema.Json;

/** A piece of a stream of server-sent events. JSON has no raw line break, so it fits one field. */
final class EventText {
  /** A stream says something this often, so that neither end nor a proxy takes it for dead. */
  static final long HEARTBEAT_MS = 15_000;

  private final StringBuilder text = new StringBuilder();

  EventText add(String type, Object json, String id) {
    text.append("event: ").append(type).append("\ndata: ").append(Json.toText(json)).append('\n');
    return mark(id);
  }

  /** Sets where a client that reconnects resumes. */
  EventText mark(String id) {
    text.append("id: ").append(id).append("\n\n");
    return this;
  }

  byte[] toBytes() {
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }
}
