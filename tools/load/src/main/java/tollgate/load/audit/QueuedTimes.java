package tollgate.load.audit;

import java.util.HashMap;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.protocol.Receipt;

/** When each deployment that has yet to run was queued. A deadline waits for those in time. */
final class QueuedTimes {
  private static final int FIRST_RULES = 9;

  private final Map<Hash, Long> queuedMs = new HashMap<>();

  /** Whether one that was queued runs at that time, and not at its cut's. */
  static boolean areKeptIn(Witness.Cut cut) {
    return cut.checkpoint().rules() >= FIRST_RULES;
  }

  /** Takes each receipt in turn, and gives the time that decides whether it came in time. */
  long finalMsOf(Receipt receipt) {
    if (receipt.isQueued()) {
      queuedMs.put(receipt.id(), receipt.timeMs());
      return receipt.timeMs();
    }
    Long earlierMs = queuedMs.remove(receipt.id());
    return earlierMs == null ? receipt.timeMs() : earlierMs;
  }
}
