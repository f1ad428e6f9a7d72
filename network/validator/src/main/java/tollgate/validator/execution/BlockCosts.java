package tollgate.validator.execution;

import tollgate.consensus.Block;
import tollgate.protocol.Deployment;
import tollgate.protocol.Verdict;

/**
 * What blocks cost to check, in bytes of ordinary deployments. A lane can fit five times as much
 * verifying into the same bytes. It is counted, never timed, so all validators agree on it.
 */
final class BlockCosts {
  /** A little under a payment, which so counts for its bytes. */
  private static final long BYTES_PER_SIGNATURE = 300;

  private BlockCosts() {}

  /** Spares reading the block again. */
  static void onChecked(Block block, CheckedBlock checked) {
    if (checked.invalidEntries() == 0) {
      block.noteCost(BYTES_PER_SIGNATURE * checked.signatureWeight());
    }
  }

  /** A block that is not checked yet is read, with nothing verified. */
  static long of(Block block) {
    if (block.notedCost() < 0) {
      block.noteCost(BYTES_PER_SIGNATURE * weightOf(Payload.in(block.payload())));
    }
    return block.notedCost();
  }

  private static long weightOf(Payload payload) {
    long weight = 0;
    for (int place = 0; place < payload.count(); place++) {
      if (payload.read(place) instanceof Verdict.Valid<Deployment>(Deployment it)) {
        weight += it.signatureWeight();
      }
    }
    return weight;
  }
}
