package tollgate.validator.history;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tollgate.codec.Hash;

/**
 * Maps keys to numbers in eight bytes an entry: 32 bits of the key's fingerprint, in a bucket that
 * ten more pick. A look-up may therefore return a stranger's number, but never misses one.
 * Fingerprints are salted, so that users cannot crowd a bucket.
 */
final class Index {
  static final int BUCKETS = 1 << 10;

  private final long[][] buckets = new long[BUCKETS][4];
  private final int[] sizes = new int[BUCKETS];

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

  static long[] keysIn(int bucket, LongBuffer entries) {
    long[] keys = new long[entries.limit()];
    entries.get(0, keys);
    Arrays.sort(keys);
    int count = 0;
    for (long entry : keys) {
      if (entry >= 0 && (count == 0 || keys[count - 1] != key(bucket, entry))) {
        keys[count++] = key(bucket, entry);
      }
    }
    return Arrays.copyOf(keys, count);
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

  void add(long fingerprint, int number) {
    int bucket = bucketOf(fingerprint);
    int size = sizes[bucket];
    long entry = (fingerprint >>> Integer.SIZE << Integer.SIZE) | Integer.toUnsignedLong(number);
    // A busy purse comes up again and again within one group.
    if (size > 0 && buckets[bucket][size - 1] == entry) {
      return;
    }
    if (size == buckets[bucket].length) {
      buckets[bucket] = Arrays.copyOf(buckets[bucket], size + size / 2);
    }
    buckets[bucket][sizes[bucket]++] = entry;
  }

  LongBuffer bucket(int bucket) {
    return LongBuffer.wrap(buckets[bucket], 0, sizes[bucket]);
  }

  /** {@code stored} gives the number to write for each of a hash's. */
  byte[] bucketBytes(int bucket, IntUnaryOperator stored) {
    ByteBuffer bytes = ByteBuffer.allocate(sizes[bucket] * Long.BYTES);
    for (int i = 0; i < sizes[bucket]; i++) {
      long entry = buckets[bucket][i];
      bytes.putInt((int) (entry >>> Integer.SIZE));
      bytes.putInt(entry < 0 ? (int) entry : stored.applyAsInt((int) entry));
    }
    return bytes.array();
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
