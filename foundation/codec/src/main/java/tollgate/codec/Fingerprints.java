package tollgate.codec;

import java.security.SecureRandom;

/**
 * A set of hashes that keeps 95 bits of each, in 14 to 21 bytes. The bits come from a strongly
 * universal function with a secret key. So whatever hashes are chosen, two are taken for the same
 * with a chance of one in 2<sup>95</sup>.
 */
public final class Fingerprints {
  /** Each 32 bits take a factor for each half of a hash's words, and a constant. */
  private static final int SECRETS_PER_PART = 9;

  private static final long[] SECRETS = new SecureRandom().longs(3 * SECRETS_PER_PART).toArray();

  // The first 63 bits and a one, or 0 in an empty cell; and the other 32.
  private long[] heads;
  private int[] tails;
  private int size;

  /** The heads again, for other threads, who must not see a table that is still being filled. */
  private volatile long[] shownHeads;

  public Fingerprints(int expectedSize) {
    heads = new long[8 + expectedSize / 7 * 8];
    tails = new int[heads.length];
    shownHeads = heads;
  }

  /** By 63 bits alone. Any thread may ask while one adds, and may miss what is being added. */
  public boolean mayHave(Hash key) {
    long[] shown = shownHeads;
    long head = headOf(key);
    int at = (int) Math.unsignedMultiplyHigh(head, shown.length);
    for (int left = shown.length; left > 0 && shown[at] != head; left--) {
      if (shown[at] == 0) {
        return false;
      }
      at = at + 1 == shown.length ? 0 : at + 1;
    }
    return true;
  }

  public boolean has(Hash key) {
    return heads[cellFor(headOf(key), tailOf(key))] != 0;
  }

  /** Returns whether it is new. */
  public boolean add(Hash key) {
    boolean isNew = put(headOf(key), tailOf(key));
    if (isNew && ++size > heads.length / 8 * 7) {
      grow();
    }
    return isNew;
  }

  public void prefetch(Hash key, Prefetch prefetch) {
    prefetch.add(heads, firstCellFor(headOf(key)));
  }

  public int size() {
    return size;
  }

  /** What it takes of the heap. */
  public long bytes() {
    return (long) heads.length * (Long.BYTES + Integer.BYTES);
  }

  interface Visitor {
    void accept(long head, int tail);
  }

  int cells() {
    return heads.length;
  }

  /** Visits at least all whose search would begin in so many cells. */
  void forEachNear(int firstCell, int count, Visitor visitor) {
    for (int i = 0, at = firstCell;
        i < count || heads[at] != 0;
        i++, at = (at + 1) % heads.length) {
      if (heads[at] != 0) {
        visitor.accept(heads[at], tails[at]);
      }
    }
  }

  private boolean put(long head, int tail) {
    int at = cellFor(head, tail);
    boolean isNew = heads[at] == 0;
    heads[at] = head;
    tails[at] = tail;
    return isNew;
  }

  private void grow() {
    long[] oldHeads = heads;
    int[] oldTails = tails;
    heads = new long[oldHeads.length / 2 * 3];
    tails = new int[heads.length];
    for (int at = 0; at < oldHeads.length; at++) {
      if (oldHeads[at] != 0) {
        put(oldHeads[at], oldTails[at]);
      }
    }
    shownHeads = heads;
  }

  /** The cell that holds a fingerprint, or else the empty one that would. */
  private int cellFor(long head, int tail) {
    int at = firstCellFor(head);
    while (heads[at] != 0 && (heads[at] != head || tails[at] != tail)) {
      at = at + 1 == heads.length ? 0 : at + 1;
    }
    return at;
  }

  private int firstCellFor(long head) {
    return (int) Math.unsignedMultiplyHigh(head, heads.length);
  }

  static int tailOf(Hash key) {
    return part(key, 2);
  }

  static long headOf(Hash key) {
    return (long) part(key, 0) << Integer.SIZE | Integer.toUnsignedLong(part(key, 1)) | 1;
  }

  /** Multilinear hashing: the top half of a sum of products. */
  private static int part(Hash key, int number) {
    int at = number * SECRETS_PER_PART;
    long sum = SECRETS[at] + times(key.w0(), at + 1) + times(key.w1(), at + 3);
    return (int) ((sum + times(key.w2(), at + 5) + times(key.w3(), at + 7)) >>> Integer.SIZE);
  }

  private static long times(long word, int at) {
    return SECRETS[at] * (word >>> Integer.SIZE) + SECRETS[at + 1] * (word & 0xFFFF_FFFFL);
  }
}
