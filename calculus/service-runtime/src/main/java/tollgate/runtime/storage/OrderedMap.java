package tollgate.runtime.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.runtime.storage.Node.Item;

/**
 * A map of bytes to bytes in ascending order of key, as a B+ tree whose nodes are records. Its root
 * never moves, so a small map is one record and an empty one is none. A node goes when it is empty,
 * and is never merged with another. A value too large for a leaf has a record of its own, so that
 * only its users pay for its size.
 */
public final class OrderedMap {
  private static final byte[] NO_KEY = {};

  private final Records records;
  private final Hash root;
  private @Nullable Slot rootSlot;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Entry(byte[] key, byte[] value) {}

  public OrderedMap(Records records, Hash root) {
    this.records = records;
    this.root = root;
  }

  public Records records() {
    return records;
  }

  /** The least key above this one. */
  public static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  public byte @Nullable [] get(byte[] key) {
    Slot slot = top();
    Node node = nodeIn(slot);
    while (node.level() > 0) {
      slot = child(slot, node, node.childFor(key, slot.lastChildAt));
      node = nodeIn(slot);
    }
    int index = node.find(key);
    return index < 0 ? null : valueIn(node, index);
  }

  public @Nullable Entry first() {
    return ceiling(NO_KEY);
  }

  /** The first entry whose key starts with a prefix and is not below {@code from}. */
  public @Nullable Entry first(byte[] prefix, byte[] from) {
    return new Cursor(prefix, from).next();
  }

  /** Goes through the entries that {@link #first} begins. The map may change meanwhile. */
  public final class Cursor {
    private final byte[] prefix;
    private final byte[] from;
    private @Nullable Entry last;

    // Where that lay. While no record changes, the next one is beside it.
    private Node leaf = Node.EMPTY;
    private int index;
    private long version;

    public Cursor(byte[] prefix, byte[] from) {
      this.prefix = prefix;
      this.from = Arrays.compareUnsigned(prefix, from) > 0 ? prefix : from;
    }

    public @Nullable Entry next() {
      boolean isBeside = version == records.version() && index + 1 < leaf.count();
      if (isBeside) {
        index++;
      } else if (!seek(top(), last == null ? from : successor(last.key))) {
        leaf = Node.EMPTY;
        return null;
      }
      version = records.version();
      Entry found = new Entry(leaf.key(index), valueIn(leaf, index));
      int length = prefix.length;
      if (found.key.length < length || !Arrays.equals(found.key, 0, length, prefix, 0, length)) {
        leaf = Node.EMPTY;
        return null;
      }
      last = found;
      return found;
    }

    private boolean seek(Slot slot, byte[] key) {
      Node node = nodeIn(slot);
      if (node.level() == 0) {
        int found = node.find(key);
        leaf = node;
        index = found < 0 ? -1 - found : found;
        return index < node.count();
      }
      for (int at = node.childFor(key, slot.lastChildAt); at < node.count(); at++) {
        if (seek(child(slot, node, at), key)) {
          return true;
        }
      }
      return false;
    }
  }

  /** The first entry whose key is not below this one. */
  public @Nullable Entry ceiling(byte[] key) {
    return first(NO_KEY, key);
  }

  public @Nullable Entry after(Entry entry) {
    return ceiling(successor(entry.key));
  }

  public void put(byte[] key, byte[] value) {
    Item entry = placed(new Item(key, value, false));
    put(top(), entry);
  }

  /** Does nothing if there is no such key. */
  public void remove(byte[] key) {
    remove(top(), key);
    for (Node top = nodeIn(top()); top.level() > 0 && top.count() == 1; top = nodeIn(top())) {
      records.put(root, records.node(top.child(0)).bytes);
      records.remove(top.child(0));
    }
  }

  /** Returns a pointer to each node that was split off, for the parent. */
  private List<Item> put(Slot place, Item entry) {
    Node node = nodeIn(place);
    if (node.level() == 0) {
      int found = node.find(entry.key());
      int from = found < 0 ? -1 - found : found;
      dropValue(node, found);
      return replace(place, node, from, found < 0 ? from : from + 1, List.of(entry));
    }
    int child = node.childFor(entry.key(), place.lastChildAt);
    List<Item> splitOff = put(child(place, node, child), entry);
    return splitOff.isEmpty() ? splitOff : replace(place, node, child + 1, child + 1, splitOff);
  }

