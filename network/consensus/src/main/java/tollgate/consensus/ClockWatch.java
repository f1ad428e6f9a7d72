package tollgate.consensus;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Asks peers in turn for their clocks, times the answers, and says in the log when clocks are
 * wrong.
 */
final class ClockWatch {
  private static final System.Logger LOG = System.getLogger(ClockWatch.class.getName());

  /** How often a validator that needs everyone's clock asks each. */
  private static final long ROUND_MICROS = 3_000_000;

  /** The answers also set the pace of cuts, which must follow a load that comes and goes. */
  private static final long STRAINED_ASK_MICROS = 100_000;

  private static final long IDLE_ASK_MICROS = 1_000_000;
  private static final long REVIEW_MICROS = 1_000_000;
  private static final long REPEAT_MICROS = 60_000_000;
  private static final long PEER_OFF_MS = 2_000;

  /** The time of a final cut is a little old, and more so under faults. */
  private static final long LEDGER_OFF_MS = 5_000;

  private static final int REVIEWS_OFF_MIN = 3;
  private static final long NOT_ASKED = Long.MAX_VALUE;
  private static final int NAMED_MAX = 10;

  /** So that a tick costs no more in a large committee. All are seen within any restart's time. */
  private static final int LOOKS_PER_TICK = 32;

  /** Marks an answer whose clock is the time that its sender {@link Clocks#carriedMs carries}. */
  private static final long CARRIED_NONCE = -3;

  /** Marks one whose clock is the time that its sender knows to have {@link Clocks#passedMs}. */
  private static final long PASSED_NONCE = -4;

  /** Marks one whose clock is how long its sender's {@link Pace#syncMicros syncs} take. */
  private static final long SYNC_NONCE = -5;

  private static final long SLOW_SYNC_MS = 50;

  private final Context context;
  private final Order order;
  private final Clocks clocks;
  private final Placement placement;
  private final RoundTrips roundTrips;
  private final Deque<Integer> turns;
  private final long[] askedMicros;

  /** When each peer was sent the second of the polls that it has not answered. */
  private final long[] askedAgainMicros;

  private long lastAskMicros;
  private long reviewedMicros;
  private long reviewedOwnMs;
  private long reviewedView;
  private long loggedMicros = Peers.LONG_AGO;
  private boolean wasCarrying;
  private int reviewsOff;
  private int lookedAt;
  private long leadMs;
  private List<Integer> differing = List.of();

  ClockWatch(Context context, Order order, Placement placement) {
    this.placement = placement;
    this.context = context;
    this.order = order;
    this.clocks = order.clocks();
    roundTrips = new RoundTrips(context);
    askedMicros = new long[context.committee().size()];
    Arrays.fill(askedMicros, NOT_ASKED);
    askedAgainMicros = askedMicros.clone();
    turns =
        LeaderOrder.scattered(
            IntStream.range(0, askedMicros.length).boxed().toList(), context.self());
    lastAskMicros = context.nowMicros();
    reviewedMicros = lastAskMicros;
    reviewedOwnMs = clocks.ownMs();
    reviewedView = order.chain().tip().cut().view();
  }

  /** The peers whose clocks are seconds from ours. */
  List<Integer> differing() {
    return differing;
  }

  /** The peers that have not shown that they vote, since they last had no link or were silent. */
  List<Integer> out() {
    List<Integer> out = new ArrayList<>(0);
    long now = context.nowMicros();
    for (int peer = 0; peer < askedMicros.length; peer++) {
      if (isAway(peer, now) || !clocks.isShownToVote(peer)) {
        out.add(peer);
      }
    }
    return Collections.unmodifiableList(out);
  }

  private boolean isAway(int peer, long nowMicros) {
    return !context.peers().isLinked(peer) || isSilent(peer, nowMicros - ROUND_MICROS);
  }

  /**
   * Its last frames may have come after the poll set out. One that hears nothing may still send.
   */
  private boolean isSilent(int peer, long sinceMicros) {
    return (peer != context.self() && askedAgainMicros[peer] < sinceMicros)
        || (askedMicros[peer] < sinceMicros && !context.peers().isHeardSince(peer, sinceMicros));
  }

  boolean isCutOff() {
    return roundTrips.isCutOff();
  }

