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
  private static final int LEAF_TAG = 'R';
  private static final int JOIN_TAG = 'J';
  private static final int RECEIPTS_IN_A_JOB = 32;

  private final Hash previousRoot;
  private final List<Hash[]> levels = new ArrayList<>();
  private final Hash root;

  public ReceiptTree(Hash previousRoot, List<Hash> leaves) {
    this.previousRoot = previousRoot;
    Hash[] level = leaves.toArray(Hash[]::new);
    while (level.length > 1) {
      levels.add(level);
      level = above(level);
    }
    this.root = level.length == 0 ? previousRoot : join(previousRoot, level[0]);
  }

  public static ReceiptTree of(Hash previousRoot, List<Receipt> receipts) {
    return of(previousRoot, receipts, Workers.NONE);
  }

  public static ReceiptTree of(Hash previousRoot, List<Receipt> receipts, Workers workers) {
    Hash[] leaves = new Hash[receipts.size()];
    workers.forEach(
        Math.ceilDiv(leaves.length, RECEIPTS_IN_A_JOB),
        job -> {
          Encoder scratch = new Encoder(512);
          int end = Math.min(leaves.length, (job + 1) * RECEIPTS_IN_A_JOB);
          for (int i = job * RECEIPTS_IN_A_JOB; i < end; i++) {
            leaves[i] = receipts.get(i).encode(scratch.reset().u8(LEAF_TAG)).digest();
          }
        });
    return new ReceiptTree(previousRoot, Arrays.asList(leaves));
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

  private static Hash[] above(Hash[] level) {
    Hash[] parents = new Hash[(level.length + 1) / 2];
    for (int i = 0; i < level.length; i += 2) {
      parents[i / 2] = i + 1 < level.length ? join(level[i], level[i + 1]) : level[i];
    }
    return parents;
  }
}
