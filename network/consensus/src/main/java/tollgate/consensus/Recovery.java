package tollgate.consensus;

import java.lang.System.Logger.Level;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Message.Answer;
import tollgate.consensus.Message.Ask;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * Decides when a validator that has started may vote. It cannot tell that its disk is old, so every
 * start is treated alike. The rules are in the package's description.
 */
final class Recovery {
  private static final System.Logger LOG = System.getLogger(Recovery.class.getName());
  private static final long ASK_MICROS = 400_000;

  /** When all start together, all ask. Asking everyone each time would leave no time to link up. */
  private static final int REPEATED_ASKS_MAX = 32;

  private static final long STALL_MICROS = 2_000_000;
  private static final long WARNING_MICROS = 10_000_000;
  private static final long NO_FENCE = Long.MAX_VALUE;

  /** At an epoch's start, how long a quorum waits for a leader that has yet to move on. */
  private static final long FIRST_LEADER_MICROS = 150_000;

  /** How long after the last sign of a twin we stay out. */
  private static final long TWIN_MICROS = 10_000_000;

  /** How far history has come here. */
  interface Progress {
    /** Whether all up to a view is delivered, run and durable, and little is left beyond it. */
    boolean hasSettled(long view);

    /** Whether we hold every final cut that we know of. */
    boolean hasCaughtUp();
  }

  private final Context context;
  private final Certificates certificates;
  private final VoteLog voteLog;
  private final DiskTrust trust;
  private long nonce;
  private final long startMicros;
  private final BitSet answeredReady = new BitSet();
  private final BitSet answeredUnlost = new BitSet();
  private final BitSet asked = new BitSet();
  private int nextToAskAgain;
  private Standing standing = Standing.INTACT;
  private long fence = NO_FENCE;
  private @Nullable Long passingView;
  private boolean isTrustingDisk;
  private boolean isUnbroken;
  private boolean hasBeenReady;
  private boolean hasEpochEnded;
  private long twinMicros = Peers.LONG_AGO;
  private final BitSet unheardSurvivors = new BitSet();
  private boolean isAfterDisaster;
  private boolean reliesOnSurvivors;
  private long firstVotableView;
  private long askedMicros = Peers.LONG_AGO;
  private long warnedMicros = Peers.LONG_AGO;
  private long finalizedMicros;
  private long quorumMicros;

  Recovery(
      Context context, Certificates certificates, VoteLog voteLog, DiskTrust trust, long nonce) {
    this.context = context;
    this.certificates = certificates;
    this.voteLog = voteLog;
    this.trust = trust;
    this.nonce = nonce;
    startMicros = context.nowMicros();
    nextToAskAgain = context.self();
    finalizedMicros = startMicros;
    quorumMicros = startMicros;
    if (!voteLog.wasIntact()) {
      becomeLost("its disk is empty or damaged");
    }
  }

  Standing standing() {
    return standing;
  }

  /**
   * To a peer, ready means that we vote and have forgotten nothing, as holds from an unvoted start.
   */
  Standing standingToTell() {
    return trust.isUnvoted() && mayVote() ? Standing.READY : standing;
  }

  VoteMemory voteMemory() {
    if (standing != Standing.LOST && !reliesOnSurvivors) {
      return VoteMemory.OWN;
    }
    return voteLog.wasCovered() ? VoteMemory.BORROWED : VoteMemory.NONE;
  }

  boolean mayVote() {
    return standing == Standing.READY || (standing == Standing.INTACT && isTrustingDisk);
  }

  /**
   * A checkpoint's vote is true however old the disk. In a stall it lets an epoch that has run its
   * last cut end, so that the wait for silent peers is spent where they can answer.
   */
  boolean maySignCheckpoints() {
    return mayVote() || (standing == Standing.INTACT && isStalled());
  }

  boolean isUnprovenCopy() {
    return trust.isCopy() && standing == Standing.INTACT;
  }

  /** We cast no new vote below this view. */
  long firstVotableView() {
    return firstVotableView;
  }

  /** Whether we are only waiting for our disk and our execution. */
  boolean hasPassedFence() {
    return standing != Standing.READY && passingView != null;
  }

  /** See {@link Consensus#relyOn}. A survivor relies on no one, or its word would be worthless. */
  void relyOn(BitSet survivors) {
    isAfterDisaster = !survivors.isEmpty();
    reliesOnSurvivors = isAfterDisaster && !survivors.get(context.self());
    unheardSurvivors.or(survivors);
    unheardSurvivors.clear(context.self());
    if (reliesOnSurvivors) {
      // Whatever the disk says: the operators did not vouch for it.
      standing = Standing.LOST;
      trust.setCopy(false);
    } else if (isAfterDisaster) {
      trust.onNamedSurvivor();
    }
  }

  /**
   * A handover is certified, so no vote is needed here. Disks from before it may be a whole quorum
   * of this committee, though they are few of today's.
   */
  void onEpochEnded() {
    hasEpochEnded = true;
  }

