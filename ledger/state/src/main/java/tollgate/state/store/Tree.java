package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;
import static tollgate.protocol.StateTree.digit;

import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** The writer's version of the tree. It leaves hashing for the commit. */
final class Tree {
  private static final long NO_VIEW = -1;

  /** A way down the tree: through the cache, or past it. */
  interface Descent {
    @Nullable Node child(Node parent, int index);
  }

  private final Cache cache;
  private final Descent throughCache;
  private final Hasher hasher = new Hasher();

  /** Views are closed on any thread. */
  private final ConcurrentSkipListSet<Long> viewedGenerations = new ConcurrentSkipListSet<>();

  private Branch root;
  private long generation;
  private long newestViewed = NO_VIEW;
  private long changedBytes;

  Tree(Branch root, Cache cache) {
    this.root = root;
    this.cache = cache;
    this.throughCache = cache::child;
    cache.bytes = Cache.loadedBytes(root) - root.heapBytes();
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
    return changedBytes;
  }

  @Nullable Page pageOf(Section section, Hash key) {
    return pageOf(root, section, key, throughCache);
  }

  /** Lets a caller change the page where a key belongs. */
  void change(Section section, Hash key, Consumer<Page> change) {
    Branch parent = writableRoot();
    int slot = section.ordinal();
    int depth = 0;
    Node node = open(parent, slot, section);
    while (node instanceof Branch branch) {
      parent = branch;
      slot = digit(key, depth++);
      node = open(parent, slot, section);
    }
    Page page = (Page) node;
    int bytesBefore = page.loadedBytes();
    change.accept(page);
    Node fitted = page.fitted(depth);
    parent.attach(slot, fitted);
    long grownBytes = Cache.loadedBytes(fitted) - bytesBefore;
    cache.bytes += grownBytes;
    changedBytes += Math.max(0, grownBytes);
  }

  /** Hashes what has changed. */
  void commit(long height) {
    refresh(root, 0, height);
  }

  /** Keeps the present nodes as they are, until what this returns is run. */
  Runnable freeze() {
    long frozen = generation++;
    newestViewed = frozen;
    viewedGenerations.add(frozen);
    return () -> viewedGenerations.remove(frozen);
  }

  Branch writableRoot() {
    if (newestViewed != NO_VIEW && root.staleChildren == 0) {
      newestViewed = Objects.requireNonNullElse(viewedGenerations.floor(newestViewed), NO_VIEW);
    }
    root = (Branch) writable(root);
    return root;
  }

  /** Makes the child of a writable node writable, and unsaved. */
  Node rewrite(Node parent, int index) {
    Node child = Objects.requireNonNull(cache.load(parent, index));
    Node written = writable(child);
    if (written != child) {
      parent.attach(index, written);
      cache.bytes += written.heapBytes() - child.heapBytes();
    }
    return written;
  }

  private Node open(Branch parent, int slot, Section section) {
    if (cache.child(parent, slot) == null) {
      Page empty = new Page(section);
      empty.generation = generation;
      cache.bytes += empty.heapBytes();
      parent.attach(slot, empty);
    }
    parent.staleChildren |= 1 << slot;
    return rewrite(parent, slot);
  }

  private Node writable(Node node) {
    changedBytes += node.isSaved() ? node.length : 0;
    if (node.generation > newestViewed) {
      node.place = Node.NOWHERE;
      return node;
    }
    Node copy = node.copy();
    copy.generation = generation;
    copy.credit = node.credit;
    copy.isVisitor = node.isVisitor;
    copy.usedChildren = node.usedChildren;
    copy.oldestPlace = node.oldestPlace;
    // Or a view would keep in memory all that the cache has held since it was taken.
    node.isReplaced = true;
    node.unloadSaved();
    return copy;
  }

  private void refresh(Branch branch, int childDepth, long height) {
    for (int digit = 0; digit < FAN_OUT; digit++) {
      if ((branch.staleChildren & 1 << digit) == 0) {
        continue;
      }
      Node child = Objects.requireNonNull(branch.loaded(digit));
      if (child instanceof Branch below) {
        refresh(below, childDepth + 1, height);
        child = Page.shouldAbsorb(below.summary()) ? merge(below) : below;
        branch.attach(digit, child);
      }
      hasher.describe(branch, digit, childDepth, height);
      cache.bytes -= branch.loaded(digit) == null ? child.heapBytes() : 0;
    }
  }

  /** One page in place of a branch. Its section does not matter if it is empty. */
  private Page merge(Branch branch) {
    boolean hasRecords = Summary.hasRecords(branch.summary());
    Page merged = new Page(hasRecords ? Section.RECORDS : Section.PURSES);
    merged.generation = generation;
    gather(branch, merged);
    cache.bytes += merged.loadedBytes() - Cache.loadedBytes(branch);
    return merged;
  }

  private void gather(Branch branch, Page into) {
    for (int digit = 0; digit < FAN_OUT; digit++) {
      Node child = cache.load(branch, digit);
      if (child instanceof Branch below) {
        gather(below, into);
      } else if (child instanceof Page page) {
        into.append(page, 0, page.length);
      }
    }
  }
}
