package tollgate.state.store;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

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

  private record Visit(Section section, Hash key) {}

  final Shortcuts shortcuts = new Shortcuts();

  private final Storage storage;

  // Threads may load at once, each in its own subtree. A race on this only moves the odds.
  private int pagesLoaded;

  /** A key of each page that is a visitor, or has one as a child. */
  private final Queue<Visit> visits = new ConcurrentLinkedQueue<>();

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
        Page page = (Page) (child instanceof Page ? child : parent);
        visits.add(new Visit(page.section, page.keyAt(0)));
      }
    }
    return child;
  }

  /** Starts fetching a child that is only on the disk. */
  void expect(Node parent, int index) {
    parent.expect(index, storage.log());
  }

  /**
   * For so many changes under a view, which keeps each node that they replace, unless that is
   * saved. Those nodes may take half of the cache's size beyond it, or else all are saved first.
   */
  void makeRoomToCopy(Branch root, int changes) {
    long keptBytes = Math.min(unsavedBytes(root), (long) changes * Page.WEIGHT_MAX);
    if (keptBytes - storage.cacheBytes() / 2 > storage.cacheBytes() - bytes()) {
      root.saveAll(storage.log());
    }
  }

  private static long unsavedBytes(@Nullable Node node) {
    if (node == null || node.isSaved()) {
      return 0;
    }
    long total = node.heapBytes();
    for (int i = 0; i < node.childCount(); i++) {
      total += unsavedBytes(node.loaded(i));
    }
    return total;
  }

  /** Evicts down to the limit. No hash may be stale. */
  void trim(Branch root) {
    shortcuts.fit(root, storage.cacheBytes());
    for (Visit visit = visits.poll(); visit != null; visit = visits.poll()) {
      dismiss(root, visit);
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

  /** Its page may have been copied, split or merged since, so it goes by the key. */
  private void dismiss(Branch root, Visit visit) {
    Branch parent = root;
    int slot = visit.section.ordinal();
    for (int depth = 0; parent.loaded(slot) instanceof Branch branch; depth++) {
      parent = branch;
      slot = visit.section.slotOf(visit.key, depth);
    }
    if (parent.loaded(slot) instanceof Page page) {
      for (int i = 0; i < page.childCount(); i++) {
        dismiss(page, i);
      }
      dismiss(parent, slot);
    }
  }

  /** One that has to stay is a visitor no longer. */
  private void dismiss(Node parent, int index) {
    Node child = parent.loaded(index);
    if (child != null && child.isVisitor) {
      child.isVisitor = false;
      evict(parent, index, child);
    }
  }
}
