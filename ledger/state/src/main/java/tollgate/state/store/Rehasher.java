package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.security.DigestException;
import java.security.MessageDigest;
import tollgate.codec.Hash;
import tollgate.protocol.StateTree;

/** Brings the hashes and weights along the changed paths up to date, each node once. */
final class Rehasher {
  private static final Section[] SECTIONS = Section.values();

  private final Nodes nodes;
  private final Arena arena;
  private final MessageDigest digest = Hash.sha256();
  private final byte[] scratch = new byte[1 + StateTree.LEAF_ENTRIES_MAX * 2 * Hash.BYTES];

  Rehasher(Nodes nodes) {
    this.nodes = nodes;
    this.arena = nodes.arena;
  }

  Hash rehash(int root) {
    refresh(root);
    feedBranch(root);
    return Hash.read(digest.digest(), 0);
  }

  void refresh(int root) {
    // With nothing stale the root may belong to a view, and must not be written.
    if (nodes.staleChildren(root) != 0) {
      for (Section section : SECTIONS) {
        refreshChild(root, section.ordinal(), section);
      }
      weigh(root);
    }
  }

  private void refreshChild(int branch, int digit, Section section) {
    if ((nodes.staleChildren(branch) & 1 << digit) == 0) {
      return;
    }
    int child = nodes.child(branch, digit);
    int target = Nodes.childHashAddress(branch, digit);
    if (child == Nodes.EMPTY) {
      nodes.setChildWeight(branch, digit, 0);
      arena.setHash(target, Hash.ZERO);
      return;
    }
    if (Nodes.isBranch(child)) {
      for (int next = 0; next < FAN_OUT; next++) {
        refreshChild(child, next, section);
      }
      nodes.setChildWeight(branch, digit, weigh(child));
      feedBranch(child);
    } else {
      nodes.setChildWeight(branch, digit, feedLeaf(child, section));
    }
    try {
      digest.digest(arena.page(target), Arena.offset(target), Hash.BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Weights stop just past a chunk's limit, since nothing depends on how far past. */
  private int weigh(int branch) {
    int weight = 0;
    int largeChildren = 0;
    for (int digit = 0; digit < FAN_OUT; digit++) {
      int childWeight = nodes.childWeight(branch, digit);
      weight += childWeight;
      largeChildren |= childWeight > Chunk.WEIGHT_MAX ? 1 << digit : 0;
    }
    nodes.markFresh(branch, largeChildren);
    return Math.min(weight, Chunk.WEIGHT_MAX + 1);
  }

  private void feedBranch(int branch) {
    digest.update(
        arena.page(branch), Arena.offset(branch) + Nodes.TAG_BYTE, 1 + FAN_OUT * Hash.BYTES);
  }

  /** Returns the leaf's weight. */
  private int feedLeaf(int leaf, Section section) {
    int count = nodes.entryCount(leaf);
    int hashedBytes = section.hashedWords * Long.BYTES;
    int weight = count * Chunk.ENTRY_WEIGHT;
    byte[] page = arena.page(-leaf);
    if (section == Section.PURSES) {
      digest.update(page, Arena.offset(-leaf) + Nodes.TAG_BYTE, 1 + count * hashedBytes);
      return weight;
    }
    scratch[0] = StateTree.LEAF_TAG;
    for (int index = 0; index < count; index++) {
      int entry = Nodes.entry(leaf, section, index);
      System.arraycopy(page, Arena.offset(entry), scratch, 1 + index * hashedBytes, hashedBytes);
      weight += Blobs.length(arena.word(entry + Section.BLOB_WORD));
    }
    digest.update(scratch, 0, 1 + count * hashedBytes);
    return weight;
  }
}
