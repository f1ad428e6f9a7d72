package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.Arrays;
import java.util.Objects;
import tollgate.codec.Hash;

/**
 * A whole subtree, as its {@linkplain Entry entries} in the order of their keys. An entry is named
 * by its offset. The page's children are the long blobs, in the same order.
 */
final class Page extends Node {
  /** A heavier page is split, unless it is one leaf. See journal/state-on-disk.md. */
  static final int WEIGHT_MAX = 4096;

  final Section section;

  Page(Section section) {
    this(section, new byte[0], 0);
  }

  Page(Section section, byte[] body, int childCount) {
    super(body, body.length, childCount);
    this.section = section;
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
  Page copy() {
    return withLinksCopiedTo(new Page(section, Arrays.copyOf(body, length), childCount()));
  }

  int next(int at) {
    return section == Section.PURSES
        ? at + Entry.PURSE_BYTES
        : at + Entry.BLOB_AT + Entry.inlineBytes(Entry.blobBytes(body, at));
  }

  /** The key's entry, or if it is absent, -1 minus the offset that it would take. */
  int find(Hash key) {
    for (int at = 0; at < length; at = next(at)) {
      int order = Long.compareUnsigned(Words.get(body, at), key.w0());
      order = order != 0 ? order : keyAt(at).compareTo(key);
      if (order >= 0) {
        return order == 0 ? at : -1 - at;
      }
    }
    return -1 - length;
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

  void setBalance(int at, long balance) {
    Words.set(body, at + Hash.BYTES, balance);
  }

  byte[] blobAt(int at, NodeLog log) {
    return hasChild(at)
        ? Objects.requireNonNull(peek(childrenBefore(at), log)).body
        : Entry.inlineBlob(body, at);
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

  long summary() {
    if (section == Section.PURSES) {
      return Summary.of(length, length / Entry.PURSE_BYTES, 0);
    }
    int weight = 0;
    int count = 0;
    int kinds = 0;
    for (int at = 0; at < length; at = next(at)) {
      weight += Chunk.ENTRY_WEIGHT + Entry.blobBytes(body, at);
      kinds |= 1 << kindAt(at);
      count++;
    }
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
    splice(at, 0, entry.bytes().length);
    System.arraycopy(entry.bytes(), 0, body, at, entry.bytes().length);
    if (entry.payload() != null) {
      spliceLinks(childrenBefore(at), 0, 1);
      attach(childrenBefore(at), entry.payload());
    }
  }

  void remove(int at) {
    if (hasChild(at)) {
      spliceLinks(childrenBefore(at), 1, 0);
    }
    splice(at, next(at) - at, 0);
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
    splice(length, 0, end - start);
    System.arraycopy(from.body, start, body, length - (end - start), end - start);
  }

  /** The page itself, or if it is too heavy, branches over pages that are not. */
  Node fitted(int depth) {
    if (length <= WEIGHT_MAX / 2 && childCount() == 0) {
      return this;
    }
    long summary = summary();
    return Summary.isLeaf(summary) || Summary.weight(summary) <= WEIGHT_MAX ? this : split(depth);
  }

  /** The same entries under a branch, whose hashes are yet to be worked out. */
  Branch split(int depth) {
    Branch branch = new Branch();
    branch.generation = generation;
    int start = 0;
    for (int digit = 0; digit < FAN_OUT; digit++) {
      int end = start;
      while (end < length && digitAt(end, depth) == digit) {
        end = next(end);
      }
      Page part = new Page(section);
      part.generation = generation;
      part.append(this, start, end);
      branch.put(digit, part.fitted(depth + 1));
      start = end;
    }
    return branch;
  }

  private boolean hasChild(int at) {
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
    System.arraycopy(body, at + removed, body, at + added, length - at - removed);
    length = newLength;
  }
}
