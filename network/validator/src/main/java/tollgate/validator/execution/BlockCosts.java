package tollgate.validator.execution;

import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Block;
import tollgate.protocol.Deployment;
import tollgate.protocol.Packed;
import tollgate.protocol.Verdict;

/**
 * What blocks cost to check, in bytes of ordinary deployments. A lane can fit five times as much
 * verifying into the same bytes. It is counted, never timed, so all validators agree on it.
 */
final class BlockCosts {
  /** A little under a payment, which so counts for its bytes. */
  private static final long BYTES_PER_SIGNATURE = 300;

  private final Map<Block, Long> known = new WeakHashMap<>();

  /** A block that is not checked yet is read, with nothing verified. */
  long of(Block block, @Nullable CheckedBlock checked) {
    return known.computeIfAbsent(
        block,
        _ ->
            BYTES_PER_SIGNATURE
                * (checked != null && checked.invalidEntries() == 0
                    ? weightOf(checked.entries())
                    : weightOf(Payload.in(block.payload()))));
  }

  private static long weightOf(Packed entries) {
    return IntStream.range(0, entries.count()).map(entries::signatureWeight).sum();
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
