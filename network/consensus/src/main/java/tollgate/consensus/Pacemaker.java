package tollgate.consensus;

import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Message.Decline;

/**
 * Says when to give up on the leader. A leader owes cuts that we can vote for, and finalizations.
 * It runs up a debt while its next such cut is overdue, and works it off slowly, so one that
 * stutters goes like one that stops. Every deadline is a number of {@link Patience delays}, in the
 * {@link LeadersTime leader's time}. The verdicts cost or save time, and never bear on safety.
 */
final class Pacemaker {
  private static final System.Logger LOG = System.getLogger(Pacemaker.class.getName());

  /** Until a term's first cut is overdue. With the debt, it is the widest round trip and some. */
  private static final double FIRST_CUT = 1;

  /** After an empty cut: the idle pace, and some. After any other it is the slowest pace. */
  private static final double IDLE_CUT = 1.5;

  /** The most that a leader may owe, and how long a cut's blocks may follow it. */
  private static final double DEBT = 0.5;

  /**
   * The share of the slowest pace by which the roll call comes before a cut is overdue. It takes a
   * whole delay, which is longer than the debt that ends the term.
   */
  private static final double CALL_AHEAD = 1 / 3.0;

  /** How long a term may go without a finalization. Twice that, once it has a notarized cut. */
  private static final double STALL = 10 / 3.0;

  /** Until a new leader has had its chance. */
  private static final double SETTLED = 10;

  /** The most that it may owe for useless cuts. It outlasts going round silent relays. */
  private static final double USELESS_DEBT = STALL / 2;

  /** A longer time between two looks is our own stall, and no fault of the leader's. */
  private static final long STEP_MICROS_MAX = 50_000;

  private static final int NOTICE_VIEWS = 16;

  private final Context context;
  private final Order order;
  private final Patience patience;
  private final RollCall rollCall;
  private final Election election;
  private final LeadersTime time;
  private final Neglect neglect;
  private final Objections objections;
  private final double busyCut;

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

  // These four are by the clock that the brake stops.
  private long startedMicros;
  private long finalizedMicros;
  private long lookedMicros;
  private long usefulMicros;

  private long untilDueMicros;
  private long awaitedView;
  private long newestCutView;
  private long cutMicros;
  private long notarizedTerm = -1;
  private long skippedMicros = Peers.LONG_AGO;
  private long firstSkippedMicros;
  private long resignedMicros = Peers.LONG_AGO;

  Pacemaker(Context context, Order order, BooleanSupplier isUnwilling) {
    this.context = context;
    this.order = order;
    patience = new Patience(context);
    rollCall = new RollCall(context, patience, isUnwilling);
    election = new Election(context, patience, rollCall, this::onElected);
    time = new LeadersTime(context);
    neglect = new Neglect(context, patience, time);
    objections = new Objections(context, order);
    busyCut = context.tuning().cutMicros() * Pace.SLOWDOWN_MAX / RoundTrips.USUAL_MICROS;
  }

  Objections objections() {
    return objections;
  }

  RollCall rollCall() {
    return rollCall;
  }

  Election election() {
    return election;
  }

  /** Starts the clocks again, as when we begin to vote. */
  void restart() {
    termStartMicros = context.nowMicros();
    startedMicros = time.nowMicros();
    finalizedMicros = startedMicros;
    lookedMicros = startedMicros;
    neglect.restart();
    untilDueMicros = patience.micros(FIRST_CUT);
    forgive();
  }

  /** See {@link Legacy#leader}. */
  void giveFirstTermTo(int member) {
    if (context.peers().isLinked(member)) {
      abandon(0);
      election.nominate(0, member);
    }
  }

  void onBrake(boolean isOn) {
    time.onBrake(isOn);
  }

  private void forgive() {
    lateness.forgiveDownTo(0);
    uselessness.forgiveDownTo(0);
  }

