package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/**
 * A whole subtree, as its {@linkplain Entry entries} in the order of their keys. An entry is named
 * by its offset. The page's children are the long blobs, in the same order.
 */
final class Page extends Node {
  /** A heavier page is split, unless it is one leaf. See journal/state-on-disk.md. */
  static final int WEIGHT_MAX = 4096;

  private static final int ALL_QUARTERS = (1 << FAN_OUT) - 1;

  private static final long ALL_MARKS = -1;
  private static final int LINE_BYTES = 64;

  /** How far from its guessed place a purse, or the rest of its leaf, is likely to lie. */
  private static final int PURSE_REACH_LINES = 2;

  private static final int LEAF_REACH_LINES = 4;

  final Section section;
  final int depth;

  /** The hashed bytes of the branch that it stands for, so that a change hashes only a quarter. */
  final byte[] quarters = new byte[Branch.HASHED_BYTES];

  /** A bit for each of those hashes that is out of date. */
  int staleQuarters = ALL_QUARTERS;

  /** The start of any key that belongs here, once it has been listed among {@link Shortcuts}. */
  int prefix;

  /** It has at least the {@link #marksOf marks} of each record, so most that it lacks show here. */
  private long marks = ALL_MARKS;

  /** Purses are all of one size, and need none. */
  private int[] directory = Directory.EMPTY;

  Page(Section section, int depth) {
    this(section, depth, new byte[0], 0);
  }

  private Page(Section section, int depth, byte[] body, int childCount) {
    super(body, body.length, childCount);
    this.section = section;
    this.depth = depth;
  }

  /** Reads what {@link #writeTrailer} wrote. */
  static Page read(Section section, byte[] body, int childCount, ByteBuffer trailer) {
    Page page = new Page(section, Byte.toUnsignedInt(trailer.get()), body, childCount);
    page.staleQuarters = trailer.get();
    trailer.get(page.quarters);
    page.listFrom(0);
    return page;
  }

  /** Well below the weight at which a page splits, so that one entry cannot toggle the two. */
  static boolean shouldAbsorb(long summary) {
    return Summary.isLeaf(summary) || Summary.weight(summary) <= WEIGHT_MAX / 2;
  }

  @Override
  int type() {
    return FIRST_PAGE + section.ordinal();
  }

  @Override
  boolean isParentOf(int index, Node saved) {
    int at = 0;
    for (int passed = 0; passed < index || !hasChild(at); at = next(at)) {
      passed += hasChild(at) ? 1 : 0;
    }
    return saved instanceof Payload
        && Hash.of(saved.body, 0, saved.length).equals(Hash.read(body, at + Hash.BYTES));
  }

  @Override
  int bytesBesideBody() {
    return quarters.length
        + (section == Section.PURSES ? 0 : Integer.BYTES * (3 + directory.length));
  }

  @Override
  void writeTrailer(ByteBuffer out) {
    out.put((byte) depth).put((byte) staleQuarters).put(quarters);
  }

  @Override
  Page copy() {
    Page twin = new Page(section, depth, Arrays.copyOf(body, length), childCount());
    System.arraycopy(quarters, 0, twin.quarters, 0, quarters.length);
    twin.staleQuarters = staleQuarters;
    twin.marks = marks;
    twin.directory = section == Section.PURSES ? directory : directory.clone();
    return withLinksCopiedTo(twin);
  }

  int next(int at) {
    return section == Section.PURSES
        ? at + Entry.PURSE_BYTES
        : at + Entry.BLOB_AT + Entry.inlineBytes(Entry.blobBytes(body, at));
  }

  /** If not, it lacks the key. This reads none of its entries, and needs no lock. */
  boolean mayHold(Hash key) {
    long wanted = marksOf(key.w0());
    return (marks & wanted) == wanted;
  }

  /** Brings into the processor's cache what the next two begin with. It needs no lock. */
  int touchHeads() {
    int[] slots = directory;
    return body.length + slots[0] + slots[slots.length - 1];
  }

  /** Brings in a key's entry. It needs no lock either. */
  int touchToRead(Hash key) {
    if (section == Section.PURSES) {
      return touchAround(guess(key), PURSE_REACH_LINES);
    }
    int[] slots = directory;
    int index = Directory.countBefore(slots, key.w0(), depth);
    return touchBetween(offsetAt(slots, index), offsetAt(slots, index + 1));
  }

  /** For the writer: brings in that, and what hashing its leaf reads. */
  int touchToChange(Hash key) {
    if (section == Section.PURSES) {
      // The middle of its quarter.
      long middle = (key.w0() << (2 * depth) >>> (Long.SIZE - 2) << 1 | 1) << (Integer.SIZE - 3);
      return touchAround(guess(middle), LEAF_REACH_LINES);
    }
    int sum = touchToRead(key);
    for (int i = 0; i < Directory.count(directory); i++) {
      int at = Directory.offsetAt(directory, i);
      sum += body[at] + body[at + Entry.BLOB_AT + 1];
    }
    return sum;
  }

