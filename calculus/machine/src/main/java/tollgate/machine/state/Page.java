package tollgate.machine.state;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * One record of a {@link Table}, for the length of a cut. A leaf's values are {@link Stored} terms,
 * numbers and {@link Held.Entry held tokens}. A branch's are its children, each under its least key
 * but for the first: the child's number, or its page once that is loaded.
 */
final class Page {
  /** A heavier page is split, so one call rewrites little. An auction with 30 bids is lighter. */
  static final int WEIGHT_MAX = 6144;

  /** A call to a table that has split touches four pages or more, so the first split comes late. */
  static final int SOLE_WEIGHT_MAX = 3 * WEIGHT_MAX;

  private static final int ENTRY_WEIGHT = 48;
  private static final int SPARE_SLOTS = 4;
  private static final int WORDS = TableKey.WORDS;
  private static final long[] NO_KEYS = {};
  private static final Object[] NO_VALUES = {};
  private static final int[] NO_SLOTS = {};

  final Hash key;
  boolean isLeaf = true;
  boolean isDirty;

  // As of its record, if it has one.
  @Nullable Supplier<byte[]> record;
  List<Hash> references = List.of();
  long weight;

  // Keys and values stay in their slots, since a page may grow very long before a commit splits it.
  private long[] keys = NO_KEYS;
  private @Nullable Object[] values = NO_VALUES;

  /** The slots of its entries in order, and then the free ones. */
  private int[] slots = NO_SLOTS;

  private int size;

  /**
   * A bit for each part that it has had an entry of. Most questions are about one that it lacks.
   */
  private int parts;

  Page(Hash key) {
    this.key = key;
  }

  int size() {
    return size;
  }

  TableKey keyAt(int at) {
    return TableKey.of(keys, WORDS * slots[at]);
  }

  /** Replaces the words of a key by an entry's, and notes by how much each has grown. */
  void stepTo(int at, long[] words, long[] steps) {
    for (int word = 0, from = WORDS * slots[at]; word < WORDS; word++) {
      steps[word] = keys[from + word] - words[word];
      words[word] = keys[from + word];
    }
  }

  /** Whether there is such an entry, with a key's part and first so many numbers. */
  boolean shares(int at, TableKey other, int numbers) {
    return at >= 0 && at < size && other.shares(keys, WORDS * slots[at], numbers);
  }

  Object valueAt(int at) {
    return Objects.requireNonNull(values[slots[at]]);
  }

  void setValue(int at, Object value) {
    values[slots[at]] = value;
  }

  /** False if it surely has no entry of a key's part. */
  boolean mayHavePartOf(TableKey key) {
    return (parts & 1 << key.part().ordinal()) != 0;
  }

  /** As {@link Collections#binarySearch} answers. */
  int find(TableKey sought) {
    return search(sought, 0);
  }

  int childFor(TableKey sought) {
    int found = search(sought, 1);
    return found >= 0 ? found : -found - 2;
  }

  void insert(int at, TableKey entryKey, Object value) {
    int slot = takeSlot(at, value);
    entryKey.writeTo(keys, WORDS * slot);
    parts |= 1 << entryKey.part().ordinal();
  }

  /** Adds a last entry, whose key is some words. */
  void append(long[] words, int from, Object value) {
    int slot = takeSlot(size, value);
    for (int word = 0; word < WORDS; word++) {
      keys[WORDS * slot + word] = words[from + word];
    }
    parts |= 1 << words[from];
  }

  Object removeAt(int at) {
    Object removed = valueAt(at);
    int slot = slots[at];
    if (at < --size) {
      System.arraycopy(slots, at + 1, slots, at, size - at);
      slots[size] = slot;
    }
    return removed;
  }

  /** Takes over the entries of another page from an index on, in place of its own. */
  void takeTailOf(Page other, int from) {
    isLeaf = other.isLeaf;
    size = 0;
    reserve(other.size - from);
    for (int at = from; at < other.size; at++) {
      append(other.keys, WORDS * other.slots[at], other.valueAt(at));
    }
    other.size = from;
  }

  /** Makes room for so many entries, and a few more. */
  void reserve(int entries) {
    int had = slots.length;
    if (entries > had) {
      slots = Arrays.copyOf(slots, entries + SPARE_SLOTS - 1);
      keys = Arrays.copyOf(keys, WORDS * slots.length);
      values = Arrays.copyOf(values, slots.length, Object[].class);
      for (int slot = had; slot < slots.length; slot++) {
        slots[slot] = slot;
      }
    }
  }

  long weigh() {
    long total = 0;
    for (int at = 0; at < size; at++) {
      total += weightAt(at);
    }
    return total;
  }

  long weightAt(int at) {
    return ENTRY_WEIGHT + (values[slots[at]] instanceof Stored stored ? stored.weight() : 0);
  }

  private int takeSlot(int at, Object value) {
    if (size == slots.length) {
      reserve(size + size / 2 + 1);
    }
    int slot = slots[size];
    if (at < size) {
      System.arraycopy(slots, at, slots, at + 1, size - at);
      slots[at] = slot;
    }
    values[slot] = value;
    size++;
    return slot;
  }

  private int search(TableKey sought, int from) {
    int low = from;
    int high = size - 1;
    long part = sought.part().ordinal();
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int at = WORDS * slots[middle];
      int sign = part == keys[at] ? sought.compareNumbers(keys, at) : (int) (part - keys[at]);
      if (sign == 0) {
        return middle;
      }
      if (sign > 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }
}
