package tollgate.consensus;

/**
 * Says whether a leader that keeps cuts coming leaves our blocks out. Only time in which cuts were
 * being finalized counts against it, and of that only the time up to the last of them, less what
 * the {@link LeadersTime brake excuses}.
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
  private final LeadersTime time;
  private long termStartMicros;
  private long firstFinalMicros = NOT_YET;

  /** By the clock that the brake stops, since it makes no stall. */
  private long finalizedMicros;

  /** Until when the leader answers for its cuts. With no brake it is the last finalization. */
  private long judgedMicros;

  private long steadyMicros;
  private long unbrokenMicros;
  private boolean wasNeglected;

  Neglect(Context context, Patience patience, LeadersTime time) {
    this.time = time;
    this.context = context;
    this.patience = patience;
  }

  void restart() {
    termStartMicros = context.nowMicros();
    finalizedMicros = time.nowMicros();
    judgedMicros = termStartMicros;
    firstFinalMicros = NOT_YET;
  }

  /** Returns for how long finalizations have been coming with no stall. */
  long onFinalization(boolean isOfThisTerm) {
    judgeNewestCut();
    if (time.microsSince(finalizedMicros) > STEADY_MICROS) {
      steadyMicros = judgedMicros;
    }
    if (time.microsSince(finalizedMicros) > ASKING_MICROS) {
      unbrokenMicros = judgedMicros;
    }
    finalizedMicros = time.nowMicros();
    firstFinalMicros = Math.min(firstFinalMicros, isOfThisTerm ? judgedMicros : NOT_YET);
    return judgedMicros - steadyMicros;
  }

  /** Nothing is finalized under the brake, but a leader that makes a cut then answers for it. */
  void onProposal() {
    if (time.isPaused() && time.microsSince(finalizedMicros) <= STEADY_MICROS) {
      judgeNewestCut();
    }
  }

  private void judgeNewestCut() {
    judgedMicros = Math.max(judgedMicros, context.nowMicros() - time.excusedSinceNewestMicros());
  }

  /** For how much of its term the leader answers by its cuts. */
  long servedMicros() {
    return judgedMicros - termStartMicros;
  }

  /**
   * Takes how long our oldest block has waited for a cut.
   *
   * @param pastShareMicros see {@link Lanes#pastShareMicros}
   */
  boolean leavesOut(long waitedMicros, long pastShareMicros) {
    long heldMicros = Math.min(untilLastFinalization(waitedMicros), pastShareMicros);
    wasNeglected &= heldMicros > Patience.usualMicros(NEGLECT);
    // Skips can be so quick that no one leader has had long.
    wasNeglected |=
        Math.min(heldMicros, judgedMicros - unbrokenMicros) > patience.blockMicros(NEGLECT);
    boolean isNeglected =
        Math.min(heldMicros, steadySince(termStartMicros)) > patience.blockMicros(NEGLECT)
            || (wasNeglected
                && context.pace().isLight()
                && steadySince(firstFinalMicros) > patience.micros(AGAIN));
    wasNeglected |= isNeglected;
    return isNeglected;
  }

  /** Takes how long our oldest payload has waited, in however many blocks. */
  boolean deservesObjection(long waitedMicros) {
    long unbrokenForMicros = judgedMicros - Math.max(unbrokenMicros, termStartMicros);
    return Math.min(untilLastFinalization(waitedMicros), unbrokenForMicros)
        > patience.blockMicros(OBJECTION);
  }

  /** What has been waited since may be a stall's doing, or that of our own links. */
  private long untilLastFinalization(long waitedMicros) {
    return waitedMicros - context.microsSince(judgedMicros);
  }

  private long steadySince(long momentMicros) {
    return judgedMicros - Math.max(steadyMicros, momentMicros);
  }
}
