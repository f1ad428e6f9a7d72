package tollgate.state.store;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Loads the writer's nodes, and evicts those not used lately, by a clock that goes round. Once it
 * is full, most pages that are loaded go again at the next commit. So traffic aimed at cold state
 * neither pushes out what is hot, nor lives long enough to cost the collector anything.
 */
final class Cache extends Sweep {
  /** A branch is small and saves a read to many keys, so it outlasts a page. */
  private static final byte BRANCH_CREDIT = 12;

  /** A full cache keeps one in so many of the pages that it loads, and so soon has any hot one. */
  private static final int ADMISSION_ODDS = 16;

  final Shortcuts shortcuts = new Shortcuts();

  private final Storage storage;

  // Threads may load at once, each in its own subtree. A race on this only moves the odds.
  private int pagesLoaded;
  private boolean hasVisitors;

  /** The memory of all loaded nodes below the writer's root. */
  private final AtomicLong bytes = new AtomicLong();

  Cache(Storage storage) {
    this.storage = storage;
  }

  /** The memory of a node and all that is loaded below it. */
  static long loadedBytes(Node node) {
    long total = node.heapBytes();
    for (int i = 0; i < node.childCount(); i++) {
      Node child = node.loaded(i);
      total += child == null ? 0 : loadedBytes(child);
    }
    return total;
  }

  long bytes() {
    return bytes.get();
  }

  void grow(long moreBytes) {
    if (moreBytes != 0) {
      bytes.addAndGet(moreBytes);
    }
  }

  /** The child, if there is one, which counts as used. */
  @Nullable Node child(Node parent, int index) {
    Node child = load(parent, index);
    if (child != null) {
      noteUse(child);
    }
    return child;
  }

  /** Any thread may, since a race only moves an eviction. Most write nothing that others read. */
  static void noteUse(Node node) {
    byte credit = node instanceof Branch ? BRANCH_CREDIT : 1;
    if (node.credit != credit) {
      node.credit = credit;
    }
  }

  @Nullable Node load(Node parent, int index) {
    Node child = parent.loaded(index);
    if (child == null && (child = parent.peek(index, storage.log())) != null) {
      child.generation = parent.generation;
      parent.attach(index, child);
      grow(child.heapBytes());
      child.isVisitor =
          bytes() > storage.cacheBytes()
              && !(child instanceof Branch)
              && ++pagesLoaded % ADMISSION_ODDS != 0;
      if (child.isVisitor) {
        hasVisitors = true;
      }
    }
    parent.usedChildren |= (short) (1 << index);
    return child;
  }

  /** Starts fetching a child that is only on the disk. */
  void expect(Node parent, int index) {
    parent.expect(index, storage.log());
  }

  /** Evicts down to the limit. No hash may be stale. */
  void trim(Branch root) {
    shortcuts.fit(root, storage.cacheBytes());
    if (hasVisitors) {
      dismissVisitors(root);
      hasVisitors = false;
    }
    while (!shouldStop()) {
      resume(root);
    }
  }

  @Override
  boolean shouldStop() {
    return bytes() <= storage.cacheBytes();
  }

  @Override
  @Nullable Node enter(Node parent, int index) {
    return parent.loaded(index);
  }

  @Override
  void leave(Node parent, int index, Node child) {
    if (child.credit > 0) {
      child.credit--;
    } else {
      evict(parent, index, child);
    }
  }

  /** Does nothing while it has a child in memory. */
  private void evict(Node parent, int index, Node child) {
    for (int i = 0; i < child.childCount(); i++) {
      if (child.loaded(i) != null) {
        return;
      }
    }
    if (!child.isSaved()) {
      child.save(storage.log());
    }
    shortcuts.drop(child);
    parent.unload(index);
    grow(-child.heapBytes());
  }

  /** They lie on the paths that were used. */
  private void dismissVisitors(Node parent) {
    for (int used = Short.toUnsignedInt(parent.usedChildren); used != 0; used &= used - 1) {
      int index = Integer.numberOfTrailingZeros(used);
      Node child = index < parent.childCount() ? parent.loaded(index) : null;
      if (child != null) {
        dismissVisitors(child);
        if (child.isVisitor) {
          evict(parent, index, child);
        }
      }
    }
    parent.usedChildren = 0;
  }
}