  /** See {@link Consensus#carryOn}. */
  void carryOn() {
    isUnbroken = standing == Standing.INTACT;
  }

  /** See {@link Warnings#awaited}. Peers that start together get a moment to answer. */
  List<Integer> awaited() {
    boolean isHeldUp =
        standing == Standing.INTACT
            && !isTrustingDisk
            && !isUnbroken
            && !hasEpochEnded
            && context.microsSince(finalizedMicros) > STALL_MICROS
            && (trust.holdsUpRecovery()
                || (hasUnlostQuorum() && context.microsSince(quorumMicros) > STALL_MICROS));
    return isHeldUp ? trust.awaited() : List.of();
  }

  /**
   * Whether a vote of our key's in a view, which we did not cast, is too late for an earlier run.
   */
  boolean isTwinsVote(long view) {
    return standing == Standing.READY
        || hasTwin()
        || (!reliesOnSurvivors && context.terms().passes(view, fence));
  }

  /** Stops voting. Once the other process has gone quiet, all is as after a restart. */
  void onTwin() {
    twinMicros = context.nowMicros();
    standing = standing == Standing.READY ? Standing.INTACT : standing;
    isTrustingDisk = false;
    isUnbroken = false;
    fence = NO_FENCE;
    passingView = null;
    nonce--;
    trust.onTwin();
    Stream.of(answeredReady, answeredUnlost, asked).forEach(BitSet::clear);
  }

  /**
   * A disk that was ready is whole on its own branch, though the other holds votes that it lacks.
   */
  void onFork() {
    voteLog.markForked();
    if (hasBeenReady && !reliesOnSurvivors) {
      voteLog.markIntact();
    }
  }

  private boolean hasTwin() {
    return context.microsSince(twinMicros) < TWIN_MICROS;
  }

  /** Whether a term of ours would pass before we may vote. */
  boolean shouldResign() {
    return standing != Standing.READY && (hasUnlostQuorum() || hasTwin()) && !isUnbroken;
  }

  /** Counts an answer whose certificates we have already taken in. */
  void onAnswer(int peer, Answer answer, boolean isFromCopy) {
    if (answer.nonce() != nonce) {
      return;
    }
    trust.onAnswer(peer, answer.standing(), isFromCopy);
    if (answer.standing() != Standing.LOST) {
      answeredUnlost.set(peer);
      // A backup brings the order back too, long after the operators vouched for the disk.
      unheardSurvivors.set(peer, unheardSurvivors.get(peer) && isFromCopy);
      if (answer.standing() == Standing.READY) {
        answeredReady.set(peer);
      }
      if (answeredReady.cardinality() >= context.committee().quorum()) {
        raiseFence();
      }
    }
  }

  void onCertificate(Votes votes) {
    Ballot ballot = votes.ballot();
    if (ballot.kind() == Ballot.Kind.FINALIZE) {
      finalizedMicros = context.nowMicros();
      if (passingView == null && context.terms().passes(ballot.number(), fence)) {
        passingView = ballot.number();
      }
    }
  }

  /** Takes proof that the disk lacks a vote which our key has cast. */
  void onOldDisk(String evidence) {
    if (standing == Standing.INTACT && !isCoveredBySurvivors()) {
      isUnbroken = false;
      // Peers whose answers did for an intact disk do not for a lost one.
      fence = NO_FENCE;
      passingView = null;
      if (answeredReady.cardinality() >= context.committee().quorum()) {
        raiseFence();
      }
      becomeLost("its disk is old: " + evidence);
    }
  }

  void onTick(Progress progress) {
    if (standing == Standing.READY || hasTwin()) {
      return;
    }
    if (standing == Standing.LOST && isCoveredBySurvivors()) {
      LOG.log(Level.WARNING, "every survivor has answered, so their disks stand in for ours");
      voteLog.markCovered();
      standing = Standing.INTACT;
    }
    if (isAfterDisaster && unheardSurvivors.isEmpty() && !trust.isCopy()) {
      trust.presumeCurrent();
    }
    if (isUnbroken) {
      joinTheEpoch();
      return;
    }
    if (!hasUnlostQuorum()) {
      quorumMicros = context.nowMicros();
    }
    if (standing == Standing.INTACT && hasWaitedForReadyPeers()) {
      raiseFence();
    }
    if (passingView != null && !hasEpochEnded && progress.hasSettled(passingView)) {
      becomeReady();
    } else if (standing == Standing.INTACT && !isTrustingDisk && isNeeded(progress)) {
      LOG.log(Level.INFO, "nothing is being finalized, so voting resumes from the log on disk");
      isTrustingDisk = true;
      firstVotableView = certificates.currentView();
      raiseFence();
    } else if (context.microsSince(askedMicros) > ASK_MICROS && passingView == null) {
      ask();
      warnOfDisaster();
    }
  }

