package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;
import static tollgate.protocol.StateTree.digit;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** The writer's version of the tree. Threads may change it at once, each below its own branch. */
final class Tree {

  /** A way down the tree: through the cache, or past it. */
  interface Descent {
    @Nullable Node child(Node parent, int index);
  }

  private final Cache cache;
  private final Descent throughCache;
  private final AtomicLong changedBytes = new AtomicLong();

  private final Frozen frozen = new Frozen();

  private volatile Branch root;
  private long generation;
  private long newestViewed = Frozen.NONE;

  Tree(Branch root, Cache cache) {
    this.root = root;
    this.cache = cache;
    this.throughCache = cache::child;
    cache.grow(Cache.loadedBytes(root) - root.heapBytes());
  }

  /** The page where a key belongs, under any root. */
  static @Nullable Page pageOf(Branch root, Section section, Hash key, Descent descent) {
    Node node = descent.child(root, section.ordinal());
    for (int depth = 0; node instanceof Branch; depth++) {
      node = descent.child(node, digit(key, depth));
    }
    return (Page) node;
  }

  Branch root() {
    return root;
  }

  /** How much has ever been left to be saved anew. */
  long changedBytes() {
    return changedBytes.get();
  }

  @Nullable Page pageOf(Section section, Hash key) {
    Page page = cache.shortcuts.find(section, key);
    if (page != null) {
      Cache.noteUse(page);
    } else if ((page = pageOf(root, section, key, throughCache)) != null) {
      cache.shortcuts.add(key, page);
    }
    return page;
  }

  Shortcuts shortcuts() {
    return cache.shortcuts;
  }

  /** Lets a caller change the page where a key belongs. */
  void change(Section section, Hash key, long height, Consumer<Page> change) {
    Branch parent = writableRoot();
    int depth = Section.ROOT_DEPTH;
    int slot = section.slotOf(key, depth);
    Node node = open(parent, slot, section, ++depth, height);
    while (node instanceof Branch branch) {
      parent = branch;
      slot = digit(key, depth);
      node = open(parent, slot, section, ++depth, height);
    }
    Page page = (Page) node;
    int bytesBefore = page.loadedBytes();
    page.show((locked, _) -> change.accept(locked), 0);
    page.noteChange(digit(key, depth));
    fit(parent, slot, page, bytesBefore);
  }

  /** Follows changes to a page that was {@linkplain #open opened}, and took so much memory. */
  void fit(Branch parent, int slot, Page page, int bytesBefore) {
    Node fitted = page.fitted();
    if (fitted instanceof Branch split) {
      cache.shortcuts.drop(page);
      split.dateStale(parent.changedHeightOf(slot));
    }
    parent.attach(slot, fitted);
    long grownBytes = Cache.loadedBytes(fitted) - bytesBefore;
    cache.grow(grownBytes);
    countChange(grownBytes);
  }

  /** Hashes what has changed. */
  void commit() {
    refresh(root, 0, Hasher.ofThisThread());
  }

  /** Keeps the present nodes as they are, until what this returns is run. */
  Runnable freeze() {
    newestViewed = generation++;
    return frozen.add(newestViewed);
  }

  long viewedRecordBytes() {
    return frozen.recordBytes();
  }

  /** Goes back to a root that is still {@linkplain #freeze frozen}. */
  void goBackTo(Branch frozenRoot) {
    root = frozenRoot;
    cache.shortcuts.dropAll();
    cache.grow(Cache.loadedBytes(root) - root.heapBytes() - cache.bytes());
  }

  Branch writableRoot() {
    if (newestViewed != Frozen.NONE && root.staleChildren == 0) {
      newestViewed = frozen.newestUpTo(newestViewed);
      frozen.sweep();
    }
    root = (Branch) writable(root);
    return root;
  }

  /** Makes the child of a writable node writable, and unsaved. */
  Node rewrite(Node parent, int index) {
    return rewrite(parent, index, Objects.requireNonNull(cache.load(parent, index)));
  }

  private Node rewrite(Node parent, int index, Node child) {
    Node written = writable(child);
    if (written != child) {
      cache.shortcuts.drop(child);
      parent.attach(index, written);
      cache.grow(written.heapBytes() - child.heapBytes());
    }
    return written;
  }

  /** Makes the child of a writable branch writable, and its hash stale. */
  Node open(Branch parent, int slot, Section section, int childDepth, long height) {
    Node child = cache.child(parent, slot);
    if (child == null) {
      child = new Page(section, childDepth);
      child.generation = generation;
      cache.grow(child.heapBytes());
      parent.attach(slot, child);
    }
    parent.staleChildren |= 1 << slot;
    parent.date(slot, height);
    return rewrite(parent, slot, child);
  }

  private Node writable(Node node) {
    countChange(node.isSaved() ? node.length : 0);
    if (node.generation > newestViewed) {
      node.place = Node.NOWHERE;
      return node;
    }
    frozen.keep(node, newestViewed);
    Node copy = node.copy();
    copy.generation = generation;
    copy.credit = node.credit;
    copy.isVisitor = node.isVisitor;
    copy.oldestPlace = node.oldestPlace;
    // Or a view would keep in memory all that the cache has held since it was taken.
    node.unloadSaved();
    return copy;
  }

  private void countChange(long bytes) {
    if (bytes > 0) {
      changedBytes.addAndGet(bytes);
    }
  }

  /** Hashes what has changed below a writable branch. */
  void refresh(Branch branch, int childDepth, Hasher hasher) {
    while (branch.staleChildren != 0) {
      int digit = Integer.numberOfTrailingZeros(branch.staleChildren);
      Node child = Objects.requireNonNull(branch.loaded(digit));
      if (child instanceof Branch below) {
        refresh(below, childDepth + 1, hasher);
        long summary = below.summary();
        if (!Page.shouldAbsorb(summary)) {
          hasher.describe(branch, digit, below, summary);
          continue;
        }
        child = merge(below, childDepth);
        branch.attach(digit, child);
      }
      hasher.describe(branch, digit, (Page) child);
      if (child.length == 0) {
        cache.shortcuts.drop(child);
        cache.grow(-child.heapBytes());
      }
    }
  }

  /** One page in place of a branch. Its section does not matter if it is empty. */
  private Page merge(Branch branch, int depth) {
    boolean hasRecords = Summary.hasRecords(branch.summary());
    Page merged = new Page(hasRecords ? Section.RECORDS : Section.PURSES, depth);
    merged.generation = generation;
    gather(branch, merged);
    cache.grow(merged.loadedBytes() - Cache.loadedBytes(branch));
    return merged;
  }

  private void gather(Branch branch, Page into) {
    for (int digit = 0; digit < FAN_OUT; digit++) {
      Node child = cache.load(branch, digit);
      if (child instanceof Branch below) {
        gather(below, into);
      } else if (child instanceof Page page) {
        cache.shortcuts.drop(page);
        into.append(page, 0, page.length);
      }
    }
  }
}
