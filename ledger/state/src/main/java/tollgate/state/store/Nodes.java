package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import tollgate.codec.Hash;
import tollgate.protocol.StateTree;

/**
 * The layout of the tree's nodes in an arena. A node is named by its address if it is a branch, by
 * the negative of that if it is a leaf, and by 0 if it is empty.
 *
 * <p>The first word holds the birth (5 bytes), the size in words, a leaf's entry count or a
 * branch's stale children, and the tag. What is hashed follows the tag directly, so it is hashed
 * where it lies: a leaf's entries, or a branch's four hashes. A branch ends with its children and
 * their weights, the bytes that each would take in a snapshot.
 */
final class Nodes {
  static final int EMPTY = 0;
  static final int TAG_BYTE = 7;

  private static final int NOTE_BYTE = 6;
  private static final int CHILDREN_WORD = 1 + FAN_OUT * Section.KEY_WORDS;
  private static final int BRANCH_WORDS = CHILDREN_WORD + FAN_OUT;

  final Arena arena = new Arena();
  // A block's handle carries its size, so that freeing it reads nothing.
  final Reclaimer reclaimer = new Reclaimer(block -> arena.free((int) block, (int) (block >>> 32)));

  static boolean isBranch(int node) {
    return node > 0;
  }

  /** The address of a leaf's entry, which starts with its key. */
  static int entry(int leaf, Section section, int index) {
    return -leaf + 1 + index * section.entryWords;
  }

  static int childHashAddress(int branch, int digit) {
    return branch + 1 + digit * Section.KEY_WORDS;
  }

  int newBranch() {
    int branch = allocate(BRANCH_WORDS, 0, StateTree.BRANCH_TAG);
    arena.clear(branch + 1, BRANCH_WORDS - 1);
    return branch;
  }

  /** A leaf whose entries the caller fills in. */
  int newLeaf(Section section, int count) {
    return count == 0
        ? EMPTY
        : -allocate(1 + count * section.entryWords, count, StateTree.LEAF_TAG);
  }

  /** The node itself, or a copy to take its place if a view can see it. */
  int writable(int node) {
    int address = Math.abs(node);
    long header = arena.word(address);
    if (!reclaimer.isPinned(header >>> 24)) {
      return node;
    }
    int words = sizeWords(address);
    int copy = allocate(words, note(address), (int) header & 0xFF);
    arena.copy(address + 1, copy + 1, words - 1);
    retire(node);
    return isBranch(node) ? copy : -copy;
  }

  void retire(int node) {
    if (node != EMPTY) {
      int address = Math.abs(node);
      reclaimer.retire((long) sizeWords(address) << 32 | address, arena.word(address) >>> 24);
    }
  }

  int entryCount(int leaf) {
    return leaf == EMPTY ? 0 : note(-leaf);
  }

  int child(int branch, int digit) {
    return arena.intAt(branch + CHILDREN_WORD, digit);
  }

  /** Also marks the child's hash and weight as stale. */
  void setChild(int branch, int digit, int child) {
    arena.setInt(branch + CHILDREN_WORD, digit, child);
    arena.page(branch)[Arena.offset(branch) + NOTE_BYTE] |= (byte) (1 << digit);
  }

  int staleChildren(int branch) {
    return note(branch);
  }

  Hash childHash(int branch, int digit) {
    return arena.hash(childHashAddress(branch, digit));
  }

  int childWeight(int branch, int digit) {
    return arena.intAt(branch + CHILDREN_WORD, FAN_OUT + digit);
  }

  void setChildWeight(int branch, int digit, int weight) {
    arena.setInt(branch + CHILDREN_WORD, FAN_OUT + digit, weight);
  }

  int largeChildren(int branch) {
    return arena.page(branch)[Arena.offset(branch) + TAG_BYTE] - StateTree.BRANCH_TAG;
  }

  void markFresh(int branch, int largeChildren) {
    byte[] page = arena.page(branch);
    page[Arena.offset(branch) + NOTE_BYTE] = 0;
    page[Arena.offset(branch) + TAG_BYTE] = (byte) (StateTree.BRANCH_TAG + largeChildren);
  }

  /** The key's index in a leaf, or if it is absent, -1 minus the index that it would take. */
  int search(int leaf, Section section, Hash key) {
    int count = entryCount(leaf);
    for (int index = 0; index < count; index++) {
      int entry = entry(leaf, section, index);
      int order = Long.compareUnsigned(arena.word(entry), key.w0());
      if (order == 0) {
        order = arena.hash(entry).compareTo(key);
      }
      if (order >= 0) {
        return order == 0 ? index : -1 - index;
      }
    }
    return -1 - count;
  }

  private int allocate(int words, int note, int tag) {
    int address = arena.allocate(words);
    arena.setWord(
        address, reclaimer.generation() << 24 | (long) words << 16 | (long) note << 8 | tag);
    return address;
  }

  private int note(int address) {
    return arena.page(address)[Arena.offset(address) + NOTE_BYTE];
  }

  private int sizeWords(int address) {
    return (int) (arena.word(address) >>> 16) & 0xFF;
  }
}
