package tollgate.client;

import java.util.Arrays;

/** Learns how long some answer takes, and so when one is overdue. */
final class UsualWait {
  static final int SAMPLES_MIN = 8;
  static final int SAMPLES_MAX = 128;

  /** Covers a collection here or there, which a wait of a few milliseconds says nothing of. */
  static final long MARGIN_MS = 40;

  private final long[] samplesMs = new long[SAMPLES_MAX];
  private long count;
  private long overdueMs = Long.MAX_VALUE;

  void add(long waitMs) {
    samplesMs[(int) (count++ % SAMPLES_MAX)] = waitMs;
    if (count % SAMPLES_MIN == 0) {
      long[] sorted = Arrays.copyOf(samplesMs, (int) Math.min(count, SAMPLES_MAX));
      Arrays.sort(sorted);
      long highMs = sorted[sorted.length * 19 / 20];
      overdueMs = highMs + highMs / 8 + MARGIN_MS;
    }
  }

  /**
   * Somewhat past 19 in 20 recent waits, so that however slow the network becomes, few are overdue
   * for long. Until enough are known, none is.
   */
  long overdueMs() {
    return overdueMs;
  }
}
