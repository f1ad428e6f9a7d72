package tollgate.validator;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Window;

/** Judges whether our last certified checkpoint is the network's present. */
final class Freshness {
  /** An idle network certifies about twice a second. */
  static final long SILENCE_MICROS_MAX = 5_000_000;

  static final long LAG_HEIGHTS_MAX = 100;

  private final Loop loop;
  private @Nullable CertifiedCheckpoint latest;
  private long latestMicros;

  /**
   * The height reached at the first certificate since consensus became ready. Below it lies the
   * past.
   */
  private long presentHeight = Long.MAX_VALUE;

  private long networkHeight;
  private boolean isAtHandover;

  Freshness(Loop loop) {
    this.loop = loop;
  }

  Optional<CertifiedCheckpoint> latest() {
    return Optional.ofNullable(latest);
  }

  /**
   * After a restart of all, old heights are certified again, so a new certificate need not be news.
   * But once consensus is ready, what we have executed covers all that any client has been shown.
   */
  void onNetworkCertified(long height, boolean isConsensusReady, long executedHeight) {
    networkHeight = Math.max(networkHeight, height);
    if (isConsensusReady) {
      presentHeight = Math.min(presentHeight, Math.max(height, executedHeight));
    }
  }

  void onCertified(CertifiedCheckpoint checkpoint) {
    latest = checkpoint;
    latestMicros = loop.nowMicros();
    isAtHandover = false;
  }

  /**
   * Says that an epoch begins, and whether this process has just seen its start to be the present.
   */
  void onEpochBegun(boolean isUnbroken) {
    presentHeight = isUnbroken ? 0 : Long.MAX_VALUE;
    isAtHandover = isUnbroken;
  }

  boolean isAtHandover() {
    return isAtHandover;
  }

  void forget() {
    latest = null;
    isAtHandover = false;
    presentHeight = Long.MAX_VALUE;
  }

  boolean isNearPresent() {
    return latest != null && latest.checkpoint().height() >= networkHeight - LAG_HEIGHTS_MAX;
  }

  Phase phase() {
    if (latest == null || !isNearPresent() || latest.checkpoint().height() < presentHeight) {
      return Phase.CATCHING_UP;
    }
    return loop.nowMicros() - latestMicros > SILENCE_MICROS_MAX ? Phase.STALE : Phase.READY;
  }

  /** With no certified cut it counts from the genesis, whose time is 0, and so is never fresh. */
  long ageMs() {
    return loop.wallMicros() / 1000 - (latest == null ? 0 : latest.checkpoint().timeMs());
  }

  /**
   * A process that wakes from a pause hears old news as if it were new, and only the clock can
   * tell. This stops claims about the present alone: a wrong clock, ours or a leader's, must not
   * close the door.
   */
  boolean isOldByClock() {
    return ageMs() > Window.CLOCK_SLACK_MS;
  }
}
