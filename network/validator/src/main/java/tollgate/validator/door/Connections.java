package tollgate.validator.door;

import tollgate.codec.Recent;
import tollgate.host.Loop;
import tollgate.validator.pace.DecayingSum;

/**
 * How each connection's deployments have lately fared in their checks. It is all that a door knows
 * of a flood that spreads itself over many payers, and it can only put a sender last.
 */
final class Connections {
  /** A new program of 6 KiB costs less. */
  static final long NEWCOMERS_COST_MAX = 1_000;

  private static final int TRACKED_MAX = 16_384;

  /** A door that turns away more than this in about a second is being flooded. */
  private static final int FAILURES_MAX = 2;

  private final Loop loop;
  private final Recent<Long, DecayingSum> passesLessFailures = new Recent<>(TRACKED_MAX);
  private final DecayingSum failures = new DecayingSum(1_000_000);

  Connections(Loop loop) {
    this.loop = loop;
  }

  /** Whether its check is likely to pass, or at least to be cheap. */
  boolean isPromising(long source, long cost) {
    long balance = balanceOf(source);
    return balance > 0 || (balance == 0 && cost <= Cost.ORDINARY);
  }

  /** A failing connection comes last. During a flood, so does a large first deployment. */
  boolean comesLast(long source, long cost) {
    long balance = balanceOf(source);
    return balance < 0
        || (balance == 0
            && cost > NEWCOMERS_COST_MAX
            && failures.get(loop.nowMicros()) > FAILURES_MAX);
  }

  void onChecked(long source, boolean hasPassed) {
    passesLessFailures
        .getOrAdd(source, () -> new DecayingSum(Shares.MEMORY_MICROS))
        .add(hasPassed ? 1 : -1, loop.nowMicros());
    failures.add(hasPassed ? 0 : 1, loop.nowMicros());
  }

  private long balanceOf(long source) {
    DecayingSum record = passesLessFailures.get(source);
    return record == null ? 0 : Math.round(record.get(loop.nowMicros()));
  }
}
