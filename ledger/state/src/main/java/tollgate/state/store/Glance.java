package tollgate.state.store;

import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * Reads the keys whose pages are in memory, many in step, so that their cache misses overlap.
 *
 * <p>Another thread may change the tree meanwhile. That is sound for keys which the other leaves
 * alone: a node is whole before it is attached or listed, one that is replaced keeps its entries,
 * and a page changes only under its lock.
 */
final class Glance {
  /** The most keys that it takes at once. */
  static final int TOGETHER = 64;

  private final Branch root;
  private final Shortcuts shortcuts;
  private final Section section;
  private final Hash[] keys;
  private final boolean isBesideWriter;
  private final int from;
  private final @Nullable Node[] nodes;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  /** At the keys from an index on. */
  Glance(Tree tree, Section section, Hash[] keys, int from, boolean isBesideWriter) {
    this.root = tree.root();
    this.shortcuts = tree.shortcuts();
    this.section = section;
    this.keys = keys;
    this.isBesideWriter = isBesideWriter;
    this.from = from;
    this.nodes = new Node[Math.min(keys.length - from, TOGETHER)];
  }

  /**
   * Shows the page of each key that it may hold, with the key's index.
   *
   * @return a bit for each key whose way leads to the disk, the lowest for the first
   */
  long show(ObjIntConsumer<Page> reader) {
    long unlisted = 0;
    for (int i = 0; i < nodes.length; i++) {
      nodes[i] = shortcuts.find(section, keys[from + i]);
      unlisted |= nodes[i] == null ? 1L << i : 0;
    }
    long onDisk = descend(unlisted);
    touchPages();
    for (int i = 0; i < nodes.length; i++) {
      if (nodes[i] instanceof Page page) {
        if (isBesideWriter) {
          page.show(reader, from + i);
        } else {
          reader.accept(page, from + i);
        }
      }
    }
    return onDisk;
  }

  /** Takes and returns a bit for each of some keys. */
  private long descend(long chosen) {
    long onDisk = 0;
    long underWay = chosen;
    for (int depth = Section.ROOT_DEPTH; underWay != 0; depth++) {
      for (long rest = underWay; rest != 0; rest &= rest - 1) {
        int i = Long.numberOfTrailingZeros(rest);
        Node node = depth == Section.ROOT_DEPTH ? root : nodes[i];
        if (node instanceof Branch branch) {
          int slot = section.slotOf(keys[from + i], depth);
          Cache.noteUse(branch);
          nodes[i] = branch.loaded(slot);
          onDisk |= nodes[i] == null && branch.wasUnloaded(slot) ? 1L << i : 0;
          continue;
        }
        underWay &= ~(1L << i);
        // A writer could drop it first.
        if (node instanceof Page page && !isBesideWriter) {
          shortcuts.add(keys[from + i], page);
        }
      }
    }
    return onDisk;
  }

  private void touchPages() {
    int sum = 0;
    for (int i = 0; i < nodes.length; i++) {
      if (nodes[i] instanceof Page page) {
        sum += page.touch() + page.depth;
      }
    }
    for (int i = 0; i < nodes.length; i++) {
      if (nodes[i] instanceof Page page) {
        Cache.noteUse(page);
        if (page.mayHold(keys[from + i])) {
          sum += page.touchHeads();
        } else {
          nodes[i] = null;
        }
      }
    }
    for (int i = 0; i < nodes.length; i++) {
      if (nodes[i] instanceof Page page) {
        sum += page.touchToRead(keys[from + i]);
      }
    }
    loaded += sum;
  }
}
