package tollgate.state.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Workers;

/**
 * Many keys to read or change at once. They are sorted and cut into subtrees, each small enough to
 * be fetched, changed and hashed while it is in the processor's cache. Subtrees share nothing, so
 * each is a job for any thread.
 */
final class Batch {
  /** How many keys a subtree should have, and how many paths are walked in step. */
  private static final int KEYS_MAX = 96;

  /** How many of a key's digits are beside its index, and so are sorted by. */
  private static final int SORTED_DIGITS = 15;

  /** A branch, and the range of the sorted keys that lie below it. */
  private record Subtree(Branch top, int depth, int from, int to) {}

  private final Tree tree;
  private final Cache cache;
  private final Section section;
  private final Hash[] keys;
  private final long[] order;

  Batch(Tree tree, Cache cache, Section section, Hash[] keys) {
    this.tree = tree;
    this.cache = cache;
    this.section = section;
    this.keys = keys;
    this.order = new long[keys.length];
    for (int i = 0; i < keys.length; i++) {
      order[i] = keys[i].w0() >>> (Long.SIZE - 2 * SORTED_DIGITS) << Integer.SIZE | i;
    }
    Arrays.sort(order);
  }

  /** Shows the page of each key that has one, with the key's index. */
  void read(Workers workers, ObjIntConsumer<Page> reader) {
    List<Subtree> subtrees = subtrees(tree.root(), null);
    workers.forEach(subtrees.size(), i -> read(subtrees.get(i), reader));
  }

  /** Has the page of each key changed, at the height that goes with its index. */
  void change(Workers workers, IntToLongFunction heightOf, ObjIntConsumer<Page> change) {
    if (keys.length > 0) {
      List<Subtree> subtrees = subtrees(tree.writableRoot(), heightOf);
      workers.forEach(subtrees.size(), i -> change(subtrees.get(i), heightOf, change));
    }
  }

  private void read(Subtree subtree, ObjIntConsumer<Page> reader) {
    for (int start = subtree.from; start < subtree.to; start += KEYS_MAX) {
      @Nullable Page[] pages = fetch(subtree, start, false);
      for (int i = 0; i < pages.length; i++) {
        Page page = pages[i];
        if (page != null) {
          reader.accept(page, (int) order[start + i]);
        }
      }
    }
  }

  private void change(Subtree subtree, IntToLongFunction heightOf, ObjIntConsumer<Page> change) {
    for (int at = subtree.from; at < subtree.to; at++) {
      if ((at - subtree.from) % KEYS_MAX == 0) {
        fetch(subtree, at, true);
      }
      int index = (int) order[at];
      tree.change(
          subtree.top,
          subtree.depth,
          section,
          keys[index],
          heightOf.applyAsLong(index),
          page -> change.accept(page, index));
    }
    // What the root says of its children stays as of the last commit.
    if (subtree.depth != Section.ROOT_DEPTH) {
      tree.refresh(subtree.top, subtree.depth + 1, new Hasher());
    }
  }

  private @Nullable Page[] fetch(Subtree subtree, int start, boolean isToChange) {
    Hash[] some = new Hash[Math.min(KEYS_MAX, subtree.to - start)];
    for (int i = 0; i < some.length; i++) {
      some[i] = keys[(int) order[start + i]];
    }
    return new Paths(cache, section, some, isToChange).from(subtree.top, subtree.depth);
  }

  /** Given heights, it opens the branches above them for a change. */
  private List<Subtree> subtrees(Branch root, @Nullable IntToLongFunction heightOf) {
    List<Subtree> subtrees = new ArrayList<>();
    divide(new Subtree(root, Section.ROOT_DEPTH, 0, keys.length), heightOf, subtrees);
    return subtrees;
  }

  private void divide(Subtree whole, @Nullable IntToLongFunction heightOf, List<Subtree> into) {
    if (whole.to - whole.from <= KEYS_MAX || whole.depth == SORTED_DIGITS) {
      into.add(whole);
      return;
    }
    for (int from = whole.from; from < whole.to; from = endOfSlot(whole, from)) {
      if (!(cache.child(whole.top, slotAt(from, whole.depth)) instanceof Branch)) {
        into.add(whole);
        return;
      }
    }
    int depth = whole.depth + 1;
    for (int from = whole.from; from < whole.to; from = endOfSlot(whole, from)) {
      int slot = slotAt(from, whole.depth);
      int to = endOfSlot(whole, from);
      Node child =
          heightOf == null
              ? whole.top.loaded(slot)
              : tree.open(whole.top, slot, section, depth, latest(heightOf, from, to));
      if (child instanceof Branch branch) {
        divide(new Subtree(branch, depth, from, to), heightOf, into);
      }
    }
  }

  private long latest(IntToLongFunction heightOf, int from, int to) {
    long height = 0;
    for (int at = from; at < to; at++) {
      height = Math.max(height, heightOf.applyAsLong((int) order[at]));
    }
    return height;
  }

  private int slotAt(int at, int depth) {
    return section.slotOf(keys[(int) order[at]], depth);
  }

  /** Where the keys end that are under the same child of a subtree's top as one of them. */
  private int endOfSlot(Subtree subtree, int at) {
    long last = order[at] | -1L >>> (2 * (subtree.depth + 1) + Integer.SIZE - 2 * SORTED_DIGITS);
    return -1 - Arrays.binarySearch(order, at, subtree.to, last);
  }
}
