package tollgate.consensus;

import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tollgate.consensus.Message.Decline;

/**
 * Says when to give up on the leader. A leader owes cuts at a pace, and finalizations. It runs up a
 * debt while its next cut is overdue, and works it off slowly, so one that stutters goes like one
 * that stops. It runs up another while its cuts are of no use to us. The verdicts cost or save
 * time, and never bear on safety.
 */
final class Pacemaker {
  private static final System.Logger LOG = System.getLogger(Pacemaker.class.getName());

  /** When the next cut is overdue, after one that held blocks: the slowest pace. */
  private static final long BUSY_GAP_MICROS = 200_000;

  /** After an empty cut: the idle pace, and some. */
  private static final long IDLE_GAP_MICROS = 450_000;

  /** From the start of a term. With the debt, it is the widest round trip and some. */
  private static final long FIRST_GAP_MICROS = 300_000;

  private static final long DEBT_MICROS_MAX = 150_000;

  /** A cut may come this long before we can vote for it, as its blocks follow or are fetched. */
  private static final long USELESS_GRACE_MICROS = 150_000;

  /** With the grace, it outlasts an honest leader's going round silent relays. */
  private static final long USELESS_DEBT_MICROS_MAX = 500_000;

  /** A longer time between two looks is our own stall, and no fault of the leader's. */
  private static final long STEP_MICROS_MAX = 50_000;

  /** How long a term may go without a finalization. Twice that, once it has a notarized cut. */
  private static final long STALL_MICROS = 1_000_000;

  private static final long SETTLE_MICROS = 3_000_000;

  /** A skip takes less, over the widest distances and with every vote needed. */
  private static final long QUICK_SKIP_MICROS = 500_000;

  private static final long LATE_TIME_MICROS = 5_000_000;
  private static final long REPEAT_MICROS = 250_000;
  private static final int NOTICE_VIEWS = 16;

  private final Context context;
  private final Order order;
  private final RollCall rollCall;
  private final Backoff backoff;
  private final Neglect neglect;
  private final Objections objections;

  /** For cuts that were overdue, and for cuts that came but could not be voted for. */
  private final Debt lateness = new Debt();

  private final Debt uselessness = new Debt();

  /** While we lead: who has voted to skip, and in which view. */
  private final Map<Integer, Long> skippedViews = new HashMap<>();

  /** The current term, and those just ahead, if they seem given up: each with the view then. */
  private final NavigableMap<Long, Long> abandonedTerms = new TreeMap<>();

  private boolean isLeftOut;
  private boolean isWithholding;
  private long term = -1;
  private long termStartMicros;
  private long finalizedMicros;
  private long lookedMicros;
  private long untilDueMicros;
  private long usefulMicros;
  private long awaitedView;
  private long newestCutView;
  private long cutMicros;
  private long notarizedTerm = -1;
  private long skippedMicros = Peers.LONG_AGO;
  private long firstSkippedMicros;
  private long resignedMicros = Peers.LONG_AGO;

  Pacemaker(Context context, Order order) {
    this.context = context;
    this.order = order;
    rollCall = new RollCall(context);
    backoff = new Backoff(context);
    neglect = new Neglect(context);
    objections = new Objections(context);
  }

  Objections objections() {
    return objections;
  }

  /** Starts the clocks again, as when we begin to vote. */
  void restart() {
    termStartMicros = context.nowMicros();
    finalizedMicros = termStartMicros;
    lookedMicros = termStartMicros;
    neglect.restart();
    untilDueMicros = backoff.stretchForCuts(FIRST_GAP_MICROS);
    lateness.forgiveDownTo(0);
    uselessness.forgiveDownTo(0);
  }

  void onView(long view) {
    if (context.terms().termOf(view) == term) {
      return;
    }
    boolean wasGivenUp = abandonedTerms.containsKey(term) && !isStalled(STALL_MICROS / 2);
    boolean areVotesQuick =
        skippedMicros == Peers.LONG_AGO
            || context.microsSince(firstSkippedMicros) < context.forCommittee(QUICK_SKIP_MICROS);
    if (term >= 0 && !wasGivenUp && (isWithholding || mayHaveBeenHasty())) {
      (isWithholding ? neglect.backoff() : backoff).grow(hasCut() ? 2 : 1, areVotesQuick);
    }
    isLeftOut = false;
    isWithholding = false;
    term = context.terms().termOf(view);
    objections.onTerm(term);
    skippedMicros = Peers.LONG_AGO;
    skippedViews.clear();
    abandonedTerms.headMap(term).clear();
    restart();
  }

  void onProposal(Cut cut) {
    if (context.terms().termOf(cut.view()) <= term + 1) {
      onCut(cut.view(), cut.blocks().isEmpty() ? IDLE_GAP_MICROS : BUSY_GAP_MICROS);
    }
  }

