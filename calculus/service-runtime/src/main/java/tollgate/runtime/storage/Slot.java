package tollgate.runtime.storage;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** One record's place in memory. Whoever keeps it reaches the record without a search. */
final class Slot {
  // Its key.
  private final long w0;
  private final long w1;
  private final long w2;
  private final long w3;

  /** By which the {@link Slots} place it. */
  final int spread;

  /** The last {@linkplain Records#listNodesIn list of nodes} that it is known to be on, or 0. */
  long listedIn;

  /** Empty if there is no such record. */
  byte[] bytes;

  /** What the source has, if this cut has written here. */
  byte @Nullable [] stored;

  /** What {@link #bytes} decode to, if anyone has asked since they were written. */
  @Nullable Object decoded;

  // Of a branch, until it is written: its first child, and the other one that was visited last.
  @Nullable Slot firstChild;
  @Nullable Slot lastChild;
  int lastChildAt;

  /** What it counts as in the cache. */
  int weight;

  /** Whether the meter has counted its reading. If so it stays until the meter stops. */
  boolean isCounted;

  /** Whether it stays until its cut ends, and no longer. */
  boolean isPassing;

  boolean isUsed;
  boolean isEvicted;

  Slot(Hash key, byte[] bytes) {
    this.w0 = key.w0();
    this.w1 = key.w1();
    this.w2 = key.w2();
    this.w3 = key.w3();
    this.spread = Slots.spreadOf(key);
    this.bytes = bytes;
  }

  boolean isPinned() {
    return stored != null || isCounted || isPassing;
  }

  Hash key() {
    return new Hash(w0, w1, w2, w3);
  }

  boolean has(Hash key) {
    return w3 == key.w3() && w0 == key.w0() && w1 == key.w1() && w2 == key.w2();
  }
}