  void onView(long view) {
    time.onView(view);
    if (context.terms().termOf(view) == term) {
      return;
    }
    boolean wasGivenUp = isGivenUp(term) && !isStalled(STALL / 2);
    boolean areVotesQuick =
        !hasSkipped()
            || context.microsSince(firstSkippedMicros)
                < context.forCommittee(Patience.usualMicros(STALL / 2));
    if (term >= 0 && !wasGivenUp && (isWithholding || mayHaveBeenHasty())) {
      patience.grow(hasCut() && !isWithholding ? 2 : 1, areVotesQuick);
    }
    isLeftOut = false;
    isWithholding = false;
    term = context.terms().termOf(view);
    objections.onTerm(term);
    election.onTerm(term, hasFailedSinceFinal());
    skippedMicros = Peers.LONG_AGO;
    skippedViews.clear();
    abandonedTerms.headMap(term).clear();
    restart();
  }

  void onProposal(Cut cut) {
    if (context.terms().termOf(cut.view()) <= term + 1) {
      time.onProposal(cut);
      neglect.onProposal();
      onCut(cut.view(), cut.blocks().isEmpty() ? IDLE_CUT : busyCut);
    }
  }

  /** A cut that we did not see was lost on its way, and so may the next be. */
  void onNotarization(long view) {
    notarizedTerm = Math.max(notarizedTerm, context.terms().termOf(view));
    if (view - newestCutView > Terms.NEAR_VIEWS) {
      // The network went on without us, so the stall was our own.
      finalizedMicros =
          Math.max(finalizedMicros, time.nowMicros() - Patience.usualMicros(busyCut / 2));
    }
    onCut(view, IDLE_CUT);
  }

