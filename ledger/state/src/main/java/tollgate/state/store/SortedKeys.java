package tollgate.state.store;

import org.jspecify.annotations.Nullable;
import tollgate.codec.EvenSort;
import tollgate.codec.Hash;

/** A batch's keys in their order, in which those of any subtree are a range. */
final class SortedKeys {
  /** How many of a key's digits are beside its index. */
  private static final int PACKED_DIGITS = 15;

  final Section section;
  private final Hash[] keys;
  private final long[] order;
  private final long height;
  private final long @Nullable [] heights;

  /** Each is changed, if at all, at its own height or else at the common one. */
  SortedKeys(Section section, Hash[] keys, long height, long @Nullable [] heights) {
    this.section = section;
    this.keys = keys;
    this.height = height;
    this.heights = heights;
    this.order = new long[keys.length];
    for (int i = 0; i < keys.length; i++) {
      order[i] = keys[i].w0() >>> (Long.SIZE - 2 * PACKED_DIGITS) << Integer.SIZE | i;
    }
    EvenSort.sort(order, order.length);
    for (int next = 1; next < order.length; next++) {
      for (int at = next; at > 0 && isMisplaced(at); at--) {
        long moved = order[at];
        order[at] = order[at - 1];
        order[at - 1] = moved;
      }
    }
  }

  int size() {
    return order.length;
  }

  /** Where a key was before sorting. */
  int indexAt(int at) {
    return (int) order[at];
  }

  Hash keyAt(int at) {
    return keys[indexAt(at)];
  }

  /** Which child of a branch at some depth leads to a key. */
  int slotAt(int at, int depth) {
    return depth >= 0 && depth < PACKED_DIGITS
        ? (int) (order[at] >>> (Integer.SIZE + 2 * (PACKED_DIGITS - 1 - depth))) & 3
        : section.slotOf(keyAt(at), depth);
  }

  /** Where the keys of a range end that are under the same child as its first. */
  int endOfSlot(int from, int to, int depth) {
    int slot = slotAt(from, depth);
    int end = from + 1;
    while (end < to && slotAt(end, depth) == slot) {
      end++;
    }
    return end;
  }

  long latestHeight(int from, int to) {
    long latest = height;
    for (int at = from; heights != null && at < to; at++) {
      latest = Math.max(latest, heights[indexAt(at)]);
    }
    return latest;
  }

  private boolean isMisplaced(int at) {
    return (order[at] ^ order[at - 1]) >>> Integer.SIZE == 0
        && keyAt(at).compareTo(keyAt(at - 1)) < 0;
  }
}
