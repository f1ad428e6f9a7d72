package tollgate.state.store;

import java.util.Arrays;

/** The bytes of records, which a leaf refers to by one word: a handle and a length. */
final class Blobs {
  /** The reference in an entry that was only just made. */
  static final long NONE = 0;

  private static final byte[] FREED = new byte[0];

  final Reclaimer reclaimer = new Reclaimer(handle -> free((int) handle));

  // Volatile, so that a reader of an old view never sees a half-copied table.
  private volatile byte[][] table = new byte[64][];
  // A live blob's birth, or for a freed handle the next freed one.
  private long[] notes = new long[64];
  private int firstFree;
  private int handlesUsed = 1;

  static int length(long reference) {
    return (int) reference;
  }

  long add(byte[] blob) {
    int handle = firstFree;
    if (handle != 0) {
      firstFree = (int) notes[handle];
    } else {
      handle = handlesUsed++;
      if (handle == notes.length) {
        table = Arrays.copyOf(table, 2 * handle);
        notes = Arrays.copyOf(notes, 2 * handle);
      }
    }
    table[handle] = blob;
    notes[handle] = reclaimer.generation();
    return (long) handle << 32 | blob.length;
  }

  byte[] get(long reference) {
    return table[handle(reference)];
  }

  void retire(long reference) {
    reclaimer.retire(handle(reference), notes[handle(reference)]);
  }

  private static int handle(long reference) {
    return (int) (reference >>> 32);
  }

  private void free(int handle) {
    table[handle] = FREED;
    notes[handle] = firstFree;
    firstFree = handle;
  }
}
