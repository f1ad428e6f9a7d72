package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;
import static tollgate.protocol.StateTree.LEAF_ENTRIES_MAX;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import tollgate.codec.Hash;
import tollgate.protocol.StateTree;

/** Works out the hashes of nodes, including those of the branches that a page stands for. */
final class Hasher {
  private static final ThreadLocal<Hasher> OWN = ThreadLocal.withInitial(Hasher::new);

  private final byte[] leaf = new byte[1 + LEAF_ENTRIES_MAX * Section.RECORDS.hashedBytes];
  private final List<byte[]> branchByLevel = new ArrayList<>();
  private int[] offsets = new int[32];

  private Hasher() {}

  static Hasher ofThisThread() {
    return OWN.get();
  }

  /** Brings up to date all that is stale below a branch. */
  void refresh(Branch branch, long height) {
    branch.dateStale(height);
    refresh(branch);
  }

  private void refresh(Branch branch) {
    for (int digit = 0; digit < FAN_OUT; digit++) {
      if ((branch.staleChildren & 1 << digit) == 0) {
        continue;
      }
      Node child = Objects.requireNonNull(branch.loaded(digit));
      if (child instanceof Branch below) {
        refresh(below);
        describe(branch, digit, below, below.summary());
      } else {
        describe(branch, digit, (Page) child);
      }
    }
  }

  /** Notes the hash and summary of a child that is up to date. */
  void describe(Branch parent, int digit, Branch child, long summary) {
    digest(child.body, Branch.HASHED_BYTES, parent.body, Branch.hashAt(digit));
    parent.note(digit, summary);
  }

  /** The same for a page. An empty one goes. */
  void describe(Branch parent, int digit, Page page) {
    long summary = page.summary();
    hashPage(page, summary, parent.body, Branch.hashAt(digit));
    parent.note(digit, summary);
    if (page.length == 0) {
      parent.detach(digit);
    }
  }

  /** Of a page that no other thread sees yet. */
  static Hash hashOf(Page page) {
    byte[] hash = new byte[Hash.BYTES];
    ofThisThread().hashPage(page, page.summary(), hash, 0);
    return Hash.read(hash, 0);
  }

  private void hashPage(Page page, long summary, byte[] out, int outAt) {
    if (Summary.isLeaf(summary)) {
      hashLeaf(page, 0, list(page, 0, page.length), out, outAt);
    } else {
      refreshQuarters(page);
      digest(page.quarters, Branch.HASHED_BYTES, out, outAt);
    }
  }

  /** The branch that a page stands for, or would if it had more entries. */
  Branch branchOf(Page page, long height) {
    Branch branch = page.split();
    refresh(branch, height);
    return branch;
  }

  private void refreshQuarters(Page page) {
    page.quarters[0] = StateTree.BRANCH_TAG;
    for (int digit = 0; digit < FAN_OUT; digit++) {
      if ((page.staleQuarters & 1 << digit) != 0) {
        int count = list(page, page.startOfQuarter(digit), page.startOfQuarter(digit + 1));
        hash(page, 0, count, page.depth + 1, 0, page.quarters, Branch.hashAt(digit));
      }
    }
    page.staleQuarters = 0;
  }

  /** Lists the offsets of a range's entries, and counts them. */
  private int list(Page page, int start, int end) {
    int count = 0;
    for (int at = start; at < end; at = page.next(at)) {
      offsets = count < offsets.length ? offsets : Arrays.copyOf(offsets, 2 * count);
      offsets[count++] = at;
    }
    return count;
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
    // Purses are hashed whole, so they are copied in one go.
    int step = page.section == Section.PURSES ? to - from : 1;
    for (int i = from; i < to; i += step) {
      System.arraycopy(
          page.body, offsets[i], leaf, 1 + (i - from) * hashedBytes, step * hashedBytes);
    }
    digest(leaf, 1 + (to - from) * hashedBytes, out, outAt);
  }

  private static void digest(byte[] bytes, int length, byte[] out, int outAt) {
    Hash.digest(bytes, 0, length, out, outAt);
  }
}
