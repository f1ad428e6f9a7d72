package tollgate.state.store;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.protocol.StateTree;

/**
 * Walks a batch of paths in step, one level at a time, so that their cache misses overlap. A miss
 * costs some 150 ns alone and 10 ns in company, and a path has a dozen. The same goes for reads of
 * the disk, at a thousand times the scale.
 */
final class Paths {
  private static final int BATCH = 64;
  private static final int LINE_BYTES = 64;

  private final Tree tree;
  private final Cache cache;
  private final int[] digits = new int[BATCH];
  private final @Nullable Node[] reached = new Node[BATCH];

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  Paths(Tree tree, Cache cache) {
    this.tree = tree;
    this.cache = cache;
  }

  /** Runs an action for each key's index, in the tree's order, with the key's path at hand. */
  void forEach(Section section, Hash[] keys, IntConsumer action) {
    long[] order = new long[keys.length];
    Arrays.setAll(order, i -> keys[i].w0() >>> 33 << 32 | i);
    Arrays.sort(order);
    for (int start = 0; start < keys.length; start += BATCH) {
      int size = Math.min(BATCH, keys.length - start);
      Arrays.fill(reached, cache.child(tree.root(), section.ordinal()));
      boolean isDeeper = true;
      for (int depth = 0; isDeeper; depth++) {
        for (int i = 0; i < size; i++) {
          digits[i] = StateTree.digit(keys[(int) order[start + i]], depth);
        }
        isDeeper = descend(size);
      }
      touchPages(size);
      for (int i = 0; i < size; i++) {
        action.accept((int) order[start + i]);
      }
    }
  }

  /** Returns whether any path went on. */
  private boolean descend(int size) {
    boolean isDeeper = false;
    for (int i = 0; i < size; i++) {
      if (reached[i] instanceof Branch branch) {
        cache.expect(branch, digits[i]);
        loaded += branch.body[0] + branch.body[LINE_BYTES] + branch.body[Branch.HASHED_BYTES];
        isDeeper = true;
      }
    }
    for (int i = 0; i < size; i++) {
      if (reached[i] instanceof Branch branch) {
        reached[i] = cache.load(branch, digits[i]);
      }
    }
    return isDeeper;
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
