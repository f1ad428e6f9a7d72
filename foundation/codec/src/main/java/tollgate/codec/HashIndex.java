package tollgate.codec;

import java.security.SecureRandom;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/** Numbers distinct hashes 0, 1, 2 and so on as they are first seen, in two flat arrays. */
public final class HashIndex extends AbstractList<Hash> implements RandomAccess {
  // Secret, so that no one can choose keys that collide. It reaches no result.
  private static final long[] SALT = new SecureRandom().longs(4).toArray();
  private static final long SALT_0 = SALT[0];
  private static final long SALT_1 = SALT[1];
  private static final long SALT_2 = SALT[2];
  private static final long SALT_3 = SALT[3];

  private static final int BATCH = 128;

  // Each cell is 0, or a key's spread above its number plus one.
  private long[] cells;
  private long[] words;
  private int size;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  public HashIndex(int expectedSize) {
    int capacity = Math.max(expectedSize, 4);
    cells = new long[cellsFor(capacity)];
    words = new long[4 * capacity];
  }

  /** A hash code that users cannot predict. */
  public static int spread(Hash key) {
    return spread(key.w0(), key.w1(), key.w2(), key.w3());
  }

  private static int spread(long w0, long w1, long w2, long w3) {
    long mixed = fold(w0 ^ SALT_0, w1 ^ SALT_1) + fold(w2 ^ SALT_2, w3 ^ SALT_3);
    return (int) (mixed ^ (mixed >>> 32));
  }

  /** The key's number, which is the former {@link #size} if the key is new. */
  public int number(Hash key) {
    return number(key.w0(), key.w1(), key.w2(), key.w3(), spread(key));
  }

  /** {@link #number} for each of any number of keys in turn, faster. */
  public int[] numberAll(List<Hash> keys) {
    int[] numbers = new int[keys.size()];
    if (keys instanceof HashIndex other) {
      numberAll(other.words, numbers.length, numbers, 0);
      return numbers;
    }
    long[] batch = new long[4 * Math.min(BATCH, numbers.length)];
    for (int from = 0; from < numbers.length; from += BATCH) {
      int count = Math.min(BATCH, numbers.length - from);
      copy(keys, from, count, batch);
      numberAll(batch, count, numbers, from);
    }
    return numbers;
  }

  public int[] numberAll(Hash[] keys) {
    return numberAll(Arrays.asList(keys));
  }

  /** The same for keys of four words each, whose numbers go into an array from a place on. */
  public void numberAll(long[] keys, int count, int[] numbers, int first) {
    for (int from = 0; from < count; from += BATCH) {
      numberBatch(keys, from, Math.min(count, from + BATCH), numbers, first);
    }
  }

  private static void copy(List<Hash> keys, int from, int count, long[] to) {
    for (int i = 0; i < count; i++) {
      keys.get(from + i).write(to, 4 * i);
    }
  }

  /** Each number's place holds the key's spread meanwhile. */
  private void numberBatch(long[] keys, int from, int to, int[] numbers, int first) {
    for (int i = from, at = 4 * from; i < to; i++, at += 4) {
      numbers[first + i] = spread(keys[at], keys[at + 1], keys[at + 2], keys[at + 3]);
    }
    fetch(numbers, first + from, first + to);
    for (int i = from, at = 4 * from; i < to; i++, at += 4) {
      numbers[first + i] =
          number(keys[at], keys[at + 1], keys[at + 2], keys[at + 3], numbers[first + i]);
    }
  }

  /** Grows now, so that it need not while it holds up to so many. */
  public void reserve(int count) {
    if (4 * count > words.length) {
      words = Arrays.copyOf(words, 4 * count);
    }
    if (cellsFor(count) > cells.length) {
      moveTo(cellsFor(count));
    }
  }

  /** The key's number, or -1 if it has none. */
  public int find(Hash key) {
    return (int) cells[cellFor(key.w0(), key.w1(), key.w2(), key.w3(), spread(key))] - 1;
  }

  public boolean has(Hash key) {
    return find(key) >= 0;
  }

  @Override
  public Hash get(int number) {
    return Hash.read(words, 4 * number);
  }

  @Override
  public int size() {
    return size;
  }

  private int number(long w0, long w1, long w2, long w3, int spread) {
    int at = cellFor(w0, w1, w2, w3, spread);
    if (cells[at] != 0) {
      return (int) cells[at] - 1;
    }
    cells[at] = (long) spread << 32 | (size + 1);
    return append(w0, w1, w2, w3);
  }

  /** Fetches the first cell for each spread, and then the keys that are likely to match. */
  private void fetch(int[] spreads, int from, int to) {
    int mask = cells.length - 1;
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += cells[spreads[i] & mask];
    }
    for (int i = from; i < to; i++) {
      int spread = spreads[i];
      long cell = cells[spread & mask];
      int number = (int) (cell >>> 32) == spread ? (int) cell : 0;
      int at = 4 * Math.max(number - 1, 0);
      sum += words[at] + words[at + 3];
    }
    loaded = sum;
  }

  /** The cell that holds the key, or else the empty one that would. */
  private int cellFor(long w0, long w1, long w2, long w3, int spread) {
    int mask = cells.length - 1;
    int at = spread & mask;
    for (long cell = cells[at]; cell != 0; cell = cells[at]) {
      if ((int) (cell >>> 32) == spread && holds((int) cell - 1, w0, w1, w2, w3)) {
        break;
      }
      at = (at + 1) & mask;
    }
    return at;
  }

  private boolean holds(int number, long w0, long w1, long w2, long w3) {
    int at = 4 * number;
    return words[at] == w0 && words[at + 1] == w1 && words[at + 2] == w2 && words[at + 3] == w3;
  }

  private int append(long w0, long w1, long w2, long w3) {
    int at = 4 * size;
    if (at == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    words[at] = w0;
    words[at + 1] = w1;
    words[at + 2] = w2;
    words[at + 3] = w3;
    if (++size > cells.length / 4 * 3) {
      moveTo(2 * cells.length);
    }
    return size - 1;
  }

  private static int cellsFor(int count) {
    return Integer.highestOneBit(count + count / 2) * 2;
  }

  private void moveTo(int cellCount) {
    long[] old = cells;
    cells = new long[cellCount];
    int mask = cells.length - 1;
    for (long cell : old) {
      if (cell != 0) {
        int at = (int) (cell >>> 32) & mask;
        while (cells[at] != 0) {
          at = (at + 1) & mask;
        }
        cells[at] = cell;
      }
    }
  }

  private static long fold(long a, long b) {
    return (a * b) ^ Math.unsignedMultiplyHigh(a, b);
  }
}
