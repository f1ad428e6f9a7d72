package tollgate.consensus;

/**
 * Stretches timeouts: as far as {@link RoundTrips round trips} are known to be long, and blindly
 * while terms fail for no known reason.
 */
final class Backoff {
  private static final double STEP = 0.25;
  private static final double FACTOR_MAX = 10;

  /** Enough for any network that finalizes steadily, and a paused leader still goes within 2 s. */
  private static final double STEADY_FACTOR_MAX = 1.75;

  /** What made terms fail may outlast the first finalization, so timeouts shrink only slowly. */
  private static final long SHRINK_MICROS = 1_000_000;

  /** A leader can hear of a certificate a round trip after us, and its cut needs another. */
  private static final int ROUND_TRIPS_FOR_A_CUT = 2;

  private final Context context;
  private double factor = 1;
  private int failedTerms;
  private long shrunkMicros = Peers.LONG_AGO;

  Backoff(Context context) {
    this.context = context;
  }

  /**
   * Takes a term that has failed. While votes are quick, as many may fail by their leaders' choice
   * as can lie, and each of those would gain by the time that the last had won.
   */
  void grow(int steps, boolean areVotesQuick) {
    boolean mayBeLies = ++failedTerms <= context.committee().faultsMax() && areVotesQuick;
    double factorMax = mayBeLies ? Math.max(factor, STEADY_FACTOR_MAX) : FACTOR_MAX;
    factor = Math.min(factorMax, factor + steps * STEP);
  }

  /** Takes a finalization, and for how long they have been coming with no stall. */
  void shrink(long steadyForMicros) {
    if (steadyForMicros > SHRINK_MICROS) {
      factor = Math.min(factor, STEADY_FACTOR_MAX);
      failedTerms = 0;
    }
    if (context.microsSince(shrunkMicros) > SHRINK_MICROS) {
      shrunkMicros = context.nowMicros();
      factor = Math.max(1, factor - STEP);
    }
  }

  long stretch(long micros) {
    return Math.max(stretchBlindly(micros), stretchForLinks(micros));
  }

  /** These are short, so they must grow faster to outlast a slow network's round trip. */
  long stretchForCuts(long micros) {
    double slowdown = context.pace().linkSlowdown();
    return Math.max(
        (long) (stretchBlindly(micros) * Math.sqrt(factor)),
        (long) (micros * (1 + (slowdown - 1) * ROUND_TRIPS_FOR_A_CUT)));
  }

  long stretchForLinks(long micros) {
    return (long) (micros * context.pace().linkSlowdown());
  }

  /** A validator that is itself behind cannot tell a slow leader from its own slowness. */
  private long stretchBlindly(long micros) {
    return context.forCommittee((long) (micros * Math.max(factor, context.pace().slowdown())));
  }
}