  /** How far our clock is ahead of the time of new cuts, or 0 if it is near. */
  long leadMs() {
    return leadMs;
  }

  void onAsk(int peer, Message.Ask ask) {
    boolean isPoll = ask.equals(Message.Ask.POLL);
    if (isPoll) {
      clocks
          .carriedMs()
          .ifPresent(timeMs -> context.peers().reply(peer, telling(CARRIED_NONCE, timeMs)));
    }
    long syncMs = context.pace().syncMicros() / 1000;
    if (syncMs > SLOW_SYNC_MS && RoundTrips.isProbe(ask)) {
      context.peers().reply(peer, telling(SYNC_NONCE, syncMs));
    }
    boolean mayLackTime = ask.isJoining() || (isPoll && leadMs > 0);
    if (mayLackTime && order.chain().tip().height() > 0) {
      context.peers().reply(peer, telling(PASSED_NONCE, clocks.passedMs()));
    }
  }

  void onAnswer(int peer, Message.Answer answer) {
    if (answer.nonce() == CARRIED_NONCE) {
      clocks.onCarried(peer, answer.clockMs());
    } else if (answer.nonce() == PASSED_NONCE) {
      clocks.onToldPassed(peer, answer.clockMs());
    } else if (answer.nonce() == SYNC_NONCE) {
      roundTrips.onSlowSync(peer, answer.clockMs());
    } else {
      clocks.onReport(peer, answer.clockMs());
      clocks.setShown(peer, answer.standing() == Standing.READY);
      roundTrips.onAnswer(peer, answer.nonce()).ifPresent(micros -> clocks.onTimed(peer, micros));
      if (answer.nonce() == Message.Ask.POLL.nonce()) {
        clocks.onStanding(peer, answer.standing());
        onPolled(peer);
      }
    }
  }

  /** Polls share a nonce, so only a probe can tell a slow clock from a late answer. */
  private void onPolled(int peer) {
    if (askedMicros[peer] != NOT_ASKED) {
      placement.onRoundTrip(peer, context.microsSince(askedMicros[peer]));
      askedMicros[peer] = NOT_ASKED;
      askedAgainMicros[peer] = NOT_ASKED;
      if (aheadMs(peer) < -PEER_OFF_MS || clocks.readingMs(peer) < clocks.passedMs()) {
        roundTrips.probe(peer);
      }
    }
  }

  void onTick(boolean isVoting) {
    clocks.onFinal(order.chain().tip().cut());
    retractIfCarryingEnded();
    long now = context.nowMicros();
    for (int i = Math.min(askedMicros.length, LOOKS_PER_TICK); i > 0; i--) {
      lookedAt = (lookedAt + 1) % askedMicros.length;
      if (isAway(lookedAt, now)) {
        clocks.setShown(lookedAt, false);
      }
    }
    roundTrips.onTick(isVoting, order.certificates().finalView());
    context.pace().onQuorumRoundTrip(roundTrips.quorumMicros());
    long gapMicros = ROUND_MICROS / askedMicros.length;
    gapMicros = context.pace().isStrained() ? Math.min(gapMicros, STRAINED_ASK_MICROS) : gapMicros;
    gapMicros = needsAllClocks() ? gapMicros : Math.max(gapMicros, IDLE_ASK_MICROS);
    lastAskMicros = Math.max(lastAskMicros, context.nowMicros() - gapMicros - ROUND_MICROS / 30);
    while (isVoting && context.microsSince(lastAskMicros) >= gapMicros) {
      lastAskMicros += gapMicros;
      askNext();
    }
    if (context.microsSince(reviewedMicros) >= REVIEW_MICROS) {
      review();
    }
  }

  /** Or the coming leaders would go on proposing times that we no longer vote for. */
  private void retractIfCarryingEnded() {
    boolean isCarrying = clocks.carriedMs().isPresent();
    if (wasCarrying && !isCarrying) {
      long term = context.terms().termOf(order.certificates().currentView());
      for (int i = 0; i <= Terms.NOTICE_TERMS; i++) {
        int leader = context.terms().leaderOfTerm(term + i);
        context.peers().send(leader, telling(CARRIED_NONCE, clocks.ownMs()));
      }
    }
    wasCarrying = isCarrying;
  }

