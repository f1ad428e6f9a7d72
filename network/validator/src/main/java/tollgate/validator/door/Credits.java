package tollgate.validator.door;

import java.util.Objects;
import tollgate.codec.Recent;
import tollgate.validator.pace.Allowance;

/**
 * How sources, or payers, have behaved lately. Waste lowers a credit and useful deployments raise
 * it, so volume alone never hurts. What a full credit cannot hold is saved, for refusals alone.
 */
final class Credits<K extends Comparable<K>> {
  /** Forty refusals in a row are forgiven. */
  static final long CREDIT = 40 * Cost.TYPICAL;

  /** So is one refusal in four, for ever. */
  static final long EARNED = Cost.TYPICAL / 3;

  /** Refusals come in runs: after a burst or a stall, most of a busy bidder's bids are late. */
  static final long SAVED_MAX = 1_000 * Cost.TYPICAL;

  private static final long RECOVERED_PER_SECOND = Cost.TYPICAL;
  private static final int TRACKED_MAX = 8192;
  private static final int SAVERS_MAX = 4096;

  private final Recent<K, Allowance> credits = new Recent<>(TRACKED_MAX);

  /** Kept apart, so that a crowd of good senders cannot make the door forget a debt. */
  private final Recent<K, Long> savings = new Recent<>(SAVERS_MAX);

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

  /** Savings pay first. */
  void chargeRefusal(K who, long blame, long nowMicros) {
    long left = savedBy(who) - blame;
    if (left > 0) {
      savings.put(who, left);
    } else {
      savings.remove(who);
      charge(who, -left, nowMicros);
    }
  }

  void reward(K who, long nowMicros) {
    Allowance credit = credits.get(who);
    if (credit == null) {
      savings.put(who, Math.min(SAVED_MAX, savedBy(who) + EARNED));
      return;
    }
    credit.spend(-EARNED, nowMicros);
    if (credit.left(nowMicros) >= CREDIT) {
      credits.remove(who);
    }
  }

  private long savedBy(K who) {
    return Objects.requireNonNullElse(savings.get(who), 0L);
  }
}
