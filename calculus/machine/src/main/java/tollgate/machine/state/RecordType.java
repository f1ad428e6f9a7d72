package tollgate.machine.state;

import java.util.Arrays;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** What a record holds. Constants may only be appended, since their order is their encoding. */
enum RecordType {
  // Shared, and keyed by the hash of their bytes.
  CODE,
  AUTHOR,
  ROPE,
  TEXT,
  BLOB,
  SHAPE,
  PROCESS,
  // Keyed by serial.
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
  SUSPECT;

  static final int VERSION = 2;
  private static final int HEAD_BYTES_MAX = 12;

  boolean isShared() {
    return compareTo(COUNTERS) < 0;
  }

  /** A whole record. The body takes its references from the list, in order. */
  byte[] frame(Hash[] references, byte[] body) {
    byte[] head =
        new Encoder(HEAD_BYTES_MAX).u8(VERSION).tag(this).nat(references.length).toArray();
    int bodyStart = head.length + references.length * Hash.BYTES;
    byte[] bytes = Arrays.copyOf(head, bodyStart + body.length);
    for (int i = 0; i < references.length; i++) {
      references[i].write(bytes, head.length + i * Hash.BYTES);
    }
    System.arraycopy(body, 0, bytes, bodyStart, body.length);
    return bytes;
  }
}
