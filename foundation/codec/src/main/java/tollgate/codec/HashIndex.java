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
    long mixed =
        fold(key.w0() ^ SALT_0, key.w1() ^ SALT_1) + fold(key.w2() ^ SALT_2, key.w3() ^ SALT_3);
    return (int) (mixed ^ (mixed >>> 32));
  }

  /** The key's number, which is the former {@link #size} if the key is new. */
  public int number(Hash key) {
    return number(key, spread(key));
  }

  /** {@link #number} for each of any number of keys in turn, faster. */
  public int[] numberAll(List<Hash> keys) {
    int[] numbers = new int[keys.size()];
    for (int from = 0; from < numbers.length; from += BATCH) {
      List<Hash> batch = keys.subList(from, Math.min(from + BATCH, numbers.length));
      System.arraycopy(numberAll(batch.toArray(Hash[]::new)), 0, numbers, from, batch.size());
    }
    return numbers;
  }

  /** {@link #number} for each of a few hundred keys in turn, faster. */
  public int[] numberAll(Hash[] keys) {
    int[] spreads = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      spreads[i] = spread(keys[i]);
    }
    fetch(spreads);
    int[] numbers = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      numbers[i] = number(keys[i], spreads[i]);
    }
    return numbers;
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
    return (int) cells[cellFor(key, spread(key))] - 1;
  }

  public boolean has(Hash key) {
    return cells[cellFor(key, spread(key))] != 0;
  }

  @Override
  public Hash get(int number) {
    return Hash.read(words, 4 * number);
  }

  @Override
  public int size() {
    return size;
  }

  private int number(Hash key, int spread) {
    int at = cellFor(key, spread);
    if (cells[at] != 0) {
      return (int) cells[at] - 1;
    }
    cells[at] = (long) spread << 32 | (size + 1);
    return append(key);
  }

  /** Fetches the first cell for each spread, and then the keys that are likely to match. */
  private void fetch(int[] spreads) {
    int mask = cells.length - 1;
    long sum = 0;
    for (int spread : spreads) {
      sum += cells[spread & mask];
    }
    for (int spread : spreads) {
      long cell = cells[spread & mask];
      int number = (int) (cell >>> 32) == spread ? (int) cell : 0;
      int at = 4 * Math.max(number - 1, 0);
      sum += words[at] + words[at + 3];
    }
    loaded = sum;
  }

  /** The cell that holds the key, or else the empty one that would. */
  private int cellFor(Hash key, int spread) {
    int mask = cells.length - 1;
    int at = spread & mask;
    for (long cell = cells[at]; cell != 0; cell = cells[at]) {
      if ((int) (cell >>> 32) == spread && holds((int) cell - 1, key)) {
        break;
      }
      at = (at + 1) & mask;
    }
    return at;
  }

  private boolean holds(int number, Hash key) {
    int at = 4 * number;
    return words[at] == key.w0()
        && words[at + 1] == key.w1()
        && words[at + 2] == key.w2()
        && words[at + 3] == key.w3();
  }

  private int append(Hash key) {
    int at = 4 * size;
    if (at == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    key.write(words, at);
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