  private List<Item> replace(Slot place, Node node, int from, int to, List<Item> added) {
    if (added.size() == 1 && node.hasRoom(from, to, added.getFirst())) {
      records.put(records.again(place), node.splice(from, to, added.getFirst()).bytes());
      return List.of();
    }
    List<Item> entries = node.entries();
    entries.subList(from, to).clear();
    entries.addAll(from, added);
    entries.replaceAll(this::placed);
    List<List<Item>> parts = new ArrayList<>();
    divide(node.level(), entries, parts);
    boolean growsTaller = parts.size() > 1 && place.has(root);
    List<Item> pointers = new ArrayList<>();
    for (int i = growsTaller ? 0 : 1; i < parts.size(); i++) {
      byte[] key = i == 0 ? NO_KEY : separator(node.level(), parts.get(i - 1), parts.get(i));
      pointers.add(new Item(key, store(Node.of(node.level(), parts.get(i)).bytes()), false));
    }
    Node stays =
        growsTaller ? Node.of(node.level() + 1, pointers) : Node.of(node.level(), parts.getFirst());
    records.put(place.key(), stays.bytes());
    return growsTaller ? List.of() : pointers;
  }

  private static void divide(int level, List<Item> entries, List<List<Item>> parts) {
    if (Node.holds(level, entries)) {
      parts.add(entries);
    } else {
      divide(level, entries.subList(0, entries.size() / 2), parts);
      divide(level, entries.subList(entries.size() / 2, entries.size()), parts);
    }
  }

  /** Between leaves it is as short as can be, so that a branch has hundreds of children. */
  private static byte[] separator(int level, List<Item> left, List<Item> right) {
    byte[] first = right.getFirst().key();
    return level > 0
        ? first
        : Arrays.copyOf(first, Arrays.mismatch(left.getLast().key(), first) + 1);
  }

  /** Returns whether the node has gone. */
  private boolean remove(Slot place, byte[] key) {
    Node node = nodeIn(place);
    int index = node.level() == 0 ? node.find(key) : node.childFor(key, place.lastChildAt);
    if (index < 0 || (node.level() > 0 && !remove(child(place, node, index), key))) {
      return false;
    }
    dropValue(node, index);
    if (node.count() == 1) {
      records.remove(place.key());
    } else {
      records.put(records.again(place), node.splice(index, index + 1, null).bytes());
    }
    return node.count() == 1;
  }

  /** Sets a large value apart. Those that rules 6 left in a leaf go when that is split. */
  private Item placed(Item item) {
    return item.value().length > Node.LEAF_BYTES_MAX && records.setsValuesApart
        ? new Item(item.key(), store(item.value()), true)
        : item;
  }

  /** Returns a pointer to the new record. */
  private byte[] store(byte[] record) {
    return new Encoder(10).nat(records.addNode(record)).toArray();
  }

  private byte[] valueIn(Node leaf, int index) {
    return leaf.isApart(index) ? records.value(leaf.child(index)) : leaf.value(index);
  }

  private void dropValue(Node node, int index) {
    if (index >= 0 && node.isApart(index)) {
      records.remove(node.child(index));
    }
  }

  private static Node nodeIn(Slot slot) {
    return slot.bytes.length == 0 ? Node.EMPTY : new Node(slot.bytes);
  }

  /**
   * A service's first leaf has its cells and its next turn, and a row is mostly written just after
   * it was read. So a branch keeps the slots of two children.
   */
  @SuppressWarnings("ReferenceEquality") // The slot may have been evicted since its node was read.
  private Slot child(Slot parent, Node node, int at) {
    Slot kept = at == 0 ? parent.firstChild : at == parent.lastChildAt ? parent.lastChild : null;
    Slot child = kept != null ? records.nodeAgain(kept) : records.node(node.child(at));
    Invariant.check(child.bytes.length > 0, "a branch's children are stored");
    if (child != kept && parent.bytes == node.bytes()) {
      if (at == 0) {
        parent.firstChild = child;
      } else {
        parent.lastChild = child;
        parent.lastChildAt = at;
      }
    }
    return child;
  }

  private Slot top() {
    Slot top = rootSlot == null ? records.slot(root) : records.again(rootSlot);
    rootSlot = top;
    return top;
  }
}