  /** It makes the same number of loads each time, since a wrong guess at a loop's end stops all. */
  private int touchAround(int at, int reachLines) {
    byte[] bytes = body;
    int last = bytes.length - 1;
    int sum = 0;
    for (int line = -reachLines; last >= 0 && line <= reachLines; line++) {
      sum += bytes[Math.min(Math.max(at + line * LINE_BYTES, 0), last)];
    }
    return sum;
  }

  private int touchBetween(int start, int end) {
    byte[] bytes = body;
    int sum = 0;
    for (int at = Math.min(end, bytes.length) - 1; at >= start; at -= LINE_BYTES) {
      sum += bytes[at];
    }
    return start < bytes.length ? sum + bytes[start] : sum;
  }

  private int offsetAt(int[] slots, int index) {
    return index < Directory.count(slots) ? Directory.offsetAt(slots, index) : length;
  }

  /** Two bits of a word, chosen by the end of a key's first word. */
  private static long marksOf(long firstWord) {
    return 1L << firstWord | 1L << (firstWord >>> 6);
  }

  /** The key's entry, or if it is absent, -1 minus the offset that it would take. */
  int find(Hash key) {
    int at = guess(key);
    while (section == Section.PURSES && at > 0 && compare(at - Entry.PURSE_BYTES, key) >= 0) {
      at -= Entry.PURSE_BYTES;
    }
    for (; at < length; at = next(at)) {
      int order = compare(at, key);
      if (order >= 0) {
        return order == 0 ? at : -1 - at;
      }
    }
    return -1 - length;
  }

  /**
   * Where to begin the search for a key. Keys are spread evenly and purses are all of one size, so
   * a purse is seldom three entries away. A record is never before that place.
   */
  private int guess(Hash key) {
    return section == Section.PURSES
        ? guess(key.w0() << (2 * depth) >>> Integer.SIZE)
        : offsetAt(directory, Directory.countBefore(directory, key.w0(), depth));
  }

  /** Where the entries under one child of the branch that it stands for begin. */
  int startOfQuarter(int digit) {
    int at = guess((long) digit << (Integer.SIZE - 2));
    while (at > 0 && digitAt(at - Entry.PURSE_BYTES, depth) >= digit) {
      at -= Entry.PURSE_BYTES;
    }
    while (at < length && digitAt(at, depth) < digit) {
      at = next(at);
    }
    return at;
  }

  void noteChange(int quarter) {
    staleQuarters |= 1 << quarter;
  }

  Hash keyAt(int at) {
    return Hash.read(body, at);
  }

  /** Which child of a branch at this depth leads to an entry. */
  int digitAt(int at, int depth) {
    return body[at + (depth >>> 2)] >>> (6 - 2 * (depth & 3)) & 3;
  }

  long balanceAt(int at) {
    return Words.get(body, at + Hash.BYTES);
  }

  /** A purse with nothing leaves the page. */
  void setBalance(Hash key, long balance) {
    setBalance(find(key), key, balance);
  }

  /** The same, given what {@link #find} said. */
  void setBalance(int found, Hash key, long balance) {
    if (found >= 0 && balance > 0) {
      Words.set(body, found + Hash.BYTES, balance);
    } else {
      set(found, balance > 0 ? Entry.ofPurse(key, balance) : null);
    }
  }

  byte[] blobAt(int at, NodeLog log) {
    return hasChild(at)
        ? Objects.requireNonNull(peek(childrenBefore(at), log)).body
        : Entry.inlineBlob(body, at);
  }

  /** The same for one that is in a child, unless that is only on the disk. */
  byte @Nullable [] loadedBlobAt(int at) {
    Node payload = loaded(childrenBefore(at));
    return payload == null ? null : payload.body;
  }

  /** Lets a caller read or change the entries, while no {@link Glance} or writer does. */
  synchronized void show(ObjIntConsumer<Page> visitor, int index) {
    visitor.accept(this, index);
  }

  boolean isFollowedAt(int at) {
    return Part.isFollowed(body, at + Entry.BLOB_AT);
  }

  Part partAt(int at) {
    return Part.of(body, at + Entry.BLOB_AT);
  }

  int kindAt(int at) {
    return Part.kindOrdinal(body, at + Entry.BLOB_AT);
  }

  /** It also forgets the marks of records that have gone. */
  long summary() {
    if (section == Section.PURSES) {
      return Summary.of(length, length / Entry.PURSE_BYTES, 0);
    }
    int weight = 0;
    int count = 0;
    int kinds = 0;
    long found = 0;
    for (int at = 0; at < length; at = next(at)) {
      weight += Chunk.ENTRY_WEIGHT + Entry.blobBytes(body, at);
      kinds |= 1 << kindAt(at);
      found |= marksOf(Words.get(body, at));
      count++;
    }
    marks = found;
    return Summary.of(weight, count, kinds);
  }

