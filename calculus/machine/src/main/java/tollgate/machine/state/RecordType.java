package tollgate.machine.state;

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
  TURN,
  PUBLISHED,
  RETIRED,
  REGISTERED,
  EXPOSED;

  static final int VERSION = 1;

  boolean isShared() {
    return compareTo(COUNTERS) < 0;
  }

  /** A whole record. The body takes its references from the list, in order. */
  byte[] frame(Hash[] references, byte[] body) {
    Encoder out = new Encoder(16 + references.length * Hash.BYTES + body.length);
    out.u8(VERSION).tag(this).nat(references.length);
    for (Hash reference : references) {
      out.hash(reference);
    }
    return out.raw(body).toArray();
  }
}
