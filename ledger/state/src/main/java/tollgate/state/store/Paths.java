package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import tollgate.codec.Hash;
import tollgate.protocol.StateTree;

/**
 * Walks a batch of paths in step, one level at a time, so that their cache misses overlap. A miss
 * costs some 200 ns alone and 10 ns in company, and a path has four or five.
 */
final class Paths {
  static final int BATCH = 64;

  private static final int DIGIT_BITS = Integer.numberOfTrailingZeros(FAN_OUT);
  private static final int LINE_BYTES = 64;
  private static final int LEAF_LINES = 6;

  final Hash[] keys = new Hash[BATCH];
  final int[] leaves = new int[BATCH];

  private final Nodes nodes;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  Paths(Nodes nodes) {
    this.nodes = nodes;
  }

  /**
   * The nodes that paths start from, for the given number of keys: a level of the tree with no more
   * nodes than that, in order. A leaf above that level fills the places of all that lie below it.
   */
  int[] level(int root, Section section, int keyCount) {
    int[] level = {nodes.child(root, section.ordinal())};
    while (level.length <= keyCount / FAN_OUT) {
      int[] next = new int[FAN_OUT * level.length];
      for (int i = 0; i < next.length; i++) {
        int above = level[i / FAN_OUT];
        next[i] = Nodes.isBranch(above) ? nodes.child(above, i % FAN_OUT) : above;
      }
      level = next;
    }
    return level;
  }

  /** Finds and fetches the leaves of the first keys. A writer needs the branches whole, too. */
  void descend(int[] level, int count, boolean isForWriting) {
    int bits = Integer.numberOfTrailingZeros(level.length);
    for (int i = 0; i < count; i++) {
      leaves[i] = level[(int) (keys[i].w0() >>> Integer.SIZE >>> (Integer.SIZE - bits))];
    }
    boolean isDeeper = true;
    for (int depth = bits / DIGIT_BITS; isDeeper; depth++) {
      if (isForWriting && depth > 0) {
        fetch(count, 3);
      }
      isDeeper = false;
      for (int i = 0; i < count; i++) {
        if (Nodes.isBranch(leaves[i])) {
          leaves[i] = nodes.child(leaves[i], StateTree.digit(keys[i], depth));
          isDeeper = true;
        }
      }
    }
    fetch(count, LEAF_LINES);
  }

  /** Its addresses do not depend on a page's length, which would be one more miss to wait for. */
  private void fetch(int count, int lines) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int address = Math.abs(leaves[i]);
      byte[] page = nodes.arena.page(address);
      for (int line = 0; line < lines; line++) {
        sum += page[(Arena.offset(address) + LINE_BYTES * line) & (Arena.PAGE_BYTES - 1)];
      }
    }
    loaded = sum;
  }
}