  /** Its own memory and its loaded children's. */
  int loadedBytes() {
    int bytes = heapBytes();
    for (int i = 0; i < childCount(); i++) {
      Node child = loaded(i);
      bytes += child == null ? 0 : child.heapBytes();
    }
    return bytes;
  }

  void insert(int at, Entry entry) {
    put(at, 0, entry);
  }

  /** With no entry, the key is removed if it is there. */
  void set(Hash key, @Nullable Entry entry) {
    set(find(key), entry);
  }

  /** The same, given what {@link #find} said. */
  void set(int found, @Nullable Entry entry) {
    if (found >= 0) {
      unlink(found);
    }
    if (entry != null && found >= 0) {
      put(found, next(found) - found, entry);
    } else if (entry != null) {
      insert(-1 - found, entry);
    } else if (found >= 0) {
      splice(found, next(found) - found, 0);
      listFrom(found);
    }
  }

  /** Adds a range of another page's entries, which must come after all of this one's. */
  void append(Page from, int start, int end) {
    int firstLink = from.childrenBefore(start);
    int links = from.childrenBefore(end) - firstLink;
    if (links > 0) {
      spliceLinks(childCount(), 0, links);
    }
    for (int i = 0; i < links; i++) {
      copyLink(childCount() - links + i, from, firstLink + i);
    }
    marks = ALL_MARKS;
    splice(length, 0, end - start);
    System.arraycopy(from.body, start, body, length - (end - start), end - start);
    listFrom(length - (end - start));
  }

  /** The page itself, or if it is too heavy, branches over pages that are not. */
  Node fitted() {
    // No entry weighs more than it takes, unless it has a child.
    if (length <= WEIGHT_MAX && childCount() == 0) {
      return this;
    }
    long summary = summary();
    return Summary.isLeaf(summary) || Summary.weight(summary) <= WEIGHT_MAX ? this : split();
  }

  /** The same entries under a branch, whose hashes are yet to be worked out. */
  Branch split() {
    Branch branch = new Branch();
    branch.generation = generation;
    int start = 0;
    for (int digit = 0; digit < FAN_OUT; digit++) {
      int end = start;
      while (end < length && digitAt(end, depth) == digit) {
        end = next(end);
      }
      Page part = new Page(section, depth + 1);
      part.generation = generation;
      part.append(this, start, end);
      branch.put(digit, part.fitted());
      start = end;
    }
    return branch;
  }

  /** The offset of the purse that lies so many 2<sup>32</sup>nds of the way along. */
  private int guess(long fraction) {
    long purses = section == Section.PURSES ? length / Entry.PURSE_BYTES : 0;
    return Entry.PURSE_BYTES * (int) ((fraction * purses) >>> Integer.SIZE);
  }

  private int compare(int at, Hash key) {
    long first = Words.get(body, at);
    if (first != key.w0()) {
      return Long.compareUnsigned(first, key.w0());
    }
    boolean isSame =
        Words.get(body, at + Long.BYTES) == key.w1()
            && Words.get(body, at + 2 * Long.BYTES) == key.w2()
            && Words.get(body, at + 3 * Long.BYTES) == key.w3();
    return isSame ? 0 : keyAt(at).compareTo(key);
  }

  private void put(int at, int replacedBytes, Entry entry) {
    splice(at, replacedBytes, entry.bytes().length);
    System.arraycopy(entry.bytes(), 0, body, at, entry.bytes().length);
    marks |= marksOf(Words.get(body, at));
    if (entry.bytes().length != replacedBytes) {
      listFrom(at);
    }
    if (entry.payload() != null) {
      spliceLinks(childrenBefore(at), 0, 1);
      attach(childrenBefore(at), entry.payload());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void listFrom(int at) {
    int[] renewed = section == Section.PURSES ? directory : Directory.renewed(directory, this, at);
    // Storing the same array again would still cost the collector a card to scan.
    if (renewed != directory) {
      directory = renewed;
    }
  }

  private void unlink(int at) {
    if (hasChild(at)) {
      spliceLinks(childrenBefore(at), 1, 0);
    }
  }

  boolean hasChild(int at) {
    return childCount() > 0 && !Entry.isInline(Entry.blobBytes(body, at));
  }

  private int childrenBefore(int end) {
    int count = 0;
    for (int at = 0; childCount() > 0 && at < end; at = next(at)) {
      count += hasChild(at) ? 1 : 0;
    }
    return count;
  }

  /**
   * Replaces some bytes by room for some others. It leaves room to grow, to spare the collector.
   */
  private void splice(int at, int removed, int added) {
    int newLength = length - removed + added;
    if (newLength > body.length) {
      body = Arrays.copyOf(body, length == 0 ? newLength : newLength + newLength / 4);
    }
    if (added != removed) {
      System.arraycopy(body, at + removed, body, at + added, length - at - removed);
    }
    length = newLength;
  }
}