  /** No one reads the standing in an answer that it did not ask for. */
  private static Message telling(long nonce, long timeMs) {
    return new Message.Answer(nonce, Standing.LOST, List.of(), timeMs);
  }

  /** The coming leaders do, whoever suspects that the leader holds time back, and the slow. */
  private boolean needsAllClocks() {
    return context.terms().leadsSoon(context.self(), order.certificates().currentView())
        || leadMs > 0
        || clocks.isBehindLedger();
  }

  private void askNext() {
    int peer = turns.remove();
    turns.add(peer);
    if (context.peers().isLinked(peer)) {
      long[] notedMicros = askedMicros[peer] == NOT_ASKED ? askedMicros : askedAgainMicros;
      notedMicros[peer] = Math.min(notedMicros[peer], context.nowMicros());
      context.peers().send(peer, Message.Ask.POLL);
    }
  }

  private void review() {
    long ownMs = clocks.ownMs();
    long jumpMs = ownMs - reviewedOwnMs - context.microsSince(reviewedMicros) / 1000;
    if (Math.abs(jumpMs) > PEER_OFF_MS) {
      warn("this validator's clock has jumped " + describe(jumpMs, "forward", "back"));
    }
    reviewedOwnMs = ownMs;
    reviewedMicros = context.nowMicros();
    List<Integer> differed = differing;
    long ledMs = leadMs;
    differing = clocks.known().filter(peer -> errorMs(peer) != 0).boxed().toList();
    measureLead(ownMs);
    boolean isNews = !differed.containsAll(differing) || Long.signum(ledMs) != Long.signum(leadMs);
    long quietMicros = isNews ? 3 * REVIEW_MICROS : REPEAT_MICROS;
    if (differing.isEmpty() && leadMs == 0) {
      if (!differed.isEmpty() || ledMs != 0) {
        LOG.log(Level.INFO, "the clocks agree again");
      }
    } else if (context.microsSince(loggedMicros) >= quietMicros) {
      loggedMicros = context.nowMicros();
      report();
    } else if (isNews) {
      loggedMicros = Math.min(loggedMicros, context.nowMicros() + quietMicros - REPEAT_MICROS);
    }
  }

  /** Only while cuts keep coming, and for a few seconds, since the first after a stall are old. */
  private void measureLead(long ownMs) {
    Cut tip = order.chain().tip().cut();
    boolean isMoving = tip.view() > reviewedView && order.chain().isLinkedUp();
    boolean isOff = Math.abs(ownMs - tip.timeMs()) > LEDGER_OFF_MS;
    reviewsOff = isMoving && isOff ? reviewsOff + 1 : 0;
    if (!isOff || reviewsOff >= REVIEWS_OFF_MIN) {
      leadMs = isOff ? ownMs - tip.timeMs() : 0;
    }
    reviewedView = tip.view();
  }

  private long errorMs(int peer) {
    long aheadMs = aheadMs(peer);
    boolean isSlow = clocks.ceilingMs(peer) - clocks.ownMs() < -PEER_OFF_MS;
    return aheadMs > PEER_OFF_MS || isSlow ? aheadMs : 0;
  }

  private long aheadMs(int peer) {
    return clocks.readingMs(peer) - clocks.ownMs();
  }

  private void report() {
    if (leadMs != 0) {
      warn(
          "this validator's clock is %s the time of new cuts. That time waits for a quorum's clocks"
                  .formatted(describe(leadMs, "ahead of", "behind"))
              + " and never goes back");
    }
    if (!differing.isEmpty()) {
      warn(
          "%d of the %d clocks that this validator has read differ from its own: %s"
              .formatted(
                  differing.size(),
                  clocks.known().count() - 1,
                  differing.stream()
                      .limit(NAMED_MAX)
                      .map(i -> "validator " + i + " is " + describe(errorMs(i), "ahead", "behind"))
                      .collect(Collectors.joining(", "))));
    }
  }

  private static String describe(long ms, String ifPositive, String ifNegative) {
    return Math.round(Math.abs(ms) / 1e3) + " s " + (ms > 0 ? ifPositive : ifNegative);
  }

  private static void warn(String trouble) {
    LOG.log(Level.WARNING, "clock trouble: " + trouble);
  }
}
