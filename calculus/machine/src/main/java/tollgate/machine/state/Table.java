package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map on a store that has only point operations: a B+ tree whose pages are records. A
 * small table is one record, and an empty one is none.
 *
 * <p>Pages are split only at a commit, so what comes and goes within a cut leaves no trace. They
 * are never merged, and go when they are empty. A table's {@linkplain TableKey.Part#isWork work} is
 * a tree of its own.
 */
final class Table {
  record Entry(TableKey key, Object value) {
    long number() {
      return (Long) value;
    }
  }

  private final Pager pager;
  private final Page terms;
  private final Page work;
  private boolean hasChanges;

  Table(Pager pager, Page terms, Page work) {
    this.pager = pager;
    this.terms = terms;
    this.work = work;
  }

  @Nullable Object get(TableKey key) {
    Page leaf = leafFor(key);
    int at = leaf.mayHavePartOf(key) ? leaf.find(key) : -1;
    return at < 0 ? null : leaf.valueAt(at);
  }

  /** The first entry from a key on, if it has that key's part and first so many numbers. */
  @Nullable Entry first(TableKey from, int numbers) {
    return first(rootFor(from), from, numbers);
  }

  /** The last entry up to a key, on the same condition. */
  @Nullable Entry last(TableKey upTo, int numbers) {
    return last(rootFor(upTo), upTo, numbers);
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

  /** A term that it replaces is encoded afresh, even if it is the same one. */
  void put(TableKey key, Object value) {
    Page leaf = leafFor(key);
    change(leaf);
    int at = leaf.find(key);
    if (at >= 0) {
      discard(leaf.valueAt(at));
      leaf.setValue(at, value);
    } else {
      leaf.insert(-at - 1, key, value);
    }
  }

  @Nullable Object remove(TableKey key) {
    Page root = rootFor(key);
    Object removed = remove(root, key);
    discard(removed);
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
    commit(terms);
    commit(work);
    hasChanges = false;
  }

  private void commit(Page root) {
    while (!root.isLeaf && root.size() == 1) {
      Page only = child(root, 0);
      change(only);
      change(root);
      root.takeTailOf(only, 0);
      pager.delete(only);
    }
    commitChildren(root);
    while (root.isDirty
        && isHeavierThan(root.isLeaf ? Page.SOLE_WEIGHT_MAX : Page.WEIGHT_MAX, root)) {
      Page child = pager.newPage();
      child.takeTailOf(root, 0);
      root.isLeaf = false;
      root.insert(0, TableKey.Part.OWNED.first(), child);
      store(child, root, 0);
    }
    if (root.isDirty) {
      pager.store(root, terms.key);
    }
  }

  private Page rootFor(TableKey key) {
    return key.part().isWork() ? work : terms;
  }

  private Page child(Page parent, int at) {
    pager.countVisit();
    if (parent.valueAt(at) instanceof Long number) {
      pager.load(number, page -> parent.setValue(at, page));
    }
    return (Page) parent.valueAt(at);
  }

  private void change(Page page) {
    pager.change(page);
    if (!hasChanges) {
      hasChanges = true;
      pager.noteChanged(this);
    }
  }

  private void discard(@Nullable Object value) {
    if (value instanceof Stored stored && stored.encoded() != null) {
      pager.sightings().note(terms.key, stored.discardEncoded(), -1);
    }
  }

  private Page leafFor(TableKey key) {
    Page page = rootFor(key);
    pager.countVisit();
    while (!page.isLeaf) {
      page = child(page, page.childFor(key));
    }
    return page;
  }

  private @Nullable Entry first(Page page, TableKey from, int numbers) {
    pager.countVisit();
    if (page.isLeaf) {
      if (numbers != TableKey.ANY_PART && !page.mayHavePartOf(from)) {
        return null;
      }
      int found = page.find(from);
      return entryAt(page, found >= 0 ? found : -found - 1, from, numbers);
    }
    int at = page.childFor(from);
    Entry entry = first(child(page, at), from, numbers);
    while (entry == null && page.shares(++at, from, numbers)) {
      entry = first(child(page, at), from, numbers);
    }
    return entry;
  }

  private @Nullable Entry last(Page page, TableKey upTo, int numbers) {
    pager.countVisit();
    if (page.isLeaf) {
      int found = page.find(upTo);
      return entryAt(page, found >= 0 ? found : -found - 2, upTo, numbers);
    }
    int at = page.childFor(upTo);
    Entry entry = last(child(page, at), upTo, numbers);
    while (entry == null && at > 0 && page.shares(at--, upTo, numbers)) {
      entry = last(child(page, at), upTo, numbers);
    }
    return entry;
  }

  private static @Nullable Entry entryAt(Page leaf, int at, TableKey like, int numbers) {
    return leaf.shares(at, like, numbers) ? new Entry(leaf.keyAt(at), leaf.valueAt(at)) : null;
  }

  private @Nullable Object remove(Page page, TableKey key) {
    pager.countVisit();
    if (page.isLeaf) {
      int at = page.find(key);
      if (at < 0) {
        return null;
      }
      change(page);
      return page.removeAt(at);
    }
    int at = page.childFor(key);
    Page child = child(page, at);
    Object removed = remove(child, key);
    if (child.size() == 0) {
      change(page);
      page.removeAt(at);
      pager.delete(child);
    }
    return removed;
  }

  private void commitChildren(Page page) {
    for (int at = page.size() - 1; at >= 0 && !page.isLeaf; at--) {
      if (page.valueAt(at) instanceof Page child) {
        commitChildren(child);
        if (child.isDirty) {
          store(child, page, at);
        }
      }
    }
  }

  /** Stores a child, and splits it first if it must be. */
  private void store(Page child, Page parent, int at) {
    List<Integer> starts = isHeavierThan(Page.WEIGHT_MAX, child) ? splitsOf(child) : List.of();
    for (int start : starts.reversed()) {
      Page sibling = pager.newPage();
      sibling.takeTailOf(child, start);
      change(parent);
      parent.insert(at + 1, sibling.keyAt(0), sibling);
      pager.store(sibling, terms.key);
    }
    pager.store(child, terms.key);
  }

  private static boolean isHeavierThan(long weight, Page page) {
    return page.size() > 1 && page.weigh() > weight;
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
