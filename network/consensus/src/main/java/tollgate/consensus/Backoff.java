package tollgate.consensus;

/** Stretches timeouts while terms fail, in case the network is slower than we think. */
final class Backoff {
  private static final double STEP = 0.25;
  private static final double FACTOR_MAX = 10;

  /** What made terms fail may outlast the first finalization, so timeouts shrink only slowly. */
  private static final long SHRINK_MICROS = 1_000_000;

  private final Context context;
  private double factor = 1;
  private long shrunkMicros = Peers.LONG_AGO;

  Backoff(Context context) {
    this.context = context;
  }

  double factor() {
    return factor;
  }

  void grow(int steps) {
    factor = Math.min(FACTOR_MAX, factor + steps * STEP);
  }

  void shrink() {
    if (context.microsSince(shrunkMicros) > SHRINK_MICROS) {
      shrunkMicros = context.nowMicros();
      factor = Math.max(1, factor - STEP);
    }
  }

  /** A validator that is itself behind cannot tell a slow leader from its own slowness. */
  long stretch(long micros) {
    return context.forCommittee((long) (micros * Math.max(factor, context.pace().slowdown())));
  }
}