  /** A cut that we did not see was lost on its way, and so may the next be. */
  void onNotarization(long view) {
    notarizedTerm = Math.max(notarizedTerm, context.terms().termOf(view));
    if (view - newestCutView > Terms.NEAR_VIEWS) {
      // The network went on without us, so the stall was our own.
      finalizedMicros = Math.max(finalizedMicros, context.nowMicros() - BUSY_GAP_MICROS / 2);
    }
    onCut(view, IDLE_GAP_MICROS);
  }

  void onFinalization(long view) {
    onNotarization(view);
    finalizedMicros = context.nowMicros();
    skippedViews.values().removeIf(skipped -> skipped <= view);
    backoff.shrink(neglect.onFinalization(context.terms().termOf(view) == term));
    // The others have gone on with it, so we were told wrong, or too late.
    abandonedTerms.values().removeIf(since -> view > since + NOTICE_VIEWS);
  }

  void onDecline(int sender, long declined) {
    if (declined >= term
        && declined <= term + Terms.NOTICE_TERMS
        && sender == context.terms().leaderOfTerm(declined)) {
      abandon(declined);
    }
  }

  /** The leader has signed two cuts for a view, which may leave neither with a quorum. */
  void onRivalCuts(long view) {
    if (context.terms().termOf(view) == term) {
      abandon(term);
    }
  }

  private void abandonTerm() {
    abandon(term);
  }

  /** Says in which view we would vote now if we had a cut that we could, or 0 for none. */
  void onAwaited(long view) {
    if (view != awaitedView) {
      awaitedView = view;
      usefulMicros = context.nowMicros();
    }
  }

  /** Takes a member's word that it has voted to skip a view. */
  void onSkipVote(int member, long view) {
    if (leader() == context.self()
        && context.terms().termOf(view) == term
        && view > order.certificates().finalView()) {
      skippedViews.put(member, view);
    }
  }

  /**
   * Whether to vote to skip now. A validator that is alone in this repeats it only so often. One
   * that is not {@link Fitness fit} begins no term, and blames no leader for cuts that it misses,
   * unless that leader is away and nothing is being finalized.
   */
  boolean takeTurnToSkip(boolean isFit) {
    if (isOwnTermLost() || ((!isFit || lacksFinalCuts()) && !hasCut())) {
      resign();
    }
    if (objections.uphold()) {
      abandonTerm();
    }
    settleDebt();
    if (!isFit && !(isLeaderAway() && isStalled(STALL_MICROS / 2))) {
      lateness.forgiveDownTo(0);
      uselessness.forgiveDownTo(0);
    }
    boolean isInDebt = lateness.micros() > backoff.stretchForCuts(DEBT_MICROS_MAX);
    boolean isUseless = uselessness.micros() > backoff.stretch(USELESS_DEBT_MICROS_MAX);
    if (isInDebt
        || context.microsSince(cutMicros) > backoff.stretch(IDLE_GAP_MICROS + DEBT_MICROS_MAX)) {
      rollCall.callFrom(term);
    }
    boolean hasRunOut =
        abandonedTerms.containsKey(term)
            || isInDebt
            || isUseless
            || (isLeftOut && isFit)
            || (!hasCut() && isLeaderAway())
            || isStalled(notarizedTerm < term ? STALL_MICROS : 2 * STALL_MICROS);
    // Cuts that were under way may still be notarized, and a skip must follow each at once.
    boolean mayBeAlone = cutMicros > skippedMicros;
    if (!hasRunOut || (mayBeAlone && context.microsSince(skippedMicros) < REPEAT_MICROS)) {
      return false;
    }
    if (skippedMicros == Peers.LONG_AGO && !abandonedTerms.containsKey(term)) {
      String fault = isUseless ? "sends cuts that we cannot vote for" : "finalizes nothing";
      fault = isLeftOut ? "leaves our blocks out" : fault;
      String why = isLeaderAway() ? "is away" : isInDebt ? "is late with cuts" : fault;
      LOG.log(Level.INFO, "voting to skip term " + term + ": validator " + leader() + " " + why);
    }
    firstSkippedMicros = skippedMicros == Peers.LONG_AGO ? context.nowMicros() : firstSkippedMicros;
    skippedMicros = context.nowMicros();
    return true;
  }

  /** Whether finalizations have paused, so that any vote may be the one that they lack. */
  boolean isWaitingForVotes() {
    return context.microsSince(finalizedMicros) > BUSY_GAP_MICROS;
  }

  /** Tells everyone to skip the term, if it is ours. They would only learn it by their timeouts. */
  void resign() {
    if (leader() == context.self()
        && context.microsSince(resignedMicros) > context.forCommittee(REPEAT_MICROS)) {
      resignedMicros = context.nowMicros();
      context.peers().sendToAll(new Decline(term));
      abandonTerm();
    }
  }

