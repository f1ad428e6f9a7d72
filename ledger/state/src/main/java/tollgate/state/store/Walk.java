package tollgate.state.store;

import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * Goes down to the pages of some keys, one level at a time and through each node once, so that the
 * cache misses overlap. A miss costs some 150 ns alone and 10 ns in company, but only in a loop
 * that does next to nothing else. The same goes for reads of the disk, at a thousand times the
 * scale.
 */
final class Walk {
  private static final int LINE_BYTES = 64;

  /** Children of branches, each with the range of the keys that lie below it. */
  private static final class Links {
    final Branch[] parents;
    final int[] slots;
    final int[] froms;
    final int[] tos;
    int count;

    Links(int countMax) {
      parents = new Branch[countMax];
      slots = new int[countMax];
      froms = new int[countMax];
      tos = new int[countMax];
    }

    void add(Branch parent, int slot, int from, int to) {
      parents[count] = parent;
      slots[count] = slot;
      froms[count] = from;
      tos[count++] = to;
    }
  }

  private final Tree tree;
  private final Cache cache;
  private final SortedKeys keys;
  private final boolean isToChange;
  private final Links toPages;
  private final Page[] pages;
  private Links level;
  private Links nextLevel;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  /** It may be used for one range of at most so many keys after another. */
  Walk(Tree tree, Cache cache, SortedKeys keys, int keysMax, boolean isToChange) {
    this.tree = tree;
    this.cache = cache;
    this.keys = keys;
    this.isToChange = isToChange;
    this.toPages = new Links(keysMax);
    this.pages = new Page[keysMax];
    this.level = new Links(keysMax);
    this.nextLevel = new Links(keysMax);
  }

  /** Shows the page of each key that has one, or is to change, from a branch above them all. */
  void visit(Branch top, int topDepth, int from, int to, ObjIntConsumer<Page> visitor) {
    toPages.count = 0;
    touchKeys(from, to);
    branchOut(top, topDepth, from, to);
    for (int depth = topDepth + 1; nextLevel.count > 0; depth++) {
      Links done = level;
      level = nextLevel;
      nextLevel = done;
      nextLevel.count = 0;
      touchChildren();
      descend(depth);
    }
    touchPages();
    for (int i = 0; i < toPages.count; i++) {
      Page page = pages[i];
      int bytesBefore = isToChange ? page.loadedBytes() : 0;
      for (int at = toPages.froms[i]; at < toPages.tos[i]; at++) {
        if (isToChange) {
          page.show(visitor, keys.indexAt(at));
          page.noteChange(keys.slotAt(at, page.depth));
        } else {
          visitor.accept(page, keys.indexAt(at));
        }
      }
      cache.shortcuts.add(keys.keyAt(toPages.froms[i]), page);
      if (isToChange) {
        tree.fit(toPages.parents[i], toPages.slots[i], page, bytesBefore);
      }
    }
  }

  private void branchOut(Branch branch, int depth, int from, int to) {
    for (int start = from, end; start < to; start = end) {
      end = keys.endOfSlot(start, to, depth);
      nextLevel.add(branch, keys.slotAt(start, depth), start, end);
    }
  }

  /** In their sorted order they lie all over the heap. */
  private void touchKeys(int from, int to) {
    long sum = 0;
    for (int at = from; at < to; at++) {
      sum += keys.keyAt(at).w0() + keys.keyAt(at).w3();
    }
    for (int at = from; at < to; at++) {
      sum += cache.shortcuts.find(keys.section, keys.keyAt(at)) == null ? 0 : 1;
    }
    loaded += (int) sum;
  }

  private void touchChildren() {
    Links links = level;
    int sum = 0;
    for (int i = 0; i < links.count; i++) {
      sum += links.parents[i].childCount();
    }
    for (int i = 0; i < links.count; i++) {
      Node child = links.parents[i].loaded(links.slots[i]);
      if (child != null) {
        sum += child.touch();
      } else {
        cache.expect(links.parents[i], links.slots[i]);
      }
    }
    for (int i = 0; isToChange && i < links.count; i++) {
      sum += touch(links.parents[i].body);
    }
    loaded += sum;
  }

  private void descend(int childDepth) {
    Links links = level;
    for (int i = 0; i < links.count; i++) {
      Branch parent = links.parents[i];
      int slot = links.slots[i];
      int from = links.froms[i];
      int to = links.tos[i];
      @Nullable Node child =
          isToChange
              ? tree.open(parent, slot, keys.section, childDepth, keys.latestHeight(from, to))
              : cache.child(parent, slot);
      if (child instanceof Branch branch) {
        branchOut(branch, childDepth, from, to);
      } else if (child instanceof Page page) {
        pages[toPages.count] = page;
        toPages.add(parent, slot, from, to);
      }
    }
  }

  private void touchPages() {
    int sum = 0;
    for (int i = 0; i < toPages.count; i++) {
      Page page = pages[i];
      sum += page.touchHeads() + (isToChange ? touch(page.quarters) : 0);
    }
    for (int i = 0; i < toPages.count; i++) {
      Hash key = keys.keyAt(toPages.froms[i]);
      sum += isToChange ? pages[i].touchToChange(key) : pages[i].touchToRead(key);
    }
    loaded += sum;
  }

  /** Of a branch's body, or a page's quarters. */
  private static int touch(byte[] hashes) {
    return hashes[0] + hashes[LINE_BYTES] + hashes[2 * LINE_BYTES] + hashes[hashes.length - 1];
  }
}
