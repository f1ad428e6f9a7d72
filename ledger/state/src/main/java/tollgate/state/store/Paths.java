package tollgate.state.store;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.protocol.StateTree;

/**
 * Walks a batch of paths in step, one level at a time, so that their cache misses overlap. A miss
 * costs some 150 ns alone and 10 ns in company, and a path has a dozen.
 */
final class Paths {
  private static final int BATCH = 32;
  private static final int LINE_BYTES = 64;

  private final @Nullable Node[] reached = new Node[BATCH];

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  /** Runs an action for each key's index, in the tree's order, with the key's path at hand. */
  void forEach(Tree tree, Section section, Hash[] keys, IntConsumer action) {
    long[] order = new long[keys.length];
    Arrays.setAll(order, i -> keys[i].w0() >>> 33 << 32 | i);
    Arrays.sort(order);
    for (int start = 0; start < keys.length; start += BATCH) {
      int size = Math.min(BATCH, keys.length - start);
      Arrays.fill(reached, tree.root().loaded(section.ordinal()));
      boolean isDeeper = true;
      for (int depth = 0; isDeeper; depth++) {
        isDeeper = false;
        for (int i = 0; i < size; i++) {
          if (reached[i] instanceof Branch branch) {
            reached[i] = branch.loaded(StateTree.digit(keys[(int) order[start + i]], depth));
            loaded += branch.body[0] + branch.body[LINE_BYTES] + branch.body[Branch.HASHED_BYTES];
            isDeeper = true;
          }
        }
      }
      touchPages(size);
      for (int i = 0; i < size; i++) {
        action.accept((int) order[start + i]);
      }
    }
  }

  private void touchPages(int size) {
    int sum = 0;
    for (int i = 0; i < size; i++) {
      Node page = reached[i];
      for (int at = 0; page != null && at < page.length; at += LINE_BYTES) {
        sum += page.body[at];
      }
    }
    loaded = sum;
  }
}
