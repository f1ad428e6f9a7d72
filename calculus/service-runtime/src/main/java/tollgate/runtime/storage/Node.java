package tollgate.runtime.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;

/**
 * A node of an {@link OrderedMap}, which is searched as it is stored: its level, a count, where
 * each entry starts after this header, and the entries. An entry is its key's length, its key and
 * its value. Numbers take two bytes, and the top bit of a key's length marks a value that lies
 * apart. It is immutable.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Node(byte[] bytes) {
  static final Node EMPTY = of(0, List.of());

  private static final int STARTS_AT = 3;

  /** With more, a leaf would not lie in the store's own page, and would take a second read. */
  static final int LEAF_BYTES_MAX = 960;

  static final int BRANCH_BYTES_MAX = 4096;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int APART = 1 << 15;

  /** An entry as it is stored. If its value lies apart, it has that record's serial instead. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Item(byte[] key, byte[] value, boolean isApart) {}

  static Node of(int level, List<Item> entries) {
    byte[] bytes = new byte[bytesOf(entries)];
    bytes[0] = (byte) level;
    setNumber(bytes, 1, entries.size());
    int body = STARTS_AT + 2 * entries.size();
    for (int i = 0, at = body; i < entries.size(); i++) {
      setNumber(bytes, STARTS_AT + 2 * i, at - body);
      at = write(entries.get(i), bytes, at);
    }
    return new Node(bytes);
  }

  /** Whether one node may hold all these. */
  static boolean holds(int level, List<Item> entries) {
    return holds(level, entries.size(), bytesOf(entries));
  }

  /** 0 for a leaf. */
  int level() {
    return bytes[0];
  }

  int count() {
    return number(1);
  }

  /** The index of a key in a leaf, or else -1 less the index that it would get. */
  int find(byte[] key) {
    return search(0, count() - 1, key);
  }

  /**
   * The child of a branch that a key belongs under. The first child's own key means nothing.
   *
   * @param likely one to try after the first. It may be any number
   */
  int childFor(byte[] key, int likely) {
    int last = count() - 1;
    if (last == 0 || compare(1, key) > 0) {
      return 0;
    }
    if (likely > 0
        && likely <= last
        && compare(likely, key) <= 0
        && (likely == last || compare(likely + 1, key) > 0)) {
      return likely;
    }
    int found = search(2, last, key);
    return found >= 0 ? found : -2 - found;
  }

  /** Of a branch, or the record of a value that lies apart. */
  Hash child(int index) {
    int at = valueAt(index);
    return Family.NODE.key(new Decoder(bytes, at, bytes.length - at).nat());
  }

  byte[] value(int index) {
    return Arrays.copyOfRange(bytes, valueAt(index), start(index + 1));
  }

  boolean isApart(int index) {
    return number(start(index)) >= APART;
  }

  byte[] key(int index) {
    return Arrays.copyOfRange(bytes, start(index) + 2, valueAt(index));
  }

  List<Item> entries() {
    List<Item> entries = new ArrayList<>(count() + 2);
    for (int i = 0; i < count(); i++) {
      entries.add(new Item(key(i), value(i), isApart(i)));
    }
    return entries;
  }

  /** Whether {@link #splice} would give a node that is not too large. */
  boolean hasRoom(int from, int to, Item added) {
    int kept = bytes.length - (start(to) - start(from)) - 2 * (to - from);
    return holds(level(), count() - (to - from) + 1, kept + 2 + bytesOf(added));
  }

  /** With one entry, or none, in place of those from one index up to another. */
  Node splice(int from, int to, @Nullable Item added) {
    int moreEntries = (added == null ? 0 : 1) - (to - from);
    int moreBytes = (added == null ? 0 : bytesOf(added)) - (start(to) - start(from));
    int body = body();
    int before = start(from) - body;
    byte[] next = new byte[bytes.length + 2 * moreEntries + moreBytes];
    System.arraycopy(bytes, 0, next, 0, STARTS_AT + 2 * from);
    setNumber(next, 1, count() + moreEntries);
    for (int at = STARTS_AT + 2 * to; at < body; at += 2) {
      setNumber(next, at + 2 * moreEntries, number(at) + moreBytes);
    }
    System.arraycopy(bytes, body, next, body + 2 * moreEntries, before);
    int at = body + 2 * moreEntries + before;
    if (added != null) {
      setNumber(next, STARTS_AT + 2 * from, before);
      at = write(added, next, at);
    }
    System.arraycopy(bytes, start(to), next, at, next.length - at);
    return new Node(next);
  }

  private int search(int from, int to, byte[] key) {
    int low = from;
    for (int high = to; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = compare(middle, key);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1 - low;
  }

  /** Keys are short, and the library's comparison takes long to set up. */
  private int compare(int index, byte[] key) {
    int start = body() + number(STARTS_AT + 2 * index);
    int from = start + 2;
    int own = keyEnd(start) - from;
    int length = Math.min(own, key.length);
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      long word = (long) WORD.get(bytes, from + at);
      long other = (long) WORD.get(key, at);
      if (word != other) {
        return Long.compareUnsigned(word, other);
      }
    }
    for (; at < length; at++) {
      if (bytes[from + at] != key[at]) {
        return Byte.compareUnsigned(bytes[from + at], key[at]);
      }
    }
    return own - key.length;
  }

  private int body() {
    return STARTS_AT + 2 * count();
  }

  private int start(int index) {
    return index == count() ? bytes.length : body() + number(STARTS_AT + 2 * index);
  }

  private int valueAt(int index) {
    return keyEnd(start(index));
  }

  private int keyEnd(int start) {
    return start + 2 + (number(start) & ~APART);
  }

  private int number(int at) {
    return (bytes[at] & 0xFF) << Byte.SIZE | (bytes[at + 1] & 0xFF);
  }

  private static boolean holds(int level, int count, int bytes) {
    return count == 1 || bytes <= (level == 0 ? LEAF_BYTES_MAX : BRANCH_BYTES_MAX);
  }

  private static int write(Item entry, byte[] to, int at) {
    setNumber(to, at, entry.key().length | (entry.isApart() ? APART : 0));
    System.arraycopy(entry.key(), 0, to, at + 2, entry.key().length);
    System.arraycopy(entry.value(), 0, to, at + 2 + entry.key().length, entry.value().length);
    return at + bytesOf(entry);
  }

  private static void setNumber(byte[] to, int at, int number) {
    to[at] = (byte) (number >>> Byte.SIZE);
    to[at + 1] = (byte) number;
  }

  private static int bytesOf(Item entry) {
    return 2 + entry.key().length + entry.value().length;
  }

  private static int bytesOf(List<Item> entries) {
    int bytes = STARTS_AT;
    for (Item entry : entries) {
      bytes += 2 + bytesOf(entry);
    }
    return bytes;
  }
}
