package tollgate.machine.state;

import java.util.Collection;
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
  HOLDERS,
  HELD_JOURNAL,
  INTENT;

  static final int VERSION = 2;

  boolean isShared() {
    return compareTo(COUNTERS) < 0;
  }

  /** Writes all of a record but its body, which refers to others by their place in the list. */
  Encoder begin(Encoder out, Collection<Hash> references) {
    return out.u8(VERSION).tag(this).list(references, (reference, next) -> next.hash(reference));
  }

  /** Begins a record that refers to no other. */
  Encoder begin() {
    return begin(new Encoder(), List.of());
  }
}
