package tollgate.consensus;

import java.util.OptionalDouble;
import java.util.OptionalLong;

/**
 * How much slower than usual to send cuts, bundles and blocks. Each costs every validator the same
 * however little it holds, so when cores run short, fewer and fuller ones leave more for the load.
 *
 * <p>A short core shows as little time without a final cut to run here, and others' short cores as
 * the queue that the {@link Brake} measures. How long a cut takes to run would not do: that grows
 * with the slowdown itself.
 */
final class Pace {
  static final double SLOWDOWN_MAX = 4;

  /** While this share of the time is free, a later cut would cost more than it saves. */
  private static final double EASY_IDLE_SHARE = 0.5;

  /** Timers are this late on a core with room. */
  private static final long EASY_LAG_MICROS = 5_000;

  /** One late cut, after a collection or a slow sync, should change nothing. */
  private static final int SMOOTHING_CUTS = 16;

  static final long LIGHT_CUT_BYTES = 48 << 10;

  private final long cutMicros;
  private double runStrain;
  private OptionalDouble quorumStrain = OptionalDouble.empty();
  private double certifyStrain;
  private double seenSlowdown = 1;
  private long finalTimeMs;
  private long roundTripMicros;
  private long lastSyncMicros;
  private long syncMicros;

  /** The share of a full cut that recent cuts would have held at the usual pace. */
  private double fullness;

  Pace(long cutMicros) {
    this.cutMicros = cutMicros;
  }

  /** Goes on from the epoch before, whose cuts were as large, on the same links and disks. */
  void inherit(Pace before) {
    certifyStrain = before.certifyStrain;
    seenSlowdown = before.seenSlowdown;
    finalTimeMs = before.finalTimeMs;
    roundTripMicros = before.roundTripMicros;
    lastSyncMicros = before.lastSyncMicros;
    syncMicros = before.syncMicros;
    fullness = before.fullness;
  }

  /** About what all lanes together take in so much time, if the load stays as it has been. */
  long bytesIn(long micros) {
    return (long) (fullness * Cut.FULL_BYTES * micros / cutMicros);
  }

  /** From 1 to {@link #SLOWDOWN_MAX}. */
  double slowdown() {
    return slowdownFor(runStrain);
  }

  /**
   * The least time between our cuts. A cut costs everyone, so it follows what a quorum can take, as
   * far as we know that, and not our own core.
   */
  long cutMicros() {
    return (long) (cutMicros * slowdownFor(quorumStrain.orElse(runStrain)));
  }

  /** How much further apart than usual cuts have lately been. */
  long addedMicros() {
    return (long) ((seenSlowdown - 1) * cutMicros);
  }

  /** Whether our own core, or a quorum's, is short. */
  boolean isStrained() {
    return slowdown() > 1 || cutMicros() > cutMicros;
  }

  /** Takes the {@link Placement#lagMicros lag} that a quorum keeps within, if it is known. */
  void onQuorumLag(OptionalLong lagMicros) {
    quorumStrain =
        lagMicros.stream()
            .mapToDouble(lag -> lag < EASY_LAG_MICROS ? 1 : 1 + 2.0 * lag / cutMicros)
            .findAny();
  }

  private double slowdownFor(double coreStrain) {
    double strain = Math.max(coreStrain, certifyStrain);
    return Math.clamp(strain * fullness > 1 ? 1 / fullness : strain, 1, SLOWDOWN_MAX);
  }

  /** How many times slower than usual a quorum's links are. It stretches timeouts, and no pace. */
  double linkSlowdown() {
    return Math.max(1, (double) roundTripMicros / RoundTrips.USUAL_MICROS);
  }

  void onQuorumRoundTrip(long micros) {
    roundTripMicros = micros;
  }

  /** One slow sync, as across a pause, says nothing of the next. */
  void onSync(long tookMicros) {
    syncMicros = Math.min(tookMicros, lastSyncMicros);
    lastSyncMicros = tookMicros;
  }

  /** How long a vote of ours waits for the disk. */
  long syncMicros() {
    return syncMicros;
  }

  /** Whether cuts are small. */
  boolean isLight() {
    return fullness * Cut.FULL_BYTES < LIGHT_CUT_BYTES;
  }

  long stretch(long micros) {
    return (long) (micros * slowdown());
  }

  void onFinal(long timeMs, long bytes) {
    double leadersSlowdown = Math.clamp((timeMs - finalTimeMs) * 1e3 / cutMicros, 1, SLOWDOWN_MAX);
    finalTimeMs = timeMs;
    seenSlowdown += (leadersSlowdown - seenSlowdown) / SMOOTHING_CUTS;
    fullness += ((double) bytes / Cut.FULL_BYTES / leadersSlowdown - fullness) / SMOOTHING_CUTS;
  }

  /** Takes {@link Application#busyShare}. */
  void onLoad(double busyShare) {
    runStrain = EASY_IDLE_SHARE / Math.max(1 - busyShare, EASY_IDLE_SHARE / SLOWDOWN_MAX);
  }

  /** Takes how many times longer a cut took to certify than it would with no queue. */
  void onQuorumWait(double ratio) {
    certifyStrain += (Math.min(ratio, 2 * SLOWDOWN_MAX) - certifyStrain) / SMOOTHING_CUTS;
  }
}
