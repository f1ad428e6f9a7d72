package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;
import static tollgate.protocol.StateTree.LEAF_ENTRIES_MAX;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Digests;
import tollgate.protocol.StateTree;

/**
 * Works out the hashes of nodes, including those of the branches that a page stands for. It is told
 * of nodes, children first, and hashes them together when it {@linkplain #finish finishes}. Until
 * then their pages must not change.
 *
 * <p>A hash's <i>round</i> is 0 for a leaf, and for a branch one more than its children's last.
 */
final class Hasher {
  /** More would not stay in the processor's cache. */
  private static final int LEAVES_MAX = 512;

  /** A range of a page's entries, and where its hash goes. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Leaf(Page page, int start, int end, byte[] out, int outAt) {
    void write(Encoder message) {
      message.u8(StateTree.LEAF_TAG);
      if (page.section == Section.PURSES) {
        message.raw(page.body, start, end - start);
        return;
      }
      for (int at = start; at < end; at = page.next(at)) {
        message.raw(page.body, at, Section.RECORDS.hashedBytes);
      }
    }
  }

  /** The hashed bytes of a branch, and where its hash goes. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Fork(byte[] hashed, byte[] out, int outAt) {}

  private final List<Leaf> leaves = new ArrayList<>();

  /** By their rounds, from 1. */
  private final List<List<Fork>> forks = new ArrayList<>();

  /** Brings up to date all that is stale below a branch. */
  static void refresh(Branch branch, long height) {
    branch.dateStale(height);
    Hasher hasher = new Hasher();
    hasher.describeBelow(branch);
    hasher.finish();
  }

  /** Of a page that no other thread sees yet. */
  static Hash hashOf(Page page) {
    byte[] hash = new byte[Hash.BYTES];
    Hasher hasher = new Hasher();
    hasher.addPage(page, page.summary(), hash, 0);
    hasher.finish();
    return Hash.read(hash, 0);
  }

  /** The branch that a page stands for, or would if it had more entries. */
  static Branch branchOf(Page page, long height) {
    Branch branch = page.split();
    refresh(branch, height);
    return branch;
  }

  /**
   * Notes the hash and summary of a child, and returns that hash's round.
   *
   * @param roundBelow the last round of the hashes that the child waits for, or 0
   */
  int describe(Branch parent, int digit, Branch child, long summary, int roundBelow) {
    parent.note(digit, summary);
    int round = addFork(child.body, roundBelow, parent.body, Branch.hashAt(digit));
    if (leaves.size() >= LEAVES_MAX) {
      finish();
    }
    return round;
  }

  /** The same for a page. An empty one goes. */
  int describe(Branch parent, int digit, Page page) {
    long summary = page.summary();
    parent.note(digit, summary);
    if (page.length == 0) {
      parent.detach(digit);
    }
    return addPage(page, summary, parent.body, Branch.hashAt(digit));
  }

  /** Writes all the hashes that it has been told of. */
  void finish() {
    Digests.ofEach(
        leaves.size(),
        (message, i) -> leaves.get(i).write(message),
        (hash, i) -> copy(hash, leaves.get(i).out, leaves.get(i).outAt));
    leaves.clear();
    for (List<Fork> round : forks) {
      Digests.ofEach(
          round.size(),
          (message, i) -> message.raw(round.get(i).hashed, 0, Branch.HASHED_BYTES),
          (hash, i) -> copy(hash, round.get(i).out, round.get(i).outAt));
      round.clear();
    }
  }

  private static void copy(byte[] hash, byte[] out, int outAt) {
    System.arraycopy(hash, 0, out, outAt, Hash.BYTES);
  }

  private int describeBelow(Branch branch) {
    int last = 0;
    while (branch.staleChildren != 0) {
      int digit = Integer.numberOfTrailingZeros(branch.staleChildren);
      Node child = Objects.requireNonNull(branch.loaded(digit));
      if (child instanceof Branch below) {
        int roundBelow = describeBelow(below);
        last = Math.max(last, describe(branch, digit, below, below.summary(), roundBelow));
      } else {
        last = Math.max(last, describe(branch, digit, (Page) child));
      }
    }
    return last;
  }

  private int addPage(Page page, long summary, byte[] out, int outAt) {
    if (Summary.isLeaf(summary)) {
      return addLeaf(page, 0, page.length, out, outAt);
    }
    page.quarters[0] = StateTree.BRANCH_TAG;
    int last = 0;
    for (int stale = page.staleQuarters; stale != 0; stale &= stale - 1) {
      int digit = Integer.numberOfTrailingZeros(stale);
      int start = page.startOfQuarter(digit);
      int end = page.endOfChild(start, page.length, page.depth, digit);
      int round = addRange(page, start, end, page.depth + 1, page.quarters, Branch.hashAt(digit));
      last = Math.max(last, round);
    }
    page.staleQuarters = 0;
    return addFork(page.quarters, last, out, outAt);
  }

  /** No branch inside a page has a large child. */
  private int addRange(Page page, int start, int end, int depth, byte[] out, int outAt) {
    if (page.countWithin(start, end) <= LEAF_ENTRIES_MAX) {
      return addLeaf(page, start, end, out, outAt);
    }
    byte[] hashed = new byte[Branch.HASHED_BYTES];
    hashed[0] = StateTree.BRANCH_TAG;
    int last = 0;
    for (int digit = 0, from = start, to; digit < FAN_OUT; digit++, from = to) {
      to = page.endOfChild(from, end, depth, digit);
      last = Math.max(last, addRange(page, from, to, depth + 1, hashed, Branch.hashAt(digit)));
    }
    return addFork(hashed, last, out, outAt);
  }

  private int addLeaf(Page page, int start, int end, byte[] out, int outAt) {
    if (start == end) {
      Hash.ZERO.write(out, outAt);
    } else {
      leaves.add(new Leaf(page, start, end, out, outAt));
    }
    return 0;
  }

  private int addFork(byte[] hashed, int roundBelow, byte[] out, int outAt) {
    if (roundBelow == forks.size()) {
      forks.add(new ArrayList<>());
    }
    forks.get(roundBelow).add(new Fork(hashed, out, outAt));
    return roundBelow + 1;
  }
}
