package tollgate.validator;

import java.time.Duration;
import java.util.Set;
import tollgate.consensus.Tuning;
import tollgate.crypto.Committee;
import tollgate.state.Rulebook;
import tollgate.validator.history.Retention;
import tollgate.validator.snapshot.StateSizes;

/**
 * What an operator, or a simulation, may choose.
 *
 * @param snapshotIntervalMs in cut time. It must be the same everywhere, since a snapshot is
 *     fetched only at a height that several peers offer.
 * @param rulebook the rules that this validator can run, from those of the network's genesis
 * @param switchWaitMs how long after first announcing the next rules it agrees to switch to them
 *     without the validators that have not
 */
public record Settings(
    Tuning tuning,
    Retention retention,
    long snapshotIntervalMs,
    Rulebook rulebook,
    long switchWaitMs,
    StateSizes state) {
  public static final Settings STANDARD =
      new Settings(
          Tuning.STANDARD,
          Retention.STANDARD,
          60_000,
          Rulebook.CURRENT,
          Duration.ofDays(3).toMillis(),
          StateSizes.STANDARD);

  public Settings {
    if (snapshotIntervalMs <= 0) {
      throw new IllegalArgumentException("the interval between snapshots must be positive");
    }
  }

  /** Regions are remote only to the first committee. */
  public Tuning tuningIn(Committee committee) {
    return committee.isFounding() ? tuning : tuning.withRemoteRegions(Set.of());
  }

  public Settings withTuning(Tuning other) {
    return new Settings(other, retention, snapshotIntervalMs, rulebook, switchWaitMs, state);
  }

  /** See {@link Tuning#outwaitsSilence}. */
  public Settings outwaitingSilence() {
    return withTuning(tuning.withOutwaitsSilence(true));
  }

  public Settings withRetention(Retention other) {
    return new Settings(tuning, other, snapshotIntervalMs, rulebook, switchWaitMs, state);
  }

  public Settings withSnapshotIntervalMs(long other) {
    return new Settings(tuning, retention, other, rulebook, switchWaitMs, state);
  }

  public Settings withRulebook(Rulebook other) {
    return new Settings(tuning, retention, snapshotIntervalMs, other, switchWaitMs, state);
  }

  public Settings withSwitchWaitMs(long other) {
    return new Settings(tuning, retention, snapshotIntervalMs, rulebook, other, state);
  }

  public Settings withState(StateSizes other) {
    return new Settings(tuning, retention, snapshotIntervalMs, rulebook, switchWaitMs, other);
  }
}
