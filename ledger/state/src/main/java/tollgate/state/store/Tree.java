package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;
import static tollgate.protocol.StateTree.LEAF_ENTRIES_MAX;
import static tollgate.protocol.StateTree.digit;
import static tollgate.state.store.Nodes.entry;
import static tollgate.state.store.Nodes.isBranch;

import tollgate.codec.Hash;

/** The writer's version of the tree. It keeps the canonical shape, and leaves hashing for later. */
final class Tree {
  /** In place of an entry's address. */
  static final int ABSENT = 0;

  private final Nodes nodes;
  private int root;

  Tree(Nodes nodes) {
    this.nodes = nodes;
    this.root = nodes.newBranch();
  }

  /** The address of a key's entry under any root, old or current. */
  static int find(Nodes nodes, int root, Section section, Hash key) {
    int node = nodes.child(root, section.ordinal());
    for (int depth = 0; isBranch(node); depth++) {
      node = nodes.child(node, digit(key, depth));
    }
    int index = nodes.search(node, section, key);
    return index < 0 ? ABSENT : entry(node, section, index);
  }

  int root() {
    return root;
  }

  /** The address of the key's entry, to write until the next change. A new one's value is zero. */
  int open(Section section, Hash key) {
    root = nodes.writable(root);
    int parent = root;
    int slot = section.ordinal();
    for (int depth = 0; ; depth++) {
      int node = nodes.child(parent, slot);
      if (isBranch(node)) {
        node = nodes.writable(node);
      } else {
        int index = nodes.search(node, section, key);
        if (index >= 0 || nodes.entryCount(node) < LEAF_ENTRIES_MAX) {
          int leaf = index >= 0 ? nodes.writable(node) : with(node, section, -1 - index, key);
          nodes.setChild(parent, slot, leaf);
          return entry(leaf, section, index >= 0 ? index : -1 - index);
        }
        node = split(node, section, depth);
      }
      nodes.setChild(parent, slot, node);
      parent = node;
      slot = digit(key, depth);
    }
  }

  /** Removes a key that is present. */
  void remove(Section section, Hash key) {
    root = nodes.writable(root);
    int top = nodes.child(root, section.ordinal());
    nodes.setChild(root, section.ordinal(), without(top, section, key, 0));
  }

  private int with(int leaf, Section section, int index, Hash key) {
    int count = nodes.entryCount(leaf);
    int grown = nodes.newLeaf(section, count + 1);
    copyEntries(leaf, 0, grown, 0, index, section);
    copyEntries(leaf, index, grown, index + 1, count - index, section);
    nodes.arena.clear(entry(grown, section, index), section.entryWords);
    nodes.arena.setHash(entry(grown, section, index), key);
    nodes.retire(leaf);
    return grown;
  }

  private int split(int leaf, Section section, int depth) {
    int branch = nodes.newBranch();
    int count = nodes.entryCount(leaf);
    int start = 0;
    for (int digit = 0; digit < FAN_OUT; digit++) {
      int end = start;
      while (end < count && digit(nodes.arena.hash(entry(leaf, section, end)), depth) == digit) {
        end++;
      }
      int part = nodes.newLeaf(section, end - start);
      copyEntries(leaf, start, part, 0, end - start, section);
      nodes.setChild(branch, digit, part);
      start = end;
    }
    nodes.retire(leaf);
    return branch;
  }

  private int without(int node, Section section, Hash key, int depth) {
    if (isBranch(node)) {
      int branch = nodes.writable(node);
      int digit = digit(key, depth);
      nodes.setChild(branch, digit, without(nodes.child(branch, digit), section, key, depth + 1));
      return collapsed(branch, section);
    }
    int index = nodes.search(node, section, key);
    int count = nodes.entryCount(node);
    int shrunk = nodes.newLeaf(section, count - 1);
    copyEntries(node, 0, shrunk, 0, index, section);
    copyEntries(node, index + 1, shrunk, index, count - 1 - index, section);
    nodes.retire(node);
    return shrunk;
  }

  /** One leaf in place of the branch, if its entries now fit in one. */
  private int collapsed(int branch, Section section) {
    int count = 0;
    for (int digit = 0; digit < FAN_OUT; digit++) {
      int child = nodes.child(branch, digit);
      count += isBranch(child) ? LEAF_ENTRIES_MAX + 1 : nodes.entryCount(child);
      if (count > LEAF_ENTRIES_MAX) {
        return branch;
      }
    }
    int leaf = nodes.newLeaf(section, count);
    int filled = 0;
    for (int digit = 0; digit < FAN_OUT; digit++) {
      int child = nodes.child(branch, digit);
      copyEntries(child, 0, leaf, filled, nodes.entryCount(child), section);
      filled += nodes.entryCount(child);
      nodes.retire(child);
    }
    nodes.retire(branch);
    return leaf;
  }

  private void copyEntries(int from, int start, int to, int at, int count, Section section) {
    nodes.arena.copy(
        entry(from, section, start), entry(to, section, at), count * section.entryWords);
  }
}
