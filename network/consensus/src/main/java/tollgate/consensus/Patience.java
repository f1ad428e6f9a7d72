package tollgate.consensus;

/**
 * The one delay in which all of a leader's deadlines are counted: the usual {@link RoundTrips round
 * trip}, or more if a quorum's is measured to be longer, or while terms fail for no known reason.
 */
final class Patience {
  private static final double STEP = 0.25;
  private static final double BACKOFF_MAX = 10;

  /** Enough for any network that finalizes steadily, and a paused leader still goes within 2 s. */
  private static final double STEADY_BACKOFF_MAX = 1.75;

  /** What made terms fail may outlast the first finalization, so the backoff falls only slowly. */
  private static final long SHRINK_MICROS = 1_000_000;

  private final Context context;
  private double backoff = 1;
  private int failedTerms;
  private long shrunkMicros = Peers.LONG_AGO;

  Patience(Context context) {
    this.context = context;
  }

  /**
   * How long so many delays are now. A leader can hear of a certificate a round trip after us, and
   * its cut needs another, so slow links count twice. A validator that is itself behind cannot tell
   * a slow leader from its own slowness.
   */
  long micros(double delays) {
    return micros(delays, Math.max(backoff, context.pace().slowdown()));
  }

  /**
   * The same for a block's wait for a cut. A leader can make our core short, so a slower pace
   * counts only for what it adds: in the lane, in a bundle and at the leader, about one delay for
   * each step.
   */
  long blockMicros(double delays) {
    return micros(delays - 1, backoff) + micros(1);
  }

  private long micros(double delays, double times) {
    long usualMicros = usualMicros(delays);
    return Math.max(
        context.forCommittee((long) (usualMicros * times)),
        (long) (usualMicros * (2 * context.pace().linkSlowdown() - 1)));
  }

  static long usualMicros(double delays) {
    return (long) (delays * RoundTrips.USUAL_MICROS);
  }

  boolean hasPassed(double delays, long sinceMicros) {
    return context.microsSince(sinceMicros) > micros(delays);
  }

  /**
   * Takes a term that has failed. While votes are quick, as many may fail by their leaders' choice
   * as can lie, and each of those would gain by the time that the last had won.
   */
  void grow(int steps, boolean areVotesQuick) {
    boolean mayBeLies = ++failedTerms <= context.committee().faultsMax() && areVotesQuick;
    double backoffMax = mayBeLies ? Math.max(backoff, STEADY_BACKOFF_MAX) : BACKOFF_MAX;
    backoff = Math.min(backoffMax, backoff + steps * STEP);
  }

  /** Takes a finalization, and for how long they have been coming with no stall. */
  void shrink(long steadyForMicros) {
    if (steadyForMicros > SHRINK_MICROS) {
      backoff = Math.min(backoff, STEADY_BACKOFF_MAX);
      failedTerms = 0;
    }
    if (context.microsSince(shrunkMicros) > SHRINK_MICROS) {
      shrunkMicros = context.nowMicros();
      backoff = Math.max(1, backoff - STEP);
    }
  }
}
