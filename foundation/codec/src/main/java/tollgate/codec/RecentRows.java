package tollgate.codec;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * A few numbers for each recently used hash, in flat arrays, so a use leaves the collector nothing
 * to copy or to scan. It serves one thread.
 *
 * <p>Rows live in two generations. When the young one is full the old one is forgotten, and a row
 * that is used moves to the young one. So the last {@code rowsMin} are always kept, and never over
 * twice as many. What is kept does not depend on the salt, so a simulation replays exactly.
 *
 * <p>A row's number holds only until another key is looked up.
 */
public final class RecentRows {
  public static final int ABSENT = -1;

  private static final int KEY_WORDS = 4;

  /** Secret, so that no one can choose keys that collide. */
  private static final long[] SALT = new SecureRandom().longs(KEY_WORDS).toArray();

  private final int rowsMin;
  private final int width;
  private Generation young;
  private Generation old;

  // Written so that the compiler keeps the loads.
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  public RecentRows(int rowsMin, int fields) {
    this.rowsMin = rowsMin;
    this.width = KEY_WORDS + fields;
    this.young = new Generation(2, width);
    this.old = new Generation(2, width);
  }

  /** Its row, or {@link #ABSENT}. */
  public int find(Hash key) {
    return lookUp(key, /* mayAdd= */ false);
  }

  /** Its row, whose fields are zero if it is new. */
  public int open(Hash key) {
    return lookUp(key, /* mayAdd= */ true);
  }

  /** Warms the cache for the keys of some items, which are about to be looked up. */
  public <T> void prefetch(List<T> items, Function<T, Hash> keyOf) {
    int[] places = new int[items.size()];
    for (int i = 0; i < places.length; i++) {
      Hash key = keyOf.apply(items.get(i));
      places[i] = (int) mix(key.w0(), key.w1(), key.w2(), key.w3());
    }
    long sum = 0;
    for (int place : places) {
      int row = place & (young.tags.length - 1);
      sum += young.tags[row] + old.tags[place & (old.tags.length - 1)];
      sum += young.words[row * width] + young.words[row * width + width - 1];
    }
    loaded = sum;
  }

  public long get(int row, int field) {
    return young.words[row * width + KEY_WORDS + field];
  }

  public void set(int row, int field, long value) {
    young.words[row * width + KEY_WORDS + field] = value;
  }

  public double getDouble(int row, int field) {
    return Double.longBitsToDouble(get(row, field));
  }

  public void setDouble(int row, int field, double value) {
    set(row, field, Double.doubleToRawLongBits(value));
  }

  private int lookUp(Hash key, boolean mayAdd) {
    long mixed = mix(key.w0(), key.w1(), key.w2(), key.w3());
    int row = young.find(key, mixed);
    if (row != ABSENT) {
      return row;
    }
    int earlier = old.find(key, mixed);
    if (earlier == ABSENT && !mayAdd) {
      return ABSENT;
    }
    // Making room may forget the old generation, but leaves its words as they are.
    long[] earlierWords = old.words;
    makeRoom();
    row = young.claim(mixed);
    int at = row * width;
    if (earlier == ABSENT) {
      young.words[at] = key.w0();
      young.words[at + 1] = key.w1();
      young.words[at + 2] = key.w2();
      young.words[at + 3] = key.w3();
      Arrays.fill(young.words, at + KEY_WORDS, at + width, 0);
    } else {
      System.arraycopy(earlierWords, earlier * width, young.words, at, width);
    }
    return row;
  }

  private void makeRoom() {
    if (young.count == rowsMin) {
      Generation forgotten = old;
      old = young;
      young = forgotten;
      Arrays.fill(young.tags, (byte) 0);
      young.count = 0;
    }
    if (2 * young.count == young.tags.length) {
      young = young.doubled();
    }
  }

  private static long mix(long w0, long w1, long w2, long w3) {
    return fold(w0 ^ SALT[0], w1 ^ SALT[1]) + fold(w2 ^ SALT[2], w3 ^ SALT[3]);
  }

  private static long fold(long a, long b) {
    return Math.multiplyHigh(a, b) ^ (a * b);
  }

  /** An open table that is at most half full. Most misses end among its tags, which stay cached. */
  private static final class Generation {
    final int width;
    final byte[] tags;
    final long[] words;
    int count;

    Generation(int slots, int width) {
      this.width = width;
      this.tags = new byte[slots];
      this.words = new long[slots * width];
    }

    int find(Hash key, long mixed) {
      int mask = tags.length - 1;
      for (int row = (int) mixed & mask; tags[row] != 0; row = (row + 1) & mask) {
        int at = row * width;
        if (tags[row] == tagOf(mixed)
            && words[at] == key.w0()
            && words[at + 1] == key.w1()
            && words[at + 2] == key.w2()
            && words[at + 3] == key.w3()) {
          return row;
        }
      }
      return ABSENT;
    }

    int claim(long mixed) {
      int mask = tags.length - 1;
      int row = (int) mixed & mask;
      while (tags[row] != 0) {
        row = (row + 1) & mask;
      }
      tags[row] = tagOf(mixed);
      count++;
      return row;
    }

    Generation doubled() {
      Generation larger = new Generation(2 * tags.length, width);
      for (int row = 0; row < tags.length; row++) {
        int at = row * width;
        if (tags[row] != 0) {
          int to = larger.claim(mix(words[at], words[at + 1], words[at + 2], words[at + 3]));
          System.arraycopy(words, at, larger.words, to * width, width);
        }
      }
      return larger;
    }

    private static byte tagOf(long mixed) {
      return (byte) (mixed >>> 57 | 0x80);
    }
  }
}
