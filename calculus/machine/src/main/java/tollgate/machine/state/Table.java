package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map on a store that has only point operations: a B+ tree whose pages are records. A
 * small table is one record, and an empty one is none.
 *
 * <p>Pages are split only at a commit, so what comes and goes within a cut leaves no trace. They
 * are never merged, and go when they are empty.
 */
final class Table {
  record Entry(TableKey key, Object value) {
    long number() {
      return (Long) value;
    }
  }

  private final Pager pager;
  private final Page root;

  Table(Pager pager, Page root) {
    this.pager = pager;
    this.root = root;
  }

  @Nullable Object get(TableKey key) {
    Page leaf = leafFor(key, false);
    int at = leaf.find(key);
    return at < 0 ? null : leaf.values.get(at);
  }

  /** The first entry from a key on, if it has that key's part and first so many numbers. */
  @Nullable Entry first(TableKey from, int numbers) {
    return first(root, from, numbers);
  }

  /** The last entry up to a key, on the same condition. */
  @Nullable Entry last(TableKey upTo, int numbers) {
    Entry entry = last(root, upTo);
    return entry != null && entry.key().shares(upTo, numbers) ? entry : null;
  }

  /**
   * The entries from a key on that share so much with it. Each is sought afresh, so the table may
   * change meanwhile.
   */
  Iterator<Entry> from(TableKey from, int numbers) {
    return new Iterator<>() {
      private TableKey next = from;
      private @Nullable Entry found;

      @Override
      public boolean hasNext() {
        found = found != null ? found : first(next, numbers);
        return found != null;
      }

      @Override
      public Entry next() {
        Entry entry = hasNext() ? found : null;
        if (entry == null) {
          throw new NoSuchElementException();
        }
        next = entry.key().next();
        found = null;
        return entry;
      }
    };
  }

  void put(TableKey key, Object value) {
    Page leaf = leafFor(key, true);
    pager.change(leaf, root);
    int at = leaf.find(key);
    if (at >= 0) {
      leaf.values.set(at, value);
    } else {
      leaf.insert(-at - 1, key, value);
    }
  }

  @Nullable Object remove(TableKey key) {
    Object removed = remove(root, key);
    root.isLeaf |= root.size() == 0;
    return removed;
  }

  /** Puts or removes an index entry. */
  void file(TableKey key, long value, boolean isAdded) {
    if (isAdded) {
      put(key, value);
    } else {
      remove(key);
    }
  }

  /** Brings the pages that have changed to their proper sizes, and stores them. */
  void commit() {
    while (!root.isLeaf && root.size() == 1) {
      Page only = pager.page(root.childKey(0));
      pager.change(only, root);
      pager.change(root, root);
      root.takeAllOf(only);
      pager.delete(only);
    }
    commitChildren(root);
    while (root.isDirty && isTooHeavy(root)) {
      Page child = pager.newPage();
      child.takeAllOf(root);
      root.isLeaf = false;
      root.insert(0, TableKey.FIRST, child.key.w3());
      store(child, root, 0);
    }
    if (root.isDirty) {
      pager.store(root, root);
    }
    root.hasChanges = false;
  }

  private Page leafFor(TableKey key, boolean isToChange) {
    Page page = root;
    pager.countVisit();
    while (!page.isLeaf) {
      int at = page.childFor(key);
      if (isToChange) {
        page.noteChangeUnder(at);
      }
      page = pager.page(page.childKey(at));
    }
    return page;
  }

  private @Nullable Entry first(Page page, TableKey from, int numbers) {
    pager.countVisit();
    if (page.isLeaf) {
      int found = page.find(from);
      int at = found >= 0 ? found : -found - 1;
      return at < page.size() && page.keys.get(at).shares(from, numbers)
          ? new Entry(page.keys.get(at), page.values.get(at))
          : null;
    }
    int at = page.childFor(from);
    Entry entry = first(pager.page(page.childKey(at)), from, numbers);
    while (entry == null && ++at < page.size() && page.keys.get(at).shares(from, numbers)) {
      entry = first(pager.page(page.childKey(at)), from, numbers);
    }
    return entry;
  }

  private @Nullable Entry last(Page page, TableKey upTo) {
    pager.countVisit();
    if (page.isLeaf) {
      int found = page.find(upTo);
      int at = found >= 0 ? found : -found - 2;
      return at < 0 ? null : new Entry(page.keys.get(at), page.values.get(at));
    }
    Entry entry = null;
    for (int at = page.childFor(upTo); entry == null && at >= 0; at--) {
      entry = last(pager.page(page.childKey(at)), upTo);
    }
    return entry;
  }

  private @Nullable Object remove(Page page, TableKey key) {
    pager.countVisit();
    if (page.isLeaf) {
      int at = page.find(key);
      if (at < 0) {
        return null;
      }
      pager.change(page, root);
      return page.removeAt(at);
    }
    int at = page.childFor(key);
    Page child = pager.page(page.childKey(at));
    Object removed = remove(child, key);
    if (child.size() == 0) {
      pager.change(page, root);
      page.removeAt(at);
      pager.delete(child);
    } else if (removed != null) {
      page.noteChangeUnder(at);
    }
    return removed;
  }

  private void commitChildren(Page page) {
    Set<Object> changed = page.takeChangedChildren();
    for (int at = page.size() - 1; at >= 0 && !page.isLeaf && !changed.isEmpty(); at--) {
      if (changed.contains(page.values.get(at))) {
        Page child = pager.page(page.childKey(at));
        commitChildren(child);
        if (child.isDirty) {
          store(child, page, at);
        }
      }
    }
  }

  /** Stores a child, and splits it first if it must be. */
  private void store(Page child, Page parent, int at) {
    List<Integer> starts = isTooHeavy(child) ? splitsOf(child) : List.of();
    for (int start : starts.reversed()) {
      Page sibling = pager.newPage();
      sibling.takeTailOf(child, start);
      pager.change(parent, root);
      parent.insert(at + 1, sibling.keys.getFirst(), sibling.key.w3());
      pager.store(sibling, root);
    }
    pager.store(child, root);
  }

  private static boolean isTooHeavy(Page page) {
    return page.size() > 1 && page.weigh() > Page.WEIGHT_MAX;
  }

  /** Where pages of half the most weight would begin. A heavier term gets one to itself. */
  private static List<Integer> splitsOf(Page page) {
    List<Integer> starts = new ArrayList<>();
    long weight = 0;
    for (int at = 0; at < page.size(); at++) {
      long next = page.weightAt(at);
      if (weight > 0 && weight + next > Page.WEIGHT_MAX / 2) {
        starts.add(at);
        weight = 0;
      }
      weight += next;
    }
    return starts;
  }
}
