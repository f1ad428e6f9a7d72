package tollgate.validator;

import tollgate.consensus.Tuning;
import tollgate.validator.history.Retention;

/**
 * What an operator, or a simulation, may choose.
 *
 * @param snapshotIntervalMs in cut time. It must be the same everywhere, since a snapshot is
 *     fetched only at a height that several peers offer.
 * @param busyPerSecond the deployments a second from which a small committee shares out the
 *     checking of signatures
 */
public record Settings(
    Tuning tuning, Retention retention, long snapshotIntervalMs, int busyPerSecond) {
  public static final Settings STANDARD =
      new Settings(Tuning.STANDARD, Retention.STANDARD, 60_000, 2_000);

  public Settings {
    if (snapshotIntervalMs <= 0) {
      throw new IllegalArgumentException("the interval between snapshots must be positive");
    }
  }

  public Settings withRetention(Retention other) {
    return new Settings(tuning, other, snapshotIntervalMs, busyPerSecond);
  }

  public Settings withSnapshotIntervalMs(long other) {
    return new Settings(tuning, retention, other, busyPerSecond);
  }

  public Settings withBusyPerSecond(int other) {
    return new Settings(tuning, retention, snapshotIntervalMs, other);
  }
}