  /**
   * Gives up our coming terms in the last views before them, so that they cost only the skip. One
   * that a fault brings on early is served until the network has settled.
   */
  void giveNotice() {
    long soon = context.terms().termOf(order.certificates().currentView() + NOTICE_VIEWS);
    for (long coming = term + 1; soon > term && coming <= term + Terms.NOTICE_TERMS; coming++) {
      if (context.terms().leaderOfTerm(coming) == context.self() && abandon(coming)) {
        context.peers().sendToAll(new Decline(coming));
      }
    }
    if (context.microsSince(termStartMicros) > SETTLE_MICROS) {
      resign();
    }
  }

  /**
   * Whether to withhold our votes from a leader that keeps cuts coming but leaves our blocks out,
   * or holds time back. Once more than a third do, its term stalls and is skipped. A term that has
   * finalized nothing is left to the timeouts, which stretch if the network is merely slow.
   */
  boolean isNeglected(long ownBlockWaitedMicros, long ownPayloadWaitedMicros) {
    isLeftOut = neglect.leavesOut(ownBlockWaitedMicros);
    objections.onWaited(ownPayloadWaitedMicros);
    if (neglect.deservesObjection(ownPayloadWaitedMicros)) {
      objections.raise();
    }
    // On slow links the time of a cut is old before it is final.
    long lateMs = backoff.stretchForLinks(LATE_TIME_MICROS) / 1000;
    isWithholding =
        isLeftOut
            || (finalizedMicros > termStartMicros
                && context.microsSince(termStartMicros) > SETTLE_MICROS
                && order.clocks().havePassed(order.chain().tip().cut().timeMs() + lateMs));
    return isWithholding;
  }

  /** Returns whether that is news. */
  private boolean abandon(long given) {
    long since = Math.max(order.certificates().currentView(), context.terms().firstViewOf(given));
    return abandonedTerms.putIfAbsent(given, since) == null;
  }

  private void onCut(long view, long gapMicros) {
    if (view > newestCutView) {
      settleDebt();
      newestCutView = view;
      cutMicros = context.nowMicros();
      untilDueMicros = backoff.stretchForCuts(gapMicros);
      // Its cuts can come through relays while our own link to it is down.
      lateness.forgiveDownTo(isLeaderAway() ? 0 : backoff.stretchForCuts(DEBT_MICROS_MAX));
      rollCall.end();
    }
  }

  /** A leader owes nothing while it waits for votes. One that seems away owes a cut at once. */
  private void settleDebt() {
    long stepMicros = Math.min(STEP_MICROS_MAX, context.microsSince(lookedMicros));
    lookedMicros = context.nowMicros();
    boolean mayCut = newestCutView < context.terms().reachOf(order.certificates().currentView());
    untilDueMicros -= mayCut ? stepMicros : 0;
    boolean isOverdue = (mayCut && untilDueMicros < 0) || isLeaderAway();
    lateness.pass(stepMicros, isOverdue);
    boolean isHeldUp = awaitedView > 0 && newestCutView >= awaitedView;
    usefulMicros = isHeldUp ? usefulMicros : context.nowMicros();
    uselessness.pass(
        stepMicros, context.microsSince(usefulMicros) > backoff.stretch(USELESS_GRACE_MICROS));
  }

  /** Those who vote to skip cast no other vote. Too few are left: for certain, or it seems so. */
  private boolean isOwnTermLost() {
    return skippedViews.size() > context.committee().faultsMax()
        || (!skippedViews.isEmpty() && isStalled(STALL_MICROS * 3 / 4));
  }

  /** Whether the term that is ending failed early, under a leader who may be up. */
  private boolean mayHaveBeenHasty() {
    boolean hasFailed =
        finalizedMicros == termStartMicros
            || context.microsSince(finalizedMicros) > STALL_MICROS
            || ((lateness.micros() > DEBT_MICROS_MAX
                    || uselessness.micros() > USELESS_DEBT_MICROS_MAX)
                && context.microsSince(termStartMicros) < SETTLE_MICROS);
    return hasFailed && (hasCut() ? context.peers().isLinked(leader()) : !isLeaderAway());
  }

  /** More than can be on their way. Fetching them takes longer than to pass the term on. */
  private boolean lacksFinalCuts() {
    return order.certificates().finalView()
        > context.terms().reachOf(order.chain().tip().cut().view());
  }

  private boolean hasCut() {
    return newestCutView > 0 && context.terms().termOf(newestCutView) >= term;
  }

  private boolean isStalled(long micros) {
    return context.microsSince(finalizedMicros) > backoff.stretch(micros);
  }

  private boolean isLeaderAway() {
    return !context.peers().isLinked(leader())
        || rollCall.isUnanswered(leader(), backoff.stretch(FIRST_GAP_MICROS + DEBT_MICROS_MAX));
  }

  private int leader() {
    return context.terms().leaderOfTerm(term);
  }
}
