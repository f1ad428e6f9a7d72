package tollgate.state.store;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * Reads the tree while another thread changes it. That is sound for keys which the other leaves
 * alone: a node is whole before it is attached, one that is replaced keeps its entries, and a page
 * changes only under its lock. It loads nothing, and gives up where a node is only on the disk.
 */
final class Glance {
  /** So many paths are walked in step, so that their cache misses overlap. */
  private static final int TOGETHER = 64;

  private final @Nullable Node[] nodes;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  private Glance(int count) {
    nodes = new Node[Math.min(count, TOGETHER)];
  }

  /** Shows the page of each key that has one, under its lock. Returns false if it gave up. */
  static boolean at(Branch root, Section section, Hash[] keys, ObjIntConsumer<Page> reader) {
    Glance glance = new Glance(keys.length);
    for (int from = 0; from < keys.length; from += TOGETHER) {
      int count = Math.min(TOGETHER, keys.length - from);
      if (!glance.descend(root, section, keys, from, count)) {
        return false;
      }
      glance.touchPages(keys, from, count);
      for (int i = 0; i < count; i++) {
        if (glance.nodes[i] instanceof Page page) {
          page.show(reader, from + i);
        }
      }
    }
    return true;
  }

  private boolean descend(Branch root, Section section, Hash[] keys, int from, int count) {
    Arrays.fill(nodes, root);
    boolean hasBranches = true;
    for (int depth = Section.ROOT_DEPTH; hasBranches; depth++) {
      hasBranches = false;
      for (int i = 0; i < count; i++) {
        if (nodes[i] instanceof Branch branch) {
          int slot = section.slotOf(keys[from + i], depth);
          Cache.noteUse(branch);
          nodes[i] = branch.loaded(slot);
          if (nodes[i] == null && branch.wasUnloaded(slot)) {
            return false;
          }
          hasBranches = true;
        }
      }
    }
    return true;
  }

  /** A page may change meanwhile, so only its array's own length counts. */
  private void touchPages(Hash[] keys, int from, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      if (nodes[i] instanceof Page page) {
        Cache.noteUse(page);
        byte[] body = page.body;
        sum += body.length == 0 ? 0 : body[Math.min(page.guess(keys[from + i]), body.length - 1)];
      }
    }
    loaded += sum;
  }
}
