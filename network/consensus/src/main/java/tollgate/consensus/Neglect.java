package tollgate.consensus;

/**
 * Says whether a leader that keeps cuts coming leaves our blocks out. Only time in which cuts were
 * being finalized counts against it.
 */
final class Neglect {
  /** In {@link Patience delays}, as are the next two. */
  private static final double NEGLECT = 5;

  /** For blocks that an earlier leader has left out. Its successor has long had them. */
  private static final double AGAIN = 1;

  /** Longer, so that no objection is spent on a leader who neglects many. */
  private static final double OBJECTION = 6.5;

  /** A longer gap between finalizations is a stall, in which blocks wait by no one's choice. */
  private static final long STEADY_MICROS = 700_000;

  /** One that is kept from its certificates must ask for each, which takes nearly this long. */
  private static final long ASKING_MICROS = 1_200_000;

  private static final long NOT_YET = Long.MAX_VALUE / 2;

  private final Context context;
  private final Patience patience;
  private long termStartMicros;
  private long firstFinalMicros = NOT_YET;
  private long finalizedMicros;
  private long steadyMicros;
  private long unbrokenMicros;
  private boolean wasNeglected;

  Neglect(Context context, Patience patience) {
    this.context = context;
    this.patience = patience;
  }

  void restart() {
    termStartMicros = context.nowMicros();
    finalizedMicros = termStartMicros;
    firstFinalMicros = NOT_YET;
  }

  /** Returns for how long finalizations have been coming with no stall. */
  long onFinalization(boolean isOfThisTerm) {
    if (context.microsSince(finalizedMicros) > STEADY_MICROS) {
      steadyMicros = context.nowMicros();
    }
    if (context.microsSince(finalizedMicros) > ASKING_MICROS) {
      unbrokenMicros = context.nowMicros();
    }
    finalizedMicros = context.nowMicros();
    firstFinalMicros = Math.min(firstFinalMicros, isOfThisTerm ? finalizedMicros : NOT_YET);
    return finalizedMicros - steadyMicros;
  }

  /** Takes how long our oldest block has waited. */
  boolean leavesOut(long waitedMicros) {
    long heldMicros = untilLastFinalization(waitedMicros);
    wasNeglected &= heldMicros > Patience.usualMicros(NEGLECT);
    // Skips can be so quick that no one leader has had long.
    wasNeglected |=
        Math.min(heldMicros, finalizedMicros - unbrokenMicros) > patience.micros(NEGLECT);
    boolean isNeglected =
        Math.min(heldMicros, steadySince(termStartMicros)) > patience.micros(NEGLECT)
            || (wasNeglected
                && context.pace().isLight()
                && steadySince(firstFinalMicros) > patience.micros(AGAIN));
    wasNeglected |= isNeglected;
    return isNeglected;
  }

  /** Takes how long our oldest payload has waited, in however many blocks. */
  boolean deservesObjection(long waitedMicros) {
    long unbrokenForMicros = finalizedMicros - Math.max(unbrokenMicros, termStartMicros);
    return Math.min(untilLastFinalization(waitedMicros), unbrokenForMicros)
        > patience.micros(OBJECTION);
  }

  /** What has been waited since may be a stall's doing, or that of our own links. */
  private long untilLastFinalization(long waitedMicros) {
    return waitedMicros - context.microsSince(finalizedMicros);
  }

  private long steadySince(long momentMicros) {
    return finalizedMicros - Math.max(steadyMicros, momentMicros);
  }
}