  /**
   * Only so that our first votes are not lost on those who are still moving on. Their links hold
   * frames for them, except in release 0.5.0, which is also the last that reads no nomination.
   */
  private void joinTheEpoch() {
    context.peers().send(takePeersToAsk(0), new Ask(nonce, true));
    IntPredicate isHeard =
        peer ->
            context.peers().isHeardSince(peer, startMicros)
                || context.peers().reads(peer, Message.Nomination.TAG);
    long heard = IntStream.range(0, context.committee().size()).filter(isHeard).count();
    if (heard < context.committee().quorum()) {
      quorumMicros = context.nowMicros();
    } else if (isHeard.test(context.terms().leaderOf(certificates.currentView()))
        || context.microsSince(quorumMicros) > FIRST_LEADER_MICROS) {
      becomeReady();
    }
  }

  /**
   * Liars who vote but never answer would keep us out for ever, with any peer that waits as we do.
   * These answers are enough: if our disk is current its log binds us, and if it is old we are
   * among the faulty, so that some peer with a current disk has both answered and voted.
   */
  private boolean hasWaitedForReadyPeers() {
    return context.microsSince(startMicros) > STALL_MICROS && hasUnlostQuorum();
  }

  private boolean isCoveredBySurvivors() {
    return reliesOnSurvivors && unheardSurvivors.isEmpty();
  }

  private boolean hasUnlostQuorum() {
    return answeredUnlost.cardinality() >= context.committee().quorum() - 1;
  }

  /** After a power cut everywhere, or with a third down, waiting to be ready would deadlock. */
  private boolean isNeeded(Progress progress) {
    if (hasEpochEnded) {
      return false;
    }
    if (trust.isUnvoted() || (awaitsFirstCut() && trust.needsNoWait())) {
      return hasUnlostQuorum() && progress.hasCaughtUp();
    }
    return isStalled()
        && progress.hasCaughtUp()
        && trust.holdsAfter(context.microsSince(quorumMicros));
  }

  /** Whether nothing is being finalized, though a quorum could vote. */
  private boolean isStalled() {
    return context.microsSince(finalizedMicros) > STALL_MICROS && hasUnlostQuorum();
  }

  /** Whether a handover has been followed by nothing final, as far as we have heard. */
  private boolean awaitsFirstCut() {
    return !context.committee().isFounding() && certificates.finalization() == null;
  }

  private void warnOfDisaster() {
    if (standing == Standing.LOST
        && !isAfterDisaster
        && context.microsSince(Math.max(finalizedMicros, warnedMicros)) > WARNING_MICROS
        && trust.lostPeers().size() >= context.committee().faultsMax()) {
      warnedMicros = context.nowMicros();
      LOG.log(
          Level.WARNING,
          "WAITING for a recovery or a later epoch: no quorum of this committee has its disks. This"
              + " one is lost or old, as are those of these peers: {0}",
          trust.lostPeers());
    }
  }

  private void ask() {
    askedMicros = context.nowMicros();
    Ask ask = new Ask(nonce, true);
    boolean isInDoubt = standing == Standing.INTACT && !trust.isBorneOut();
    if (fence == NO_FENCE || isInDoubt) {
      context.peers().send(takePeersToAsk(REPEATED_ASKS_MAX), ask);
    }
    if (fence != NO_FENCE && !mayVote()) {
      context.peers().send(context.terms().leaderOf(certificates.currentView()), ask);
    }
  }

  /** Those newly linked, and in turn some of the others whose answer we still need. */
  private int[] takePeersToAsk(int repeatsMax) {
    // One that was not yet ready may be so by now, which could end a wait for silent peers.
    boolean isInDoubt = !isUnbroken && !isTrustingDisk && hasUnlostQuorum() && !trust.isBorneOut();
    BitSet done = standing == Standing.LOST || isInDoubt ? answeredReady : answeredUnlost;
    int size = context.committee().size();
    int first = nextToAskAgain;
    int repeats = 0;
    IntStream.Builder peers = IntStream.builder();
    for (int i = 0; i < size; i++) {
      int peer = (first + i) % size;
      boolean isWanted = context.peers().isLinked(peer) && !done.get(peer);
      if (isWanted && !asked.get(peer)) {
        peers.add(peer);
      } else if (isWanted && repeats++ < repeatsMax) {
        peers.add(peer);
        nextToAskAgain = peer + 1;
      }
      asked.set(peer, isWanted);
    }
    return peers.build().toArray();
  }

  private void raiseFence() {
    if (fence == NO_FENCE) {
      fence = context.terms().fenceAfter(certificates.currentView());
    }
  }

  private void becomeReady() {
    if (standing == Standing.LOST) {
      voteLog.markIntact();
    }
    standing = Standing.READY;
    hasBeenReady = true;
    LOG.log(Level.INFO, Warnings.READY_NOTICE + "{0,number,#}", certificates.currentView());
  }

  private void becomeLost(String reason) {
    LOG.log(Level.WARNING, Warnings.LOST_NOTICE + "{0}", reason);
    voteLog.markLost();
    standing = Standing.LOST;
  }
}
