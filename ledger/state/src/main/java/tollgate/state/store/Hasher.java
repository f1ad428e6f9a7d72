package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;
import static tollgate.protocol.StateTree.LEAF_ENTRIES_MAX;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import tollgate.codec.Hash;
import tollgate.protocol.StateTree;

/** Works out the hashes of nodes, including those of the branches that a page stands for. */
final class Hasher {
  private final MessageDigest digest = Hash.sha256();
  private final byte[] leaf = new byte[1 + LEAF_ENTRIES_MAX * Section.RECORDS.hashedBytes];
  private final List<byte[]> branchByLevel = new ArrayList<>();
  private int[] offsets = new int[128];

  /** Brings up to date all that is stale below a branch whose children are at this depth. */
  void refresh(Branch branch, int childDepth, long height) {
    for (int digit = 0; digit < FAN_OUT; digit++) {
      if ((branch.staleChildren & 1 << digit) == 0) {
        continue;
      }
      if (branch.loaded(digit) instanceof Branch child) {
        refresh(child, childDepth + 1, height);
      }
      describe(branch, digit, childDepth, height);
    }
  }

  /** Notes the hash and summary of a loaded child that is up to date. An empty page goes. */
  void describe(Branch parent, int digit, int depth, long height) {
    Node child = Objects.requireNonNull(parent.loaded(digit));
    if (child instanceof Branch branch) {
      digest(branch.body, Branch.HASHED_BYTES, parent.body, Branch.hashAt(digit));
      parent.note(digit, branch.summary(), height);
      return;
    }
    Page page = (Page) child;
    int count = 0;
    for (int at = 0; at < page.length; at = page.next(at)) {
      offsets = count < offsets.length ? offsets : Arrays.copyOf(offsets, 2 * count);
      offsets[count++] = at;
    }
    hash(page, 0, count, depth, 0, parent.body, Branch.hashAt(digit));
    parent.note(digit, page.summary(), height);
    if (count == 0) {
      parent.detach(digit);
    }
  }

  /** The branch that a page stands for, or would if it had more entries. */
  Branch branchOf(Page page, int depth, long height) {
    Branch branch = page.split(depth);
    refresh(branch, depth + 1, height);
    return branch;
  }

  /** No branch inside a page has a large child. */
  private void hash(Page page, int from, int to, int depth, int level, byte[] out, int outAt) {
    if (to - from <= LEAF_ENTRIES_MAX) {
      hashLeaf(page, from, to, out, outAt);
      return;
    }
    if (level == branchByLevel.size()) {
      branchByLevel.add(new byte[Branch.HASHED_BYTES]);
    }
    byte[] branch = branchByLevel.get(level);
    branch[0] = StateTree.BRANCH_TAG;
    int start = from;
    for (int digit = 0; digit < FAN_OUT; digit++) {
      int end = start;
      while (end < to && page.digitAt(offsets[end], depth) == digit) {
        end++;
      }
      hash(page, start, end, depth + 1, level + 1, branch, Branch.hashAt(digit));
      start = end;
    }
    digest(branch, branch.length, out, outAt);
  }

  private void hashLeaf(Page page, int from, int to, byte[] out, int outAt) {
    if (from == to) {
      Hash.ZERO.write(out, outAt);
      return;
    }
    int hashedBytes = page.section.hashedBytes;
    leaf[0] = StateTree.LEAF_TAG;
    for (int i = from; i < to; i++) {
      System.arraycopy(page.body, offsets[i], leaf, 1 + (i - from) * hashedBytes, hashedBytes);
    }
    digest(leaf, 1 + (to - from) * hashedBytes, out, outAt);
  }

  private void digest(byte[] bytes, int length, byte[] out, int outAt) {
    digest.update(bytes, 0, length);
    try {
      digest.digest(out, outAt, Hash.BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }
}
