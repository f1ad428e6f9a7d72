package tollgate.machine.state;

import java.util.Arrays;
import java.util.List;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * What a record holds, or a term in a page. Under rules 3 each term was a record. Constants may
 * only be appended, since their order is their encoding.
 */
enum RecordType {
  // Shared. Only rules 3 wrote texts, blobs and processes.
  CODE,
  AUTHOR,
  ROPE,
  TEXT,
  BLOB,
  SHAPE,
  PROCESS,
  COUNTERS,
  MESSAGE,
  CONTINUATION,
  TIMER,
  TASK,
  RUN,
  // Only rules 3 wrote it.
  TURN,
  PUBLISHED,
  RETIRED,
  REGISTERED,
  EXPOSED,
  // Only rules 3 wrote these two.
  RESERVATION,
  LODGING,
  PLACEHOLDER,
  SUSPECT,
  PAGE,
  HOLDERS;

  static final int VERSION = 2;
  private static final int HEAD_BYTES_MAX = 12;

  boolean isShared() {
    return compareTo(COUNTERS) < 0;
  }

  /** A whole record. The body refers to others by their place in the list. */
  byte[] frame(List<Hash> references, byte[] body) {
    byte[] head =
        new Encoder(HEAD_BYTES_MAX).u8(VERSION).tag(this).nat(references.size()).toArray();
    int bodyStart = head.length + references.size() * Hash.BYTES;
    byte[] bytes = Arrays.copyOf(head, bodyStart + body.length);
    for (int i = 0; i < references.size(); i++) {
      references.get(i).write(bytes, head.length + i * Hash.BYTES);
    }
    System.arraycopy(body, 0, bytes, bodyStart, body.length);
    return bytes;
  }
}
