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
  private long slowMs = Long.MAX_VALUE;
  private long overdueMs = Long.MAX_VALUE;

  void add(long waitMs) {
    samplesMs[(int) (count++ % SAMPLES_MAX)] = waitMs;
    if (count % SAMPLES_MIN == 0) {
      long[] sorted = Arrays.copyOf(samplesMs, (int) Math.min(count, SAMPLES_MAX));
      Arrays.sort(sorted);
      slowMs = sorted[sorted.length * 4 / 5];
      long highMs = sorted[sorted.length * 19 / 20];
      overdueMs = highMs + highMs / 8 + MARGIN_MS;
    }
  }

  /** What four in five recent waits did not exceed, once enough are known. */
  long slowMs() {
    return slowMs;
  }

  /**
   * Somewhat past 19 in 20 recent waits, so that however slow the network becomes, few are overdue
   * for long. Until enough are known, none is.
   */
  long overdueMs() {
    return overdueMs;
  }
}