  void onFinalization(long view) {
    onNotarization(view);
    finalizedMicros = time.nowMicros();
    time.onFinalization(view);
    skippedViews.values().removeIf(skipped -> skipped <= view);
    patience.shrink(neglect.onFinalization(context.terms().termOf(view) == term));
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

  void declineNext() {
    declineIfOurs(term + 1);
  }

  /** The leader has signed two cuts for a view, which may leave neither with a quorum. */
  void onRivalCuts(long view) {
    if (context.terms().termOf(view) == term) {
      abandon(term);
    }
  }

  /** Says in which view we would vote now if we had a cut that we could, or 0 for none. */
  void onAwaited(long view) {
    if (view != awaitedView) {
      awaitedView = view;
      usefulMicros = time.nowMicros();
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

  boolean isGivenUp(long any) {
    return abandonedTerms.containsKey(any);
  }

  /**
   * Whether to vote to skip now. A validator that is alone in this repeats it only so often. One
   * that is not {@link Fitness fit} begins no term, and blames no leader for cuts that it misses,
   * unless that leader is away and nothing is being finalized.
   */
  boolean takeTurnToSkip(boolean isFit) {
    if (objections.uphold()) {
      abandon(term);
    }
    // No leader could make cuts now, so only one that leaves blocks out is worth replacing.
    if (time.isPaused() && !isLeftOut && !objections.isUpheld()) {
      return false;
    }
    if (isOwnTermLost() || ((!isFit || lacksFinalCuts()) && !hasCut())) {
      resign();
    }
    boolean awaitsStandIn = !hasCut() && seeToLeader(term, !hasFailedSinceFinal());
    settleDebt();
    if (awaitsStandIn || (!isFit && !(isLeaderAway() && isStalled(STALL / 2)))) {
      forgive();
    }
    String fault = fault(isFit, awaitsStandIn);
    lookAhead(fault != null);
    // Cuts that were under way may still be notarized, and a skip must follow each at once.
    boolean mayBeAlone = cutMicros > skippedMicros;
    if (fault == null || (mayBeAlone && !isTimeToRepeat(skippedMicros))) {
      return false;
    }
    if (!hasSkipped()) {
      firstSkippedMicros = context.nowMicros();
      LOG.log(
          isGivenUp(term) ? Level.DEBUG : Level.INFO,
          "voting to skip term " + term + ": validator " + leader() + " " + fault);
    }
    skippedMicros = context.nowMicros();
    return true;
  }

  /** Whether finalizations have paused, so that any vote may be the one that they lack. */
  boolean isWaitingForVotes() {
    return time.microsSince(finalizedMicros) > Patience.usualMicros(busyCut);
  }

  /** Tells everyone to skip the term, if it is ours. They would only learn it by their timeouts. */
  void resign() {
    if (leader() == context.self() && isTimeToRepeat(resignedMicros)) {
      resignedMicros = context.nowMicros();
      context.peers().sendToAll(new Decline(term));
      abandon(term);
    }
  }

  /**
   * Gives up our coming terms in the last views before them, so that the leader before can stand
   * in. One that is under way is served until the network has settled, and then handed over.
   */
  void giveNotice(IntPredicate isWellPlaced) {
    for (long coming = term + 1; isTermEnding() && coming <= term + Terms.NOTICE_TERMS; coming++) {
      declineIfOurs(coming);
    }
    if (hasSettled()
        && leader() == context.self()
        && !isTermEnding()
        && !election.handOver(order.certificates().currentView() + NOTICE_VIEWS, isWellPlaced)) {
      resign();
    }
  }

  /**
   * Whether to withhold our votes from a leader that keeps cuts coming but leaves our blocks out,
   * or holds time back. Once more than a third do, its term stalls and is skipped. A term that has
   * finalized nothing is left to the timeouts, which stretch if the network is merely slow.
   */
  boolean isNeglected(Lanes lanes) {
    isLeftOut = neglect.leavesOut(lanes.neglectedMicros(), lanes.pastShareMicros(time));
    long ownPayloadWaitedMicros = lanes.objectionableMicros();
    objections.onWaited(ownPayloadWaitedMicros);
    if (neglect.deservesObjection(ownPayloadWaitedMicros) && lanes.isLeadersFault()) {
      objections.raise();
    }
    // On slow links the time of a cut is old before it is final.
    long lateMs = (patience.micros(5 * STALL) + time.excusedMicros()) / 1000;
    isWithholding =
        isLeftOut
            || (neglect.servedMicros() > Patience.usualMicros(SETTLED)
                && order.clocks().havePassed(order.chain().tip().cut().timeMs() + lateMs));
    return isWithholding;
  }

  /** Why the term should end, if it should. */
  private @Nullable String fault(boolean isFit, boolean awaitsStandIn) {
    boolean isUseless = uselessness.micros() > patience.micros(USELESS_DEBT);
    if (!awaitsStandIn && (isGivenUp(term) || (!hasCut() && isLeaderAway()))) {
      return "is away";
    } else if (lateness.micros() > patience.micros(DEBT) || isUseless) {
      return isLeaderAway() ? "is away" : "is late with cuts that we can vote for";
    } else if (isLeftOut && isFit) {
      return "leaves our blocks out";
    }
    return isStalled(notarizedTerm < term ? STALL : 2 * STALL) ? "finalizes nothing" : null;
  }

  /** As a term ends or seems to fail, finds out who can lead the next. */
  private void lookAhead(boolean hasFailed) {
    boolean isInDoubt =
        hasFailed
            || untilDueMicros < patience.micros(CALL_AHEAD * busyCut)
            || patience.hasPassed(IDLE_CUT + DEBT, cutMicros)
            || (lateness.micros() > 0 && isLeaderAway());
    // Its answer also brings the certificates that silent relays may have kept from us.
    if (isInDoubt || isUselessNow()) {
      rollCall.call(leader());
    }
    if (isInDoubt) {
      int next = context.terms().leaderOfTerm(term + 1);
      rollCall.call(next);
      // If links show the leader's end and not the next one's, that is likely to be up.
      boolean seemsUp = context.peers().isLinked(next) && !context.peers().isLinked(leader());
      if (isGivenUp(term + 1) || (!seemsUp && !rollCall.hasAnswered(next))) {
        election.callCandidates(term + 1);
      }
    }
    if (hasFailed || isTermEnding()) {
      seeToLeader(term + 1, !hasFailed);
    }
  }

  /** Has a stand-in elected if a term needs one, and says whether one may yet come. */
  private boolean seeToLeader(long coming, boolean isPlanned) {
    int leader = context.terms().leaderOfTerm(coming);
    if (coming > term) {
      rollCall.call(leader);
    }
    return (isGivenUp(coming) || rollCall.isAway(leader, 1))
        && election.fill(coming, isPlanned, this::isGivenUp);
  }

  private void declineIfOurs(long coming) {
    if (context.terms().leaderOfTerm(coming) == context.self() && abandon(coming)) {
      context.peers().sendToAll(new Decline(coming));
    }
  }

  private void onElected(long filled) {
    abandonedTerms.remove(filled);
    if (filled == term && !hasCut()) {
      restart();
    }
  }

  /** Returns whether that is news. */
  private boolean abandon(long given) {
    long since = Math.max(order.certificates().currentView(), context.terms().firstViewOf(given));
    return abandonedTerms.putIfAbsent(given, since) == null;
  }

  private void onCut(long view, double delaysToNext) {
    if (view > newestCutView) {
      settleDebt();
      newestCutView = view;
      cutMicros = context.nowMicros();
      untilDueMicros = patience.micros(delaysToNext);
      // Its cuts can come through relays while our own link to it is down.
      lateness.forgiveDownTo(isLeaderAway() ? 0 : patience.micros(DEBT));
    }
  }

  /** A leader owes nothing while it waits for votes. One that seems away owes a cut at once. */
  private void settleDebt() {
    long stepMicros = Math.min(STEP_MICROS_MAX, time.microsSince(lookedMicros));
    lookedMicros = time.nowMicros();
    boolean mayCut = newestCutView < context.terms().reachOf(order.certificates().currentView());
    untilDueMicros -= mayCut ? stepMicros : 0;
    boolean isHeldUp = awaitedView > 0 && newestCutView >= awaitedView;
    // Relays that have lost one cut of a leader that is up may have lost its newest too.
    boolean mayBeLost =
        isHeldUp && order.chain().proposal(awaitedView) == null && rollCall.hasAnswered(leader());
    boolean isOverdue = (mayCut && untilDueMicros < 0 && !mayBeLost) || isLeaderAway();
    usefulMicros = isHeldUp ? usefulMicros : time.nowMicros();
    lateness.pass(stepMicros, isOverdue);
    uselessness.pass(stepMicros, isUselessNow());
  }

  /**
   * Whether a cut is long overdue that we could vote for, though that view's or a later has come.
   */
  boolean isUselessNow() {
    return time.microsSince(usefulMicros) > patience.micros(DEBT);
  }

  /** Those who vote to skip cast no other vote. Too few are left: for certain, or it seems so. */
  private boolean isOwnTermLost() {
    return skippedViews.size() > context.committee().faultsMax()
        || (!skippedViews.isEmpty() && isStalled(STALL * 3 / 4));
  }

  /** Whether the term that is ending failed early, under a leader who may be up. */
  private boolean mayHaveBeenHasty() {
    boolean hasFailed =
        finalizedMicros == startedMicros
            || time.microsSince(finalizedMicros) > Patience.usualMicros(STALL)
            || ((lateness.micros() > Patience.usualMicros(DEBT)
                    || uselessness.micros() > Patience.usualMicros(USELESS_DEBT))
                && !hasSettled());
    return hasFailed && (hasCut() ? context.peers().isLinked(leader()) : !isLeaderAway());
  }

  /** More than can be on their way. Fetching them takes longer than to pass the term on. */
  private boolean lacksFinalCuts() {
    return order.certificates().finalView()
        > context.terms().reachOf(order.chain().tip().cut().view());
  }

  private boolean hasFailedSinceFinal() {
    return order.certificates().hasFailedSinceFinal();
  }

  private boolean isTermEnding() {
    return context.terms().termOf(order.certificates().currentView() + NOTICE_VIEWS) > term;
  }

  private boolean hasSettled() {
    return context.microsSince(termStartMicros) > Patience.usualMicros(SETTLED);
  }

  private boolean isTimeToRepeat(long lastMicros) {
    return context.microsSince(lastMicros) > context.forCommittee(Patience.usualMicros(STALL / 4));
  }

  private boolean hasSkipped() {
    return skippedMicros != Peers.LONG_AGO;
  }

  private boolean hasCut() {
    return newestCutView > 0 && context.terms().termOf(newestCutView) >= term;
  }

  private boolean isStalled(double delays) {
    return time.microsSince(finalizedMicros) > patience.micros(delays);
  }

  private boolean isLeaderAway() {
    return rollCall.isAway(leader(), FIRST_CUT + DEBT);
  }

  private int leader() {
    return context.terms().leaderOfTerm(term);
  }
}
