package tollgate.api.http;

import java.util.ArrayList;
import java.util.List;

/**
 * The heap that an answer takes before it is sent.
 *
 * @param parts what it is made from. A part that several answers share is counted once among them
 * @param scratchBytes what it takes besides, while it is being made
 */
public record Weight(List<Part> parts, long scratchBytes) {
  public static final Weight NONE = new Weight(List.of(), 0);

  /** Two parts are the same only if they have the very same object. */
  public record Part(Object object, long bytes) {}

  /** Of something that no other answer shares. */
  public static Weight of(long bytes, long scratchBytes) {
    return of(new Object(), bytes, scratchBytes);
  }

  public static Weight of(Object object, long bytes, long scratchBytes) {
    return new Weight(List.of(new Part(object, bytes)), scratchBytes);
  }

  /** Of things that are written one after another. */
  public static Weight sum(List<Weight> weights) {
    List<Part> parts = new ArrayList<>();
    long scratchBytes = 0;
    for (Weight each : weights) {
      parts.addAll(each.parts);
      scratchBytes = Math.max(scratchBytes, each.scratchBytes);
    }
    return new Weight(parts, scratchBytes);
  }

  public long bytes() {
    long bytes = 0;
    for (Part part : parts) {
      bytes += part.bytes();
    }
    return bytes;
  }
}
