package tollgate.state.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import tollgate.codec.Workers;

/**
 * Many keys to read or change at once. They are cut into subtrees, each small enough to be fetched,
 * changed and hashed while it is in the processor's cache. Subtrees share nothing, so each is a job
 * for any thread.
 */
record Batch(Tree tree, Cache cache, SortedKeys keys) {
  /** How many keys a subtree should have, and how many paths are walked in step. */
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
    visit(new Subtree(top, topDepth, 0, keys.size()), true, change);
    tree.refresh(top, topDepth + 1, Hasher.ofThisThread());
  }

  private void visit(
      Branch root, boolean isToChange, Workers workers, ObjIntConsumer<Page> visitor) {
    List<Subtree> subtrees = new ArrayList<>();
    divide(new Subtree(root, Section.ROOT_DEPTH, 0, keys.size()), isToChange, subtrees);
    workers.forEach(subtrees.size(), i -> visit(subtrees.get(i), isToChange, visitor));
  }

  private void visit(Subtree subtree, boolean isToChange, ObjIntConsumer<Page> visitor) {
    int keysMax = Math.min(KEYS_MAX, subtree.to - subtree.from);
    Walk walk = new Walk(tree, cache, keys, keysMax, isToChange);
    for (int from = subtree.from; from < subtree.to; from += KEYS_MAX) {
      walk.visit(subtree.top, subtree.depth, from, Math.min(subtree.to, from + KEYS_MAX), visitor);
    }
    // What the root says of its children stays as of the last commit.
    if (isToChange && subtree.depth != Section.ROOT_DEPTH) {
      tree.refresh(subtree.top, subtree.depth + 1, Hasher.ofThisThread());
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
