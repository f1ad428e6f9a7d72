package tollgate.state.store;

import java.util.Arrays;

/**
 * Where each record of a page begins. Records differ in size, so without this a search waits for
 * one cache miss after another, one for each record that it passes.
 *
 * <p>It is a bare array, to spare a miss itself: the count, and then for each record its offset
 * above a byte that rises with its key. It is only ever in memory.
 */
final class Directory {
  static final int[] EMPTY = {0};

  /** Below this depth a key's first word has no byte left, and all count as 0. */
  private static final int DEPTH_MAX = (Long.SIZE - Byte.SIZE) / 2;

  private Directory() {}

  /** Lists a page's records anew from an offset on. It returns the same array if they fit. */
  static int[] renewed(int[] directory, Page page, int from) {
    int[] slots = directory;
    int count = slots[0];
    while (count > 0 && offsetAt(slots, count - 1) >= from) {
      count--;
    }
    for (int at = from; at < page.length; at = page.next(at)) {
      slots = ++count < slots.length ? slots : Arrays.copyOf(slots, count + 4 + count / 2);
      slots[count] = at << Byte.SIZE | rankOf(Words.get(page.body, at), page.depth);
    }
    if (slots[0] != count) {
      slots[0] = count;
    }
    return slots;
  }

  /** Any thread may ask, though what it hears is only sure under the page's lock. */
  static int count(int[] directory) {
    return Math.min(directory[0], directory.length - 1);
  }

  static int offsetAt(int[] directory, int index) {
    return directory[1 + index] >>> Byte.SIZE;
  }

  /** How many of the first records surely come before a key. */
  static int countBefore(int[] directory, long firstWord, int depth) {
    int rank = rankOf(firstWord, depth);
    int before = 0;
    for (int i = count(directory); i > 0; i--) {
      before += ((directory[i] & 0xFF) - rank) >>> (Integer.SIZE - 1);
    }
    return before;
  }

  private static int rankOf(long firstWord, int depth) {
    return depth > DEPTH_MAX ? 0 : (int) (firstWord << (2 * depth) >>> (Long.SIZE - Byte.SIZE));
  }
}
