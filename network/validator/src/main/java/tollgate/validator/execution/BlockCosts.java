package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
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

  private final Map<Block, Long> known = new WeakHashMap<>();

  /** Spares reading the block again. */
  void onChecked(Block block, CheckedBlock checked) {
    if (checked.invalidEntries() == 0) {
      known.put(
          block,
          costOf(checked.entries().stream().map(it -> it.authorized().deployment()).toList()));
    }
  }

  /** A block that is not checked yet is read, with nothing verified. */
  long of(Block block) {
    return known.computeIfAbsent(block, BlockCosts::read);
  }

  private static long read(Block block) {
    List<Deployment> readable = new ArrayList<>();
    for (byte[] entry : Verdicts.entriesOf(block)) {
      if (Deployment.read(entry) instanceof Verdict.Valid<Deployment>(Deployment it)) {
        readable.add(it);
      }
    }
    return costOf(readable);
  }

  private static long costOf(List<Deployment> entries) {
    return BYTES_PER_SIGNATURE * entries.stream().mapToInt(Deployment::signatureWeight).sum();
  }
}
