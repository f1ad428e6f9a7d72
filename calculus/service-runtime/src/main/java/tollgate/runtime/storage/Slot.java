package tollgate.runtime.storage;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** One record's place in memory. Whoever keeps it reaches the record without a search. */
final class Slot {
  final Hash key;

  /** Empty if there is no such record. */
  byte[] bytes;

  /** What the source has, if this cut has written here. */
  byte @Nullable [] stored;

  /** What {@link #bytes} decode to, if anyone has asked since they were written. */
  @Nullable Object decoded;

  /** What it counts as in the cache. */
  int weight;

  boolean isUsed;
  boolean isEvicted;

  Slot(Hash key, byte[] bytes) {
    this.key = key;
    this.bytes = bytes;
  }
}
