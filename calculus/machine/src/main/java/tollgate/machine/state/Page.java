package tollgate.machine.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * One record of a {@link Table}. A leaf's values are {@link Stored} terms, numbers and {@link
 * Held.Entry held tokens}. A branch's are the numbers of its children, each under its least key,
 * but for the first.
 */
final class Page implements Cache.Item {
  /** A heavier page is split, so one call rewrites little. An auction with 30 bids is lighter. */
  static final int WEIGHT_MAX = 6144;

  private static final int ENTRY_WEIGHT = 48;
  private static final int HEAP_BYTES = 256;
  private static final int HEAP_BYTES_PER_WEIGHT = 4;

  final Hash key;
  boolean isLeaf = true;
  List<TableKey> keys = new ArrayList<>();
  List<Object> values = new ArrayList<>();

  // As of its record, if it has one.
  byte @Nullable [] record;
  List<Hash> references = List.of();
  long weight;

  boolean isDirty;

  /** For a root: whether anything in its table has changed since the last commit. */
  boolean hasChanges;

  /** For a branch: the children that have changes in or under them. */
  private @Nullable Set<Object> changedChildren;

  Page(Hash key) {
    this.key = key;
  }

  int size() {
    return keys.size();
  }

  /** As {@link Collections#binarySearch} answers. */
  int find(TableKey sought) {
    return search(sought, 0);
  }

  int childFor(TableKey sought) {
    int found = search(sought, 1);
    return found >= 0 ? found : -found - 2;
  }

  Hash childKey(int at) {
    return Records.Family.PAGE.key((Long) values.get(at));
  }

  void insert(int at, TableKey entryKey, Object value) {
    keys.add(at, entryKey);
    values.add(at, value);
  }

  Object removeAt(int at) {
    keys.remove(at);
    return values.remove(at);
  }

  void noteChangeUnder(int at) {
    changedChildren = changedChildren == null ? new HashSet<>() : changedChildren;
    changedChildren.add(values.get(at));
  }

  Set<Object> takeChangedChildren() {
    Set<Object> taken = changedChildren == null ? Set.of() : changedChildren;
    changedChildren = null;
    return taken;
  }

  /** Takes over another page's entries, and leaves it empty. */
  void takeAllOf(Page other) {
    isLeaf = other.isLeaf;
    keys = other.keys;
    values = other.values;
    changedChildren = other.changedChildren;
    other.keys = new ArrayList<>();
    other.values = new ArrayList<>();
    other.changedChildren = null;
  }

  /** Takes over the entries of another page from an index on. */
  void takeTailOf(Page other, int from) {
    isLeaf = other.isLeaf;
    keys.addAll(other.keys.subList(from, other.size()));
    values.addAll(other.values.subList(from, other.size()));
    other.values.subList(from, other.size()).clear();
    other.keys.subList(from, other.size()).clear();
  }

  long weigh() {
    long total = 0;
    for (int at = 0; at < size(); at++) {
      total += weightAt(at);
    }
    return total;
  }

  long weightAt(int at) {
    return ENTRY_WEIGHT + (values.get(at) instanceof Stored stored ? stored.weight() : 0);
  }

  /** A long stack's nodes are loaded as they are used, so they could outgrow any estimate. */
  boolean holdsLongStack() {
    for (Hash reference : references) {
      if (Records.Family.STACK.hasNumbered(reference)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long heapBytes() {
    return HEAP_BYTES + HEAP_BYTES_PER_WEIGHT * weight + (record == null ? 0 : 2L * record.length);
  }

  private int search(TableKey sought, int from) {
    int low = from;
    int high = size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int sign = keys.get(middle).compareTo(sought);
      if (sign == 0) {
        return middle;
      }
      if (sign < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }
}
