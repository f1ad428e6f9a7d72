package tollgate.codec;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * A few numbers for each recently used hash, in flat arrays, so a use leaves the collector nothing
 * to copy or to scan. New rows are written one after another. It serves one thread.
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

  /** Where in a row the pin is, or {@link #ABSENT}. */
  private final int pinAt;

  private Generation young;
  private Generation old;
  private int youngMax;

  // Written so that the compiler keeps the loads.
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  public RecentRows(int rowsMin, int fields) {
    this(rowsMin, fields, ABSENT);
  }

  /** The same, but a row is never forgotten while its field {@code pin} is not zero. */
  public RecentRows(int rowsMin, int fields, int pin) {
    this.rowsMin = rowsMin;
    this.youngMax = rowsMin;
    this.width = KEY_WORDS + fields;
    this.pinAt = pin == ABSENT ? ABSENT : KEY_WORDS + pin;
    this.young = new Generation(width);
    this.old = new Generation(width);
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
    long[] mixes = new long[items.size()];
    for (int i = 0; i < mixes.length; i++) {
      Hash key = keyOf.apply(items.get(i));
      mixes[i] = mix(key.w0(), key.w1(), key.w2(), key.w3());
    }
    long sum = 0;
    for (long mixed : mixes) {
      sum += young.firstCell(mixed) + old.firstCell(mixed);
    }
    for (long mixed : mixes) {
      sum += young.touchRow(mixed) + old.touchRow(mixed);
    }
    loaded = sum;
  }

  /** The keys of the rows whose pins are not zero, and pass a test. It reads every row. */
  public List<Hash> pinned(LongPredicate test) {
    List<Hash> keys = new ArrayList<>();
    for (Generation each : List.of(old, young)) {
      for (int at = 0; at < each.count * width; at += width) {
        if (each.words[at + pinAt] != 0 && test.test(each.words[at + pinAt])) {
          keys.add(Hash.read(each.words, at));
        }
      }
    }
    return keys;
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

  /** A hash takes four fields. */
  public Hash getHash(int row, int firstField) {
    return Hash.read(young.words, row * width + KEY_WORDS + firstField);
  }

  public void setHash(int row, int firstField, Hash value) {
    value.write(young.words, row * width + KEY_WORDS + firstField);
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
    if (young.count == youngMax) {
      return turnOver(key, mixed, earlier);
    }
    row = young.add(key, mixed);
    if (earlier != ABSENT) {
      System.arraycopy(old.words, earlier * width, young.words, row * width, width);
      if (pinAt != ABSENT) {
        old.words[earlier * width + pinAt] = 0;
      }
    }
    return row;
  }

  /** Forgets the old generation but for its pinned rows and this key's, and returns the latter. */
  private int turnOver(Hash key, long mixed, int earlier) {
    Generation spent = old;
    old = young;
    young = spent;
    int own = ABSENT;
    int kept = 0;
    for (int row = 0; row < spent.count; row++) {
      if (row == earlier || (pinAt != ABSENT && spent.words[row * width + pinAt] != 0)) {
        own = row == earlier ? kept : own;
        System.arraycopy(spent.words, row * width, spent.words, kept++ * width, width);
      }
    }
    young.keepFirst(kept);
    youngMax = Math.max(rowsMin, 2 * (own == ABSENT ? kept : kept - 1) + 1);
    return own == ABSENT ? young.add(key, mixed) : own;
  }

  private static long mix(long w0, long w1, long w2, long w3) {
    return fold(w0 ^ SALT[0], w1 ^ SALT[1]) + fold(w2 ^ SALT[2], w3 ^ SALT[3]);
  }

  private static long fold(long a, long b) {
    return Math.multiplyHigh(a, b) ^ (a * b);
  }

  /** Rows in the order of their coming, and an open table of them that is at most half full. */
  private static final class Generation {
    final int width;

    /** Each is 0, or a tag in the bits above the mask, and below it a row's number plus one. */
    int[] cells = new int[2];

    long[] words;
    int count;

    Generation(int width) {
      this.width = width;
      this.words = new long[width];
    }

    int find(Hash key, long mixed) {
      int mask = cells.length - 1;
      for (int place = (int) mixed & mask; cells[place] != 0; place = (place + 1) & mask) {
        int row = rowIn(cells[place], mixed);
        int at = row * width;
        if (row >= 0
            && words[at] == key.w0()
            && words[at + 1] == key.w1()
            && words[at + 2] == key.w2()
            && words[at + 3] == key.w3()) {
          return row;
        }
      }
      return ABSENT;
    }

    int firstCell(long mixed) {
      return cells[(int) mixed & (cells.length - 1)];
    }

    long touchRow(long mixed) {
      int at = Math.max(0, rowIn(firstCell(mixed), mixed)) * width;
      return words[at] + words[at + width / 2] + words[at + width - 1];
    }

    int add(Hash key, long mixed) {
      if (2 * count == cells.length) {
        cells = new int[2 * cells.length];
        words = Arrays.copyOf(words, 2 * words.length);
        keepFirst(count);
      }
      key.write(words, count * width);
      for (int field = KEY_WORDS; field < width; field++) {
        words[count * width + field] = 0;
      }
      enter(count, mixed);
      return count++;
    }

    void keepFirst(int rows) {
      Arrays.fill(cells, 0);
      count = rows;
      for (int row = 0, at = 0; row < rows; row++, at += width) {
        enter(row, mix(words[at], words[at + 1], words[at + 2], words[at + 3]));
      }
    }

    private void enter(int row, long mixed) {
      int mask = cells.length - 1;
      int place = (int) mixed & mask;
      while (cells[place] != 0) {
        place = (place + 1) & mask;
      }
      cells[place] = tagOf(mixed) | (row + 1);
    }

    /** Negative unless the cell has that tag. */
    private int rowIn(int cell, long mixed) {
      int number = cell ^ tagOf(mixed);
      return (number & -cells.length) == 0 ? number - 1 : ABSENT;
    }

    private int tagOf(long mixed) {
      return (int) (mixed >>> Integer.SIZE) & -cells.length;
    }
  }
}
