package tollgate.validator.history;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tollgate.codec.Encoder;
import tollgate.codec.EvenSort;
import tollgate.codec.Hash;

/**
 * Maps keys to numbers in eight bytes an entry: 32 bits of the key's fingerprint, in a bucket that
 * ten more pick. A look-up may therefore return a stranger's number, but never misses one.
 * Fingerprints are salted, so that users cannot crowd a bucket.
 */
final class Index {
  static final int BUCKETS = 1 << 10;

  private static final int TOGETHER = 256;

  private final long[][] buckets = new long[BUCKETS][4];
  private final int[] sizes = new int[BUCKETS];
  private final long[] waiting = new long[TOGETHER];
  private final int[] waitingNumbers = new int[TOGETHER];
  private int waitingCount;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  static long fingerprint(Hash key, long salt) {
    return mix(mix(mix(mix(salt ^ key.w0()) ^ key.w1()) ^ key.w2()) ^ key.w3()) & Long.MAX_VALUE;
  }

  /** Its sign sets it apart from every hash's, so a stranger's number is at least of its kind. */
  static long fingerprint(long height) {
    return mix(height) | Long.MIN_VALUE;
  }

  static int bucketOf(long fingerprint) {
    return (int) fingerprint & (BUCKETS - 1);
  }

  /** The 41 bits of a hash's fingerprint that an index keeps, with its bucket's first. */
  static long keyOf(long fingerprint) {
    return key(bucketOf(fingerprint), fingerprint);
  }

  /** Of some buckets in a row as they are stored, rising. */
  static long[] keysIn(int firstBucket, List<ByteBuffer> stored) {
    long[] keys = new long[stored.stream().mapToInt(it -> it.remaining() / Long.BYTES).sum()];
    int count = 0;
    for (int i = 0; i < stored.size(); i++) {
      for (ByteBuffer entries = stored.get(i); entries.remaining() >= Long.BYTES; ) {
        long entry = entries.getLong();
        if (entry >= 0) {
          keys[count++] = key(firstBucket + i, entry);
        }
      }
    }
    EvenSort.sort(keys, count);
    int distinct = Math.min(count, 1);
    for (int i = 1; i < count; i++) {
      keys[distinct] = keys[i];
      distinct += Long.signum(keys[distinct] - keys[distinct - 1]);
    }
    return Arrays.copyOf(keys, distinct);
  }

  /** The numbers that a bucket has for a fingerprint. */
  static IntStream find(LongBuffer bucket, long fingerprint) {
    IntStream.Builder found = IntStream.builder();
    while (bucket.hasRemaining()) {
      long entry = bucket.get();
      if ((entry ^ fingerprint) >>> Integer.SIZE == 0) {
        found.add((int) entry);
      }
    }
    return found.build();
  }

  /** It is found only after {@link #settle}. */
  void add(long fingerprint, int number) {
    waiting[waitingCount] = fingerprint;
    waitingNumbers[waitingCount++] = number;
    if (waitingCount == TOGETHER) {
      settle();
    }
  }

  /** Puts the waiting entries in their buckets, which it fetches together first. */
  void settle() {
    long sum = 0;
    for (int i = 0; i < waitingCount; i++) {
      int bucket = bucketOf(waiting[i]);
      sum += buckets[bucket][Math.max(0, sizes[bucket] - 1)];
    }
    loaded += sum;
    for (int i = 0; i < waitingCount; i++) {
      put(waiting[i], waitingNumbers[i]);
    }
    waitingCount = 0;
  }

  private void put(long fingerprint, int number) {
    int bucket = bucketOf(fingerprint);
    int size = sizes[bucket];
    long entry = (fingerprint >>> Integer.SIZE << Integer.SIZE) | Integer.toUnsignedLong(number);
    // A busy purse comes up again and again within one group.
    if (size > 0 && buckets[bucket][size - 1] == entry) {
      return;
    }
    if (size == buckets[bucket].length) {
      buckets[bucket] = Arrays.copyOf(buckets[bucket], 2 * size);
    }
    buckets[bucket][sizes[bucket]++] = entry;
  }

  LongBuffer bucket(int bucket) {
    return LongBuffer.wrap(buckets[bucket], 0, sizes[bucket]);
  }

  /** {@code stored} gives the number to write for each of a hash's. */
  void write(int bucket, IntUnaryOperator stored, Encoder out) {
    ByteBuffer bytes = ByteBuffer.allocate(sizes[bucket] * Long.BYTES);
    for (int i = 0; i < sizes[bucket]; i++) {
      long entry = buckets[bucket][i];
      bytes.putInt((int) (entry >>> Integer.SIZE));
      bytes.putInt(entry < 0 ? (int) entry : stored.applyAsInt((int) entry));
    }
    out.raw(bytes.array());
  }

  private static long key(int bucket, long entry) {
    return (long) bucket << (Integer.SIZE - 1) | entry >>> Integer.SIZE;
  }

  private static long mix(long word) {
    long mixed = (word ^ (word >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
