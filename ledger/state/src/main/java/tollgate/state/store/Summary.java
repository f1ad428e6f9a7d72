package tollgate.state.store;

import tollgate.protocol.StateTree;

/**
 * What a branch knows of a subtree without loading it, packed in a long: its weight, its number of
 * entries as far as a leaf's limit matters, and the kinds of record in it. An empty one's is 0.
 */
final class Summary {
  static final long EMPTY = 0;

  private static final int KIND_BITS = 16;
  private static final int COUNT_BITS = 4;
  private static final int MANY = StateTree.LEAF_ENTRIES_MAX + 1;

  private Summary() {}

  static long of(long weight, int count, int kinds) {
    return (weight << COUNT_BITS | Math.min(count, MANY)) << KIND_BITS | kinds;
  }

  static long sum(long a, long b, long c, long d) {
    return of(
        weight(a) + weight(b) + weight(c) + weight(d),
        count(a) + count(b) + count(c) + count(d),
        kinds(a | b | c | d));
  }

  /** About the bytes that it takes in a snapshot. */
  static long weight(long summary) {
    return summary >>> (KIND_BITS + COUNT_BITS);
  }

  static boolean isLeaf(long summary) {
    return count(summary) < MANY;
  }

  static boolean has(long summary, RecordKind kind) {
    return (kinds(summary) & 1 << kind.ordinal()) != 0;
  }

  static boolean hasRecords(long summary) {
    return kinds(summary) != 0;
  }

  private static int count(long summary) {
    return (int) (summary >>> KIND_BITS) & ((1 << COUNT_BITS) - 1);
  }

  private static int kinds(long summary) {
    return (int) summary & ((1 << KIND_BITS) - 1);
  }
}
