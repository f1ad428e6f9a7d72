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
 * @param rules2FromMs the cut time from which the second rules apply. It must be the same
 *     everywhere
 * @param rules3FromMs the same for the third rules
 */
public record Settings(
    Tuning tuning,
    Retention retention,
    long snapshotIntervalMs,
    int busyPerSecond,
    long rules2FromMs,
    long rules3FromMs) {
  public static final Settings STANDARD =
      new Settings(Tuning.STANDARD, Retention.STANDARD, 60_000, 2_000, 0, 0);

  public Settings {
    if (snapshotIntervalMs <= 0) {
      throw new IllegalArgumentException("the interval between snapshots must be positive");
    }
  }

  public Settings withTuning(Tuning other) {
    return new Settings(
        other, retention, snapshotIntervalMs, busyPerSecond, rules2FromMs, rules3FromMs);
  }

  public Settings withRetention(Retention other) {
    return new Settings(
        tuning, other, snapshotIntervalMs, busyPerSecond, rules2FromMs, rules3FromMs);
  }

  public Settings withSnapshotIntervalMs(long other) {
    return new Settings(tuning, retention, other, busyPerSecond, rules2FromMs, rules3FromMs);
  }

  public Settings withRulesFromMs(long second, long third) {
    return new Settings(tuning, retention, snapshotIntervalMs, busyPerSecond, second, third);
  }
}
