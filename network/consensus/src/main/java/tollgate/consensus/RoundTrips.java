package tollgate.consensus;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Message.Ask;

/**
 * How long it takes to hear back from a quorum, with the time that each needs to sync a vote. It is
 * measured while nothing is being finalized, and then for as long as it is long. Those whom a
 * quorum can spare cannot lengthen it.
 */
final class RoundTrips {
  /** The widest round trip for which the timeouts were chosen, and some. */
  static final long USUAL_MICROS = 300_000;

  /** Messages are promised within 10 s. A peer that takes longer than this counts as out. */
  private static final long MICROS_MAX = 30_000_000;

  /** Longer than it takes to replace a leader. */
  private static final long STALL_MICROS = 1_200_000;

  /** Longer than an idle network goes between finalizations. */
  private static final long PAUSE_MICROS = 440_000;

  /** A peer that is in reach has said something by then, if only its own probe. */
  private static final long UNHEARD_MICROS = 360_000;

  private static final long OVERDUE_MICROS = 500_000;
  private static final long ROUND_MICROS_MIN = 1_000_000;
  private static final long GAP_MICROS_MIN = 10_000;

  /** A probe's nonce counts down from here with the time, and any release sends a nonce back. */
  private static final long FIRST_NONCE = -1_000;

  private static final long NOT_ASKED = Long.MAX_VALUE;

  private final Context context;
  private final long startMicros;
  private final long[] latestMicros;
  private final long[] syncsMicros;
  private final long[] askedMicros;
  private final long[] unansweredSinceMicros;
  private int nextPeer;
  private long turns;
  private long turnMicros;
  private long finalView = -1;
  private long finalMicros;
  private long quorumMicros;

  /** What has been found since the last tick. */
  private @Nullable Boolean isCutOff;

  RoundTrips(Context context) {
    this.context = context;
    startMicros = context.nowMicros();
    latestMicros = new long[context.committee().size()];
    syncsMicros = new long[latestMicros.length];
    askedMicros = new long[latestMicros.length];
    unansweredSinceMicros = new long[latestMicros.length];
    Arrays.fill(unansweredSinceMicros, NOT_ASKED);
    nextPeer = context.self();
  }

  long quorumMicros() {
    return quorumMicros;
  }

  /**
   * Whether nothing is being finalized, and more peers than a quorum can spare have been silent
   * since a probe. In a long stall only an answer counts, since we may hear and not be heard. Where
   * links are known to be slow, neither shows anything.
   */
  boolean isCutOff() {
    long stalledMicros = context.microsSince(finalMicros);
    if (stalledMicros < PAUSE_MICROS + UNHEARD_MICROS || quorumMicros > USUAL_MICROS) {
      return false;
    }
    // A door asks for each request, and it is in a stall that those pile up.
    if (isCutOff == null) {
      isCutOff = lacksQuorumAfter(stalledMicros);
    }
    return isCutOff;
  }

  private boolean lacksQuorumAfter(long stalledMicros) {
    IntStream inReach =
        stalledMicros < STALL_MICROS + OVERDUE_MICROS
            ? inReachWithin(MICROS_MAX).filter(peer -> !isSilent(peer))
            : inReachWithin(OVERDUE_MICROS);
    return inReach.count() < context.committee().quorum();
  }

  private boolean isSilent(int peer) {
    long sinceMicros = unansweredSinceMicros[peer];
    return sinceMicros <= context.nowMicros() - UNHEARD_MICROS
        && !context.peers().isHeardSince(peer, sinceMicros);
  }

  void onTick(boolean isVoting, long newestFinalView) {
    isCutOff = null;
    if (newestFinalView != finalView || !isVoting) {
      finalView = newestFinalView;
      finalMicros = context.nowMicros();
    }
    if (context.microsSince(finalMicros) < PAUSE_MICROS && quorumMicros <= USUAL_MICROS) {
      turnMicros = context.nowMicros();
      turns = 0;
      Arrays.fill(latestMicros, 0);
      Arrays.fill(unansweredSinceMicros, NOT_ASKED);
      return;
    }
    // A stall's first round is quick, since doors admit until it has shown who is in reach.
    boolean isFirst = turns < latestMicros.length;
    long gapMicros = Math.max(GAP_MICROS_MIN, isFirst ? 0 : ROUND_MICROS_MIN / latestMicros.length);
    // After a pause of our own, the turns that we missed are not made up.
    turnMicros = Math.max(turnMicros, context.nowMicros() - gapMicros - ROUND_MICROS_MIN / 10);
    for (; context.microsSince(turnMicros) >= gapMicros; turnMicros += gapMicros) {
      nextPeer = (nextPeer + 1) % latestMicros.length;
      probe(nextPeer);
      turns++;
    }
    latestMicros[context.self()] = withSyncs(0, context.pace().syncMicros());
    if (context.microsSince(finalMicros) >= STALL_MICROS || quorumMicros > USUAL_MICROS) {
      quorumMicros = slowestNeededMicros();
    }
  }

  /** Takes the nonce of any answer, and returns its round trip if it answers a probe. */
  OptionalLong onAnswer(int peer, long nonce) {
    long syncMicros = syncsMicros[peer];
    syncsMicros[peer] = 0;
    if (nonce > FIRST_NONCE || nonce < nonceAt(askedMicros[peer])) {
      return OptionalLong.empty();
    }
    long micros = nonce - nonceAt(context.nowMicros());
    latestMicros[peer] = withSyncs(micros, syncMicros);
    unansweredSinceMicros[peer] = NOT_ASKED;
    return OptionalLong.of(micros);
  }

  static boolean isProbe(Ask ask) {
    return ask.nonce() <= FIRST_NONCE && !ask.isJoining();
  }

  /** Takes what a peer says ahead of an answer, if its disk is slow. */
  void onSlowSync(int peer, long ms) {
    syncsMicros[peer] = 1000 * Math.min(MICROS_MAX / 1000, ms);
  }

  /** A sync costs each round of votes as much as a journey does. */
  private static long withSyncs(long roundTripMicros, long syncMicros) {
    return Math.min(MICROS_MAX, roundTripMicros + 2 * syncMicros);
  }

  void probe(int peer) {
    if (peer != context.self() && context.peers().isLinked(peer)) {
      askedMicros[peer] = context.nowMicros();
      unansweredSinceMicros[peer] = Math.min(unansweredSinceMicros[peer], askedMicros[peer]);
      context.peers().send(peer, new Ask(nonceAt(askedMicros[peer]), /* isJoining= */ false));
    }
  }

  private long nonceAt(long momentMicros) {
    return FIRST_NONCE - (momentMicros - startMicros);
  }

  private IntStream inReachWithin(long micros) {
    return IntStream.range(0, latestMicros.length)
        .filter(context.peers()::isLinked)
        .filter(peer -> unansweredSinceMicros[peer] > context.nowMicros() - micros);
  }

  /** One that has yet to answer counts as quick. With no quorum up, no timeout would help. */
  private long slowestNeededMicros() {
    return inReachWithin(MICROS_MAX)
        .mapToLong(peer -> latestMicros[peer])
        .sorted()
        .skip(context.committee().quorum() - 1L)
        .findFirst()
        .orElse(0);
  }
}
