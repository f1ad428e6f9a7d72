package tollgate.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Workers;

/**
 * One cut's step of the receipts root. The cut's receipts are paired level by level, an odd one
 * moving up as it is, and their top is joined to the right of the previous root. So the root covers
 * all receipts so far, and a cut with none leaves it unchanged. The genesis root is zero.
 */
public final class ReceiptTree {
  static final int LEAF_TAG = 'R';
  private static final int JOIN_TAG = 'J';

  /** A narrower level takes less time than waking another thread. */
  private static final int SHARED_LEVEL_MIN = 1024;

  private final Hash previousRoot;
  private final List<Hash[]> levels = new ArrayList<>();
  private final Hash top;
  private final Hash root;

  ReceiptTree(Hash previousRoot, List<Hash> leaves, Workers workers) {
    this.previousRoot = previousRoot;
    Hash[] level = leaves.toArray(Hash[]::new);
    while (level.length > 1) {
      levels.add(level);
      level = above(level, level.length < SHARED_LEVEL_MIN ? Workers.NONE : workers);
    }
    this.top = level.length == 0 ? Hash.ZERO : level[0];
    this.root = level.length == 0 ? previousRoot : join(previousRoot, level[0]);
  }

  public static ReceiptTree of(Hash previousRoot, List<Receipt> receipts) {
    return of(previousRoot, receipts, Workers.NONE);
  }

  public static ReceiptTree of(Hash previousRoot, List<Receipt> receipts, Workers workers) {
    return EncodedReceipts.of(receipts, workers).tree(previousRoot, workers);
  }

  /** The part of a cut's tree above one of its levels. */
  public static ReceiptTree above(Hash previousRoot, List<Hash> level) {
    return new ReceiptTree(previousRoot, level, Workers.NONE);
  }

  /** The nodes so many levels above the leaves. There must be over 2 to that power of those. */
  public List<Hash> level(int number) {
    return Arrays.asList(levels.get(number));
  }

  /** What the cut's receipts add up to, before that is joined to the previous root. */
  public Hash top() {
    return top;
  }

  Hash previousRoot() {
    return previousRoot;
  }

  public static Hash leaf(byte[] bytes, int from, int length) {
    return Encoder.hashOf(out -> out.u8(LEAF_TAG).raw(bytes, from, length));
  }

  public static Hash leaf(byte[] encodedReceipt) {
    return Encoder.hashOf(out -> out.u8(LEAF_TAG).raw(encodedReceipt));
  }

  public Hash root() {
    return root;
  }

  /** The path from the cut's receipt at {@code index} to {@link #root}. */
  public ReceiptPath path(int index) {
    List<ReceiptPath.Step> steps = new ArrayList<>();
    int position = index;
    for (Hash[] level : levels) {
      int sibling = position ^ 1;
      if (sibling < level.length) {
        steps.add(new ReceiptPath.Step(sibling < position, level[sibling]));
      }
      position /= 2;
    }
    steps.add(new ReceiptPath.Step(true, previousRoot));
    return new ReceiptPath(steps);
  }

  static Hash join(Hash left, Hash right) {
    return Encoder.hashOf(out -> out.u8(JOIN_TAG).hash(left).hash(right));
  }

  private static Hash[] above(Hash[] level, Workers workers) {
    Hash[] parents = new Hash[(level.length + 1) / 2];
    workers.forEachSmall(
        parents.length,
        i ->
            parents[i] =
                2 * i + 1 < level.length ? join(level[2 * i], level[2 * i + 1]) : level[2 * i]);
    return parents;
  }
}
