package tollgate.state.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import tollgate.codec.Workers;

/**
 * Many keys to read or change at once. They are cut into subtrees, each small enough to be fetched,
 * changed and hashed while it is in the processor's cache. Subtrees share nothing, so a few in a
 * row are a job for any thread.
 */
record Batch(Tree tree, Cache cache, SortedKeys keys) {
  /**
   * How many keys a subtree should have at most and a job at least, and how many paths are walked
   * in step.
   */
  private static final int KEYS_MAX = 128;

  /** A branch, and the range of the keys that lie below it. */
  private record Subtree(Branch top, int depth, int from, int to) {}

  /** Shows the page of each key that has one, with the key's index. */
  void read(Workers workers, ObjIntConsumer<Page> reader) {
    visit(tree.root(), false, workers, reader);
  }

  /** Has the page of each key changed. */
  void change(Workers workers, ObjIntConsumer<Page> change) {
    if (keys.size() > 0) {
      visit(tree.writableRoot(), true, workers, change);
    }
  }

  /** The same on this thread, in a writable branch that is above all the keys. It ends hashed. */
  void changeBelow(Branch top, int topDepth, ObjIntConsumer<Page> change) {
    Hasher hasher = new Hasher();
    walk(new Subtree(top, topDepth, 0, keys.size()), newWalk(true), change);
    tree.refresh(top, topDepth + 1, hasher);
    hasher.finish();
  }

  private void visit(
      Branch root, boolean isToChange, Workers workers, ObjIntConsumer<Page> visitor) {
    List<Subtree> subtrees = new ArrayList<>();
    divide(new Subtree(root, Section.ROOT_DEPTH, 0, keys.size()), isToChange, subtrees);
    List<List<Subtree>> jobs = new ArrayList<>();
    for (int first = 0, last = 0; last < subtrees.size(); last++) {
      if (subtrees.get(last).to - subtrees.get(first).from >= KEYS_MAX
          || last == subtrees.size() - 1) {
        jobs.add(subtrees.subList(first, last + 1));
        first = last + 1;
      }
    }
    workers.forEach(jobs.size(), i -> visit(jobs.get(i), isToChange, visitor));
  }

  private void visit(List<Subtree> job, boolean isToChange, ObjIntConsumer<Page> visitor) {
    Walk walk = newWalk(isToChange);
    Hasher hasher = new Hasher();
    for (Subtree subtree : job) {
      walk(subtree, walk, visitor);
      // What the root says of its children stays as of the last commit.
      if (isToChange && subtree.depth != Section.ROOT_DEPTH) {
        tree.refresh(subtree.top, subtree.depth + 1, hasher);
      }
    }
    hasher.finish();
  }

  private Walk newWalk(boolean isToChange) {
    return new Walk(tree, cache, keys, Math.min(KEYS_MAX, keys.size()), isToChange);
  }

  private static void walk(Subtree subtree, Walk walk, ObjIntConsumer<Page> visitor) {
    for (int from = subtree.from; from < subtree.to; from += KEYS_MAX) {
      walk.visit(subtree.top, subtree.depth, from, Math.min(subtree.to, from + KEYS_MAX), visitor);
    }
  }

  private void divide(Subtree whole, boolean isToChange, List<Subtree> into) {
    if (whole.to - whole.from <= KEYS_MAX || !leadsOnlyToBranches(whole)) {
      into.add(whole);
      return;
    }
    int depth = whole.depth + 1;
    for (int from = whole.from, to; from < whole.to; from = to) {
      to = keys.endOfSlot(from, whole.to, whole.depth);
      int slot = keys.slotAt(from, whole.depth);
      Node child =
          isToChange
              ? tree.open(whole.top, slot, keys.section, depth, keys.latestHeight(from, to))
              : whole.top.loaded(slot);
      if (child instanceof Branch branch) {
        divide(new Subtree(branch, depth, from, to), isToChange, into);
      }
    }
  }

  private boolean leadsOnlyToBranches(Subtree whole) {
    for (int at = whole.from; at < whole.to; at = keys.endOfSlot(at, whole.to, whole.depth)) {
      if (!(cache.child(whole.top, keys.slotAt(at, whole.depth)) instanceof Branch)) {
        return false;
      }
    }
    return true;
  }
}
