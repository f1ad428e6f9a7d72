package tollgate.validator.snapshot;

import java.util.function.Predicate;
import tollgate.protocol.Checkpoint;

/**
 * Picks the heights to snapshot: the first cut of each interval of cut time, though an idle network
 * passes over most. It is shown each checkpoint in turn, from the genesis or from any height that
 * it picked, and picks the same heights either way.
 */
final class Schedule implements Predicate<Checkpoint> {
  static final int IDLE_INTERVALS_MAX = 10;

  private final long intervalMs;
  private final long shiftMs;
  private final long receiptsMax;
  private Checkpoint last;
  private long receiptsAtLastPick;

  Schedule(long intervalMs, Checkpoint start) {
    this(intervalMs, 0, Long.MAX_VALUE, start);
  }

  /** With the intervals beginning so much earlier, and a pick after so many receipts too. */
  Schedule(long intervalMs, long shiftMs, long receiptsMax, Checkpoint start) {
    this.receiptsMax = receiptsMax;
    this.shiftMs = shiftMs;
    this.intervalMs = intervalMs;
    this.last = start;
    this.receiptsAtLastPick = start.receiptCount();
  }

  long lastTimeMs() {
    return last.timeMs();
  }

  @Override
  public boolean test(Checkpoint next) {
    long stepMs = intervalMs * (next.receiptCount() > receiptsAtLastPick ? 1 : IDLE_INTERVALS_MAX);
    boolean isDue =
        next.receiptCount() - receiptsAtLastPick >= receiptsMax
            || (last.height() > 0
                && (next.timeMs() + shiftMs) / stepMs > (last.timeMs() + shiftMs) / stepMs);
    last = next;
    if (isDue) {
      receiptsAtLastPick = next.receiptCount();
    }
    return isDue;
  }
}
