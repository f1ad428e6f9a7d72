package tollgate.validator.door;

/**
 * For how long cuts have gone on without a block of ours, while one was out. A validator that hears
 * its peers and is not heard sees nothing else amiss.
 */
final class PassedOver {
  /** Longer than objections take to replace a leader that censors, so that closes no door. */
  private static final long MICROS_MAX = 4_000_000;

  /** A longer gap between two cuts was a stall, which kept every lane out alike. */
  private static final long GAP_MICROS_MAX = 500_000;

  private boolean isBlockOut;
  private long cutMicros;
  private long micros;

  void onProposed() {
    isBlockOut = true;
  }

  /** A cut {@code isEnough} if it has a block of ours, or nothing is pending. */
  void onCut(boolean isEnough, long finalMicros) {
    isBlockOut &= !isEnough;
    micros = isBlockOut ? micros + Math.min(finalMicros - cutMicros, GAP_MICROS_MAX) : 0;
    cutMicros = finalMicros;
  }

  boolean isLong() {
    return micros > MICROS_MAX;
  }
}
