package tollgate.consensus;

/** Judges the current leader. Its verdicts cost or save time, and never bear on safety. */
final class Patience {
  /** How long a term may go without a finalization. */
  private static final long STALL_MICROS = 1_000_000;

  /**
   * The same, once a quorum has voted for one of its cuts. When relays fall silent, each round of
   * votes needs an appeal, and an earlier skip would only throw that work away.
   */
  private static final long GRACE_MICROS = 2_000_000;

  /** How long without a cut before we call the roll. An idle leader cuts every 400 ms. */
  private static final long QUIET_MICROS = 600_000;

  /** How long a new leader may take to be heard: the widest round trip, and some. */
  private static final long SILENCE_MICROS = 450_000;

  /** How long a leader that seems away may be silent. Its cuts may still come through relays. */
  private static final long AWAY_MICROS = 150_000;

  private static final long NEGLECT_MICROS = 3_000_000;
  private static final long LATE_TIME_MS = 5_000;
  private static final long SKIP_GAP_MICROS = 250_000;
  private static final int QUARTERS_MAX = 40;

  /** What made terms fail may outlast the first finalization, so timeouts shrink only slowly. */
  private static final long SHRINK_MICROS = 1_000_000;

  private final Context context;
  private final Order order;
  private final RollCall rollCall;
  private long term = -1;
  private long termStartMicros;
  private long progressMicros;
  private long declinedTerm = -1;
  private long proposedTerm = -1;
  private long notarizedTerm = -1;
  private long proposedMicros;
  private long skippedMicros = Peers.LONG_AGO;

  /** Timeouts stretch while terms fail, in case the network is slower than we think. */
  private int quarters = 4;

  private long shrunkMicros = Peers.LONG_AGO;

  Patience(Context context, Order order) {
    this.context = context;
    this.order = order;
    rollCall = new RollCall(context);
  }

  /** Starts the clocks again, as when we begin to vote. */
  void restart() {
    termStartMicros = context.nowMicros();
    progressMicros = termStartMicros;
  }

  void onView(long view) {
    if (context.terms().termOf(view) != term) {
      if (term >= 0 && mayHaveBeenHasty()) {
        quarters = Math.min(QUARTERS_MAX, quarters + (proposedTerm >= term ? 2 : 1));
      }
      term = context.terms().termOf(view);
      skippedMicros = Peers.LONG_AGO;
      restart();
    }
  }

  void onNotarization(long view) {
    notarizedTerm = Math.max(notarizedTerm, context.terms().termOf(view));
    proposedTerm = Math.max(proposedTerm, notarizedTerm);
  }

  void onFinalization(long view) {
    onNotarization(view);
    progressMicros = context.nowMicros();
    if (context.microsSince(shrunkMicros) > SHRINK_MICROS) {
      shrunkMicros = progressMicros;
      quarters = Math.max(4, quarters - 1);
    }
  }

  void onProposal(long view) {
    if (context.terms().termOf(view) <= term + 1) {
      proposedTerm = Math.max(proposedTerm, context.terms().termOf(view));
      proposedMicros = context.nowMicros();
      rollCall.end();
    }
  }

  void onDecline(int sender, long declined) {
    if (declined == term && sender == leader()) {
      declinedTerm = declined;
    }
  }

  /** Whether to vote to skip now. A validator that is alone in this repeats it only so often. */
  boolean takeTurnToSkip() {
    if (context.microsSince(proposedMicros) > stretch(QUIET_MICROS)) {
      rollCall.callFrom(term);
    }
    if (!hasRunOut() || context.microsSince(skippedMicros) < SKIP_GAP_MICROS) {
      return false;
    }
    skippedMicros = context.nowMicros();
    return true;
  }

  /**
   * Whether to withhold our votes from a leader that keeps cuts coming but leaves our blocks out,
   * or holds time back. Once more than a third do, its term stalls and is skipped. A term that has
   * finalized nothing is left to the timeouts, which stretch if the network is merely slow.
   */
  boolean isNeglected(long ownBlockWaitedMicros) {
    return progressMicros > termStartMicros
        && context.microsSince(termStartMicros) > NEGLECT_MICROS
        && (ownBlockWaitedMicros > NEGLECT_MICROS
            || order.clocks().havePassed(order.chain().tip().cut().timeMs() + LATE_TIME_MS));
  }

  boolean isOverdue() {
    return context.microsSince(progressMicros) > stretch(STALL_MICROS);
  }

  private boolean hasRunOut() {
    boolean hasProposed = proposedTerm >= term;
    return declinedTerm == term
        || context.microsSince(progressMicros) > stretch(GRACE_MICROS)
        || (notarizedTerm < term && isOverdue())
        || (!hasProposed && context.microsSince(termStartMicros) > stretch(SILENCE_MICROS))
        || (isLeaderAway() && (!hasProposed || context.microsSince(proposedMicros) > AWAY_MICROS));
  }

  /** Whether the term that is ending failed, under a leader who may be up. */
  private boolean mayHaveBeenHasty() {
    boolean hasFailed =
        progressMicros == termStartMicros || context.microsSince(progressMicros) > STALL_MICROS;
    return hasFailed
        && (proposedTerm >= term ? context.peers().isLinked(leader()) : !isLeaderAway());
  }

  private boolean isLeaderAway() {
    return !context.peers().isLinked(leader())
        || rollCall.isUnanswered(leader(), stretch(SILENCE_MICROS));
  }

  /** A validator that is itself behind cannot tell a slow leader from its own slowness. */
  private long stretch(long micros) {
    return context.forCommittee(Math.max(micros * quarters / 4, context.pace().stretch(micros)));
  }

  private int leader() {
    return context.terms().leaderOfTerm(term);
  }
}
