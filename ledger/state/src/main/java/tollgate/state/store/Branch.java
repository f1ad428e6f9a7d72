package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.function.IntPredicate;
import tollgate.codec.Hash;
import tollgate.protocol.StateTree;

/**
 * A branch of the tree. Its body is what is hashed, the tag and four hashes, and then each child's
 * {@link Summary} and the height at which it last changed. That height is only a hint.
 */
final class Branch extends Node {
  static final int HASHED_BYTES = 1 + FAN_OUT * Hash.BYTES;

  private static final int NOTE_BYTES = 2 * Long.BYTES;
  static final int BYTES = HASHED_BYTES + FAN_OUT * NOTE_BYTES;

  /** A bit for each child whose hash and summary are out of date. */
  int staleChildren;

  Branch() {
    this(new byte[BYTES]);
    body[0] = StateTree.BRANCH_TAG;
  }

  Branch(byte[] body) {
    super(body, body.length, FAN_OUT);
  }

  static int hashAt(int digit) {
    return 1 + digit * Hash.BYTES;
  }

  @Override
  int type() {
    return BRANCH;
  }

  @Override
  boolean isParentOf(int digit, Node saved) {
    return switch (saved) {
      case Branch branch -> branch.length == BYTES && branch.hash().equals(hashOf(digit));
      case Page page -> Hasher.hashOf(page).equals(hashOf(digit));
      case Payload _ -> false;
    };
  }

  @Override
  Branch copy() {
    return withLinksCopiedTo(new Branch(body.clone()));
  }

  Hash hash() {
    return Hash.of(body, 0, HASHED_BYTES);
  }

  Hash hashOf(int digit) {
    return Hash.read(body, hashAt(digit));
  }

  int largeChildren() {
    return body[0] - StateTree.BRANCH_TAG;
  }

  boolean isLarge(int digit) {
    return (largeChildren() & 1 << digit) != 0;
  }

  long summaryOf(int digit) {
    return Words.get(body, noteAt(digit));
  }

  long changedHeightOf(int digit) {
    return Words.get(body, noteAt(digit) + Long.BYTES);
  }

  long summary() {
    return Summary.sum(summaryOf(0), summaryOf(1), summaryOf(2), summaryOf(3));
  }

  /** Says that a child changed at a height, unless it is known to have done so later. */
  void date(int digit, long height) {
    Words.set(body, noteAt(digit) + Long.BYTES, Math.max(height, changedHeightOf(digit)));
  }

  /** Dates all below it whose hash is yet to be worked out. */
  void dateStale(long height) {
    for (int digit = 0; digit < FAN_OUT; digit++) {
      if ((staleChildren & 1 << digit) != 0) {
        date(digit, height);
        if (loaded(digit) instanceof Branch child) {
          child.dateStale(height);
        }
      }
    }
  }

  /** A child as a branch, however few entries it has. */
  Branch branchAt(int digit, NodeLog log) {
    Node node = peek(digit, log);
    if (node instanceof Page page) {
      return Hasher.ofThisThread().branchOf(page, changedHeightOf(digit));
    }
    return node instanceof Branch branch ? branch : new Branch();
  }

  /** Records a child's summary, once its hash is up to date. */
  void note(int digit, long summary) {
    Words.set(body, noteAt(digit), summary);
    int large = Summary.weight(summary) > Chunk.WEIGHT_MAX ? 1 << digit : 0;
    body[0] = (byte) ((body[0] & ~(1 << digit)) | large);
    staleChildren &= ~(1 << digit);
  }

  /** Takes a child whose hash is yet to be worked out. */
  void put(int digit, Node child) {
    attach(digit, child);
    staleChildren |= 1 << digit;
  }

  /** Shares the same child of another branch, which must be up to date. */
  void share(int digit, Branch from) {
    copyLink(digit, from, digit);
    System.arraycopy(from.body, hashAt(digit), body, hashAt(digit), Hash.BYTES);
    note(digit, from.summaryOf(digit));
    Words.set(body, noteAt(digit) + Long.BYTES, from.changedHeightOf(digit));
  }

  private static int noteAt(int digit) {
    return HASHED_BYTES + digit * NOTE_BYTES;
  }

  /** Starts reading those of the chosen children that are only on the disk. */
  void expectChildren(NodeLog log, IntPredicate isChosen) {
    for (int digit = 0; digit < FAN_OUT; digit++) {
      if (isChosen.test(digit)) {
        expect(digit, log);
      }
    }
  }
}
