package tollgate.validator.door;

import tollgate.validator.pace.Allowance;

/**
 * What our lane may carry beside plain deployments. Middling and heavy ones draw apart, so a flood
 * of the largest leaves room for new programs and payouts, and half of each is kept for those in
 * good standing.
 */
final class LaneAllowance {
  /** For each of the two kinds and all lanes together: 3% of every validator's core. */
  static final long NETWORK_MICROS_PER_SECOND = 30_000;

  /** A busy honest lane has more long lists too. */
  static final long EARNED = 10;

  private static final long BURST_MIN = 3 * Cost.MIDDLING_MAX;
  private static final long BURST_SECONDS = 2;

  /** While a flood of heavy ones begins, all lanes together use this many times their share. */
  private static final long PEAK_FACTOR = 5;

  private static final long DELAY_MICROS_MAX = 5_000_000;

  private final double perSecond;
  private final double burst;
  private final Allowance middling;
  private final Allowance heavy;

  LaneAllowance(int lanes, long nowMicros) {
    this.perSecond = (double) NETWORK_MICROS_PER_SECOND / lanes;
    this.burst = Math.max(BURST_MIN, BURST_SECONDS * perSecond);
    this.middling = new Allowance(perSecond, burst, nowMicros);
    this.heavy = new Allowance(perSecond, burst, nowMicros);
  }

  boolean hasRoom(long cost, boolean isInGoodStanding, long nowMicros) {
    return of(cost).left(nowMicros) > (isInGoodStanding ? 0 : burst / 2);
  }

  void spend(long cost, long nowMicros) {
    of(cost).spend(Math.max(cost, Cost.TYPICAL), nowMicros);
  }

  void onPlain(long nowMicros) {
    middling.spend(-EARNED, nowMicros);
  }

  /** The span over which a heavy one's start is scattered, lest all lanes send theirs at once. */
  long scatterMicros(long cost) {
    return cost <= Cost.MIDDLING_MAX
        ? 0
        : Math.min(DELAY_MICROS_MAX, (long) (1e6 * cost / (PEAK_FACTOR * perSecond)));
  }

  private Allowance of(long cost) {
    return cost <= Cost.MIDDLING_MAX ? middling : heavy;
  }
}
