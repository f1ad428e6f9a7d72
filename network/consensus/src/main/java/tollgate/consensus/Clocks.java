package tollgate.consensus;

import java.util.Arrays;

/**
 * Our wall clock beside the committee's median. Peers report theirs whenever the network is stuck,
 * so a validator whose vote is needed cannot hold everyone up with a bad clock.
 */
final class Clocks {
  private static final long REPORT_LIFE_MICROS = 60_000_000;
  private static final long CLOCK_MS_MAX = 1L << 48;

  private final Context context;
  private final long[] offsetsMs;
  private final long[] reportedMicros;

  Clocks(Context context) {
    this.context = context;
    offsetsMs = new long[context.committee().size()];
    reportedMicros = new long[offsetsMs.length];
    Arrays.fill(reportedMicros, Peers.LONG_AGO);
  }

  void onReport(int peer, long clockMs) {
    offsetsMs[peer] = Math.min(clockMs, CLOCK_MS_MAX) - context.nowMicros() / 1000;
    reportedMicros[peer] = context.nowMicros();
  }

  long ownMs() {
    return Math.max(0, context.loop().wallMicros() / 1000);
  }

  /** The median of all clocks, in which ours stands in for those not reported lately. */
  long medianMs() {
    long nowMicros = context.nowMicros();
    long[] clocksMs = new long[offsetsMs.length];
    Arrays.fill(clocksMs, ownMs());
    for (int peer = 0; peer < clocksMs.length; peer++) {
      if (nowMicros - reportedMicros[peer] < REPORT_LIFE_MICROS) {
        clocksMs[peer] = offsetsMs[peer] + nowMicros / 1000;
      }
    }
    Arrays.sort(clocksMs);
    return clocksMs[clocksMs.length / 2];
  }

  boolean eitherHasReached(long timeMs) {
    return ownMs() >= timeMs || medianMs() >= timeMs;
  }

  boolean bothHavePassed(long timeMs) {
    return ownMs() > timeMs && medianMs() > timeMs;
  }
}
