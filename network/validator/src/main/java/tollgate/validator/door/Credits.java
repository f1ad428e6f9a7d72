package tollgate.validator.door;

import tollgate.codec.Recent;
import tollgate.validator.pace.Allowance;

/**
 * How sources, or payers, have behaved lately. Waste lowers a credit and useful deployments raise
 * it, so volume alone never hurts. Only those with something against them take up memory.
 */
final class Credits<K extends Comparable<K>> {
  /** Forty refusals in a row are forgiven. */
  static final long CREDIT = 40 * Cost.TYPICAL;

  /** So is one refusal in four, for ever. */
  static final long EARNED = Cost.TYPICAL / 3;

  private static final long RECOVERED_PER_SECOND = Cost.TYPICAL;
  private static final int TRACKED_MAX = 8192;

  private final Recent<K, Allowance> credits = new Recent<>(TRACKED_MAX);

  boolean isGood(K who, long nowMicros) {
    Allowance credit = credits.get(who);
    return credit == null || credit.left(nowMicros) > 0;
  }

  /** A debt is capped, so that anyone recovers within a minute. */
  void charge(K who, long waste, long nowMicros) {
    Allowance credit =
        credits.getOrAdd(who, () -> new Allowance(RECOVERED_PER_SECOND, CREDIT, nowMicros));
    credit.spendDownTo(-CREDIT, waste, nowMicros);
  }

  void reward(K who, long nowMicros) {
    Allowance credit = credits.get(who);
    if (credit != null) {
      credit.spend(-EARNED, nowMicros);
      if (credit.left(nowMicros) >= CREDIT) {
        credits.remove(who);
      }
    }
  }
}
