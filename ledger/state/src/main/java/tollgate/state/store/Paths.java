package tollgate.state.store;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * Walks some paths in step, one level at a time, so that their cache misses overlap. A miss costs
 * some 150 ns alone and 10 ns in company, but only in a loop that does next to nothing else. The
 * same goes for reads of the disk, at a thousand times the scale.
 */
final class Paths {
  private static final int LINE_BYTES = 64;

  /** How far from its guessed place a purse, or the rest of its leaf, is likely to lie. */
  private static final int PURSE_REACH_LINES = 2;

  private static final int LEAF_REACH_LINES = 5;

  private final Cache cache;
  private final Section section;
  private final Hash[] keys;
  private final boolean isToChange;
  private final @Nullable Page[] pages;

  // The paths that have yet to reach a page: each one's key, its branch, and the slot that it
  // takes.
  private final int[] walkers;
  private final Branch[] branches;
  private final int[] slots;
  private int walking;

  // Written so that the compiler keeps the loads that only warm the cache.
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  Paths(Cache cache, Section section, Hash[] keys, boolean isToChange) {
    this.cache = cache;
    this.section = section;
    this.keys = keys;
    this.isToChange = isToChange;
    this.pages = new Page[keys.length];
    this.walkers = new int[keys.length];
    this.branches = new Branch[keys.length];
    this.slots = new int[keys.length];
  }

  /** The page of each key, if it has one, from a branch that is above them all. */
  @Nullable Page[] from(Branch top, int topDepth) {
    for (walking = 0; walking < keys.length; walking++) {
      walkers[walking] = walking;
      branches[walking] = top;
      loaded += (int) (keys[walking].w0() + keys[walking].w3());
    }
    for (int depth = topDepth; walking > 0; depth++) {
      for (int i = 0; i < walking; i++) {
        slots[i] = section.slotOf(keys[walkers[i]], depth);
      }
      touchChildren();
      descend();
    }
    touchPages();
    return pages;
  }

  private void touchChildren() {
    int sum = 0;
    for (int i = 0; i < walking; i++) {
      sum += branches[i].childCount();
    }
    for (int i = 0; i < walking; i++) {
      Node child = branches[i].loaded(slots[i]);
      if (child != null) {
        sum += child.length + (int) child.generation;
      } else {
        cache.expect(branches[i], slots[i]);
      }
    }
    for (int i = 0; isToChange && i < walking; i++) {
      sum += touch(branches[i].body, 0, Branch.BYTES);
    }
    loaded += sum;
  }

  private void descend() {
    int goingOn = 0;
    for (int i = 0; i < walking; i++) {
      Node child = cache.child(branches[i], slots[i]);
      if (child instanceof Branch branch) {
        walkers[goingOn] = walkers[i];
        branches[goingOn++] = branch;
      } else {
        pages[walkers[i]] = (Page) child;
      }
    }
    walking = goingOn;
  }

  private void touchPages() {
    int sum = 0;
    for (Page page : pages) {
      sum +=
          page == null
              ? 0
              : page.body.length + (isToChange ? touch(page.quarters, 0, Branch.HASHED_BYTES) : 0);
    }
    for (int i = 0; i < pages.length; i++) {
      Page page = pages[i];
      if (page != null && page.length > 0) {
        sum +=
            section == Section.RECORDS
                ? touch(page.body, 0, page.length)
                : touchAround(page, page.guess(keys[i]));
      }
    }
    loaded += sum;
  }

  /** It makes the same number of loads each time, since a wrong guess at a loop's end stops all. */
  private int touchAround(Page page, int at) {
    int reach = isToChange ? LEAF_REACH_LINES : PURSE_REACH_LINES;
    int sum = 0;
    for (int line = -reach; line <= reach; line++) {
      sum += page.body[Math.min(Math.max(at + line * LINE_BYTES, 0), page.length - 1)];
    }
    return sum;
  }

  private static int touch(byte[] bytes, int from, int to) {
    int sum = bytes[to - 1];
    for (int at = from; at < to; at += LINE_BYTES) {
      sum += bytes[at];
    }
    return sum;
  }
}
