package tollgate.state.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import tollgate.codec.EvenSort;
import tollgate.codec.Hash;

/**
 * One section's changes since the last {@link Run}, in two arrays that are used again and again. A
 * change is its key, its value's length in two bytes, and its value: a balance without its leading
 * zeros, or a piece's blob. An empty value removes the key.
 */
final class Changes {
  static final int VALUE_AT = Hash.BYTES + Character.BYTES;

  /** It may hold this much and one change more. */
  static final int BYTES_MAX = 4 << 20;

  private static final int OFFSET_BITS = 24;
  private static final int TOGETHER = 64;

  private byte[] bytes = new byte[0];
  private int size;

  /** For each change, the start of its key and then its offset. */
  private long[] order = new long[0];

  private int count;

  /** How much has been {@linkplain #shareWith shared}. */
  private int sharedSize;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  static int valueBytes(byte[] changes, int at) {
    return Words.getShort(changes, at + Hash.BYTES);
  }

  static Change read(Section section, byte[] changes, int at, long height) {
    Hash key = Hash.read(changes, at);
    int from = at + VALUE_AT;
    int to = from + valueBytes(changes, at);
    if (section == Section.RECORDS) {
      return new Change(key, 0, from == to ? null : Arrays.copyOfRange(changes, from, to), height);
    }
    long balance = 0;
    for (int i = from; i < to; i++) {
      balance = balance << Byte.SIZE | (changes[i] & 0xFF);
    }
    return new Change(key, balance, null, height);
  }

  int sizeBytes() {
    return size;
  }

  void addBalance(Hash key, long balance) {
    int length = Long.BYTES - Long.numberOfLeadingZeros(balance) / Byte.SIZE;
    int at = begin(key, length);
    Words.set(bytes, at, balance << (Byte.SIZE * (Long.BYTES - length)));
  }

  void add(Hash key, byte[] from, int offset, int length) {
    int at = begin(key, length);
    System.arraycopy(from, offset, bytes, at, length);
  }

  /** Copies those that were added since the last time. */
  void shareWith(RecentChanges recent, Section section) {
    recent.addStrip(section, bytes, sharedSize, size - sharedSize);
    sharedSize = size;
  }

  void clear() {
    sharedSize = 0;
    size = 0;
    count = 0;
  }

  /** Sorts them by key, leaves out those that the next one replaces, and counts the rest. */
  int merge() {
    EvenSort.sort(order, count);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (i + 1 == count || !haveOneKey(i, i + 1)) {
        order[kept++] = order[i];
      }
    }
    count = kept;
    return count;
  }

  long firstWordOf(int index) {
    return Words.get(bytes, offsetOf(index));
  }

  void writeTo(ByteBuffer out, int index) {
    if (index % TOGETHER == 0) {
      touchFrom(index);
    }
    int at = offsetOf(index);
    out.put(bytes, at, VALUE_AT + valueBytes(bytes, at));
  }

  /** In the order of their keys they lie all over the array. */
  private void touchFrom(int index) {
    int sum = 0;
    for (int i = index; i < Math.min(count, index + TOGETHER); i++) {
      sum += bytes[offsetOf(i)] + bytes[offsetOf(i) + VALUE_AT + Integer.BYTES];
    }
    loaded += sum;
  }

  private boolean haveOneKey(int a, int b) {
    int atA = offsetOf(a);
    int atB = offsetOf(b);
    return order[a] >>> OFFSET_BITS == order[b] >>> OFFSET_BITS
        && Arrays.equals(bytes, atA, atA + Hash.BYTES, bytes, atB, atB + Hash.BYTES);
  }

  private int offsetOf(int index) {
    return (int) order[index] & ((1 << OFFSET_BITS) - 1);
  }

  /** Returns where the value goes. A whole word fits there. */
  private int begin(Hash key, int valueBytes) {
    int at = size;
    size += VALUE_AT + valueBytes;
    if (size + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, Long.BYTES + size + size / 2);
    }
    if (count == order.length) {
      order = Arrays.copyOf(order, 16 + count + count / 2);
    }
    order[count++] = key.w0() >>> (OFFSET_BITS + 1) << OFFSET_BITS | at;
    key.write(bytes, at);
    Words.setShort(bytes, at + Hash.BYTES, valueBytes);
    return at + VALUE_AT;
  }
}
