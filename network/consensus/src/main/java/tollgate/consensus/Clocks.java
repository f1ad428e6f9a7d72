package tollgate.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Our wall clock, and what peers have lately said of theirs. The others tell a leader which time a
 * quorum will vote for.
 *
 * <p>Time jumps only to what a voter's own clock has reached. But one whose clock is among the few
 * slow ones <i>carries</i> the time of final cuts forward, no faster than time passes, and votes by
 * that. So it holds nothing back when its vote is needed. One that has restarted learns how much
 * time has <i>passed</i> from its peers' monotonic clocks, which no wrong wall clock can move.
 */
final class Clocks {
  /** How far a cut's time may be ahead of a voter's clock. */
  static final long EARLY_MS = 500;

  private static final long REPORT_LIFE_MICROS = 10_000_000;

  /** A leader asks more often than this. */
  private static final long CARRIED_LIFE_MICROS = 4_000_000;

  private static final long CLOCK_MS_MAX = 1L << 48;

  private final Context context;

  /** From our monotonic clock, so that a jump of our wall clock does not move the others. */
  private final long[] offsetsMs;

  private final long[] reportedMicros;

  /** What each peer's clock is known not to have passed, however late its reports are. */
  private final long[] ceilingOffsetsMs;

  private final long[] probedMicros;

  /** The same for the times that peers carry. */
  private final long[] carriedOffsetsMs;

  private final long[] carriedMicros;

  /** Likewise. It is {@link #EARLY_MS} short, or each vote could push the next one further. */
  private long ledgerOffsetMs = Peers.LONG_AGO;

  /** The same, as each peer has told it. */
  private final long[] passedOffsetsMs;

  /** Those who have said that they are not ready, and have been in no certificate since. */
  private final BitSet abstaining = new BitSet();

  /**
   * Those who have said that they are ready, or been in a certificate, since they were last away.
   */
  private final BitSet shown = new BitSet();

  private @Nullable Cut lastTip;
  private long undeniedMicros = Peers.LONG_AGO;
  private boolean isDenied;

  Clocks(Context context) {
    this.context = context;
    offsetsMs = new long[context.committee().size()];
    reportedMicros = new long[offsetsMs.length];
    Arrays.fill(reportedMicros, Peers.LONG_AGO);
    ceilingOffsetsMs = new long[offsetsMs.length];
    Arrays.fill(ceilingOffsetsMs, CLOCK_MS_MAX);
    carriedOffsetsMs = offsetsMs.clone();
    carriedMicros = reportedMicros.clone();
    probedMicros = reportedMicros.clone();
    passedOffsetsMs = reportedMicros.clone();
  }

  void onReport(int peer, long clockMs) {
    offsetsMs[peer] = offsetOf(clockMs);
    reportedMicros[peer] = context.nowMicros();
    if (offsetsMs[peer] > ceilingOffsetsMs[peer] + EARLY_MS) {
      ceilingOffsetsMs[peer] = CLOCK_MS_MAX;
    }
  }

  /** Says that a peer's last report answered a question that we had asked so long before. */
  void onTimed(int peer, long roundTripMicros) {
    ceilingOffsetsMs[peer] = offsetsMs[peer] + roundTripMicros / 1000;
    probedMicros[peer] = context.nowMicros() - roundTripMicros;
  }

  void onStanding(int peer, Standing standing) {
    abstaining.set(peer, standing != Standing.READY);
  }

  void setShown(int peer, boolean isShown) {
    shown.set(peer, isShown);
  }

  boolean isShownToVote(int peer) {
    return peer == context.self() || (shown.get(peer) && !abstaining.get(peer));
  }

  void onVoted(BitSet voters) {
    abstaining.andNot(voters);
    shown.or(voters);
  }

  void onCarried(int peer, long timeMs) {
    carriedOffsetsMs[peer] = offsetOf(timeMs);
    carriedMicros[peer] = context.nowMicros();
  }

  /** A final cut's time, and what has passed since. It is never ahead unless that cut was. */
  long passedMs() {
    return Math.max(0, ledgerOffsetMs + context.nowMicros() / 1000);
  }

  void onPassed(long timeMs) {
    ledgerOffsetMs = Math.max(ledgerOffsetMs, offsetOf(timeMs));
  }

  /** Takes a peer's {@link #passedMs}. It counts once more have said as much than can lie. */
  void onToldPassed(int peer, long timeMs) {
    passedOffsetsMs[peer] = isDenied ? Peers.LONG_AGO : offsetOf(timeMs);
    long[] toldMs = Arrays.stream(passedOffsetsMs).sorted().toArray();
    long vouchedMs = toldMs[toldMs.length - 1 - context.committee().faultsMax()];
    ledgerOffsetMs = Math.max(ledgerOffsetMs, vouchedMs);
  }

  /** Takes the newest final cut, however old. Time that only creeps rests on no one's clock. */
  void onFinal(Cut tip) {
    if (lastTip == null || tip.timeMs() - lastTip.timeMs() > tip.height() - lastTip.height()) {
      onPassed(tip.timeMs() - EARLY_MS);
      isDenied = false;
    }
    lastTip = tip;
    dropIfDenied();
  }

  /**
   * What more clocks deny than may be faulty is carried no further, until time next jumps. Or it
   * would come back when one of them fell silent. Each must say so twice, or clocks that were slow
   * in turn would add up.
   */
  private void dropIfDenied() {
    int faultsMax = context.committee().faultsMax();
    long passedMs = passedMs();
    if (countCeilingsUnder(ledgerOffsetMs) < faultsMax
        || known().filter(member -> ceilingMs(member) < passedMs).count() <= faultsMax) {
      undeniedMicros = context.nowMicros();
    } else if (known().filter(this::hasDeniedAgain).count() > faultsMax) {
      ledgerOffsetMs = offsetOf(sortedMs(this::ceilingMs)[faultsMax] - EARLY_MS);
      Arrays.fill(passedOffsetsMs, Peers.LONG_AGO);
      isDenied = true;
    }
  }

  /** Of all peers, known or not. It reads no clock, so every tick can afford it. */
  private int countCeilingsUnder(long offsetMs) {
    int count = 0;
    for (long ceilingOffsetMs : ceilingOffsetsMs) {
      count += ceilingOffsetMs < offsetMs ? 1 : 0;
    }
    return count;
  }

  private boolean hasDeniedAgain(int member) {
    return ceilingMs(member) < passedMs()
        && (member == context.self() || probedMicros[member] > undeniedMicros);
  }

  boolean isBehindLedger() {
    return ledgerOffsetMs > offsetOf(ownMs());
  }

  /**
   * The time that we carry, if it is past our own clock. We must know a quorum's clocks, and no
   * more than may be faulty can be short of it.
   */
  OptionalLong carriedMs() {
    long[] readingsMs = isBehindLedger() ? sortedMs(this::readingMs) : new long[0];
    if (readingsMs.length < context.committee().quorum()) {
      return OptionalLong.empty();
    }
    long carriedMs = Math.min(readingsMs[context.committee().faultsMax()], passedMs());
    return carriedMs > ownMs() ? OptionalLong.of(carriedMs) : OptionalLong.empty();
  }

  long ownMs() {
    return Math.max(0, context.loop().wallMicros() / 1000);
  }

  /** Those who are linked and have reported lately, and ourselves. */
  IntStream known() {
    return IntStream.range(0, offsetsMs.length)
        .filter(
            member ->
                member == context.self()
                    || (context.microsSince(reportedMicros[member]) < REPORT_LIFE_MICROS
                        && context.peers().isLinked(member)));
  }

  /** A known member's clock, less the time that its report took to come. */
  long readingMs(int member) {
    return member == context.self() ? ownMs() : offsetsMs[member] + context.nowMicros() / 1000;
  }

  /** The most that a known member's clock can show. */
  long ceilingMs(int member) {
    return member == context.self()
        ? ownMs()
        : ceilingOffsetsMs[member] + context.nowMicros() / 1000;
  }

  /** Whether to vote for a cut's time. The least step needs no clock, so none can stop cuts. */
  boolean allowsStep(long parentMs, long timeMs) {
    return timeMs > parentMs
        && (timeMs == parentMs + 1
            || timeMs - EARLY_MS <= ownMs()
            || timeMs - EARLY_MS <= carriedMs().orElse(0));
  }

  /**
   * The time for a cut of ours: what the clocks of a quorum of voters have reached.
   *
   * @param needsEveryone whether to wait for the slowest, in case faster ones will not vote
   */
  long timeAfter(long parentMs, boolean needsEveryone) {
    long[] votersMs = voters().mapToLong(this::votingMs).sorted().toArray();
    int spare = votersMs.length - context.committee().quorum();
    long reachedMs = needsEveryone || spare < 0 ? sortedMs(this::votingMs)[0] : votersMs[spare];
    long ownMs = votingMs(context.self());
    // Reports are late by their journey, so our own clock is the better one if it is near.
    boolean isOwnNear = Math.abs(ownMs - reachedMs) <= EARLY_MS / 2;
    return Math.max(parentMs + 1, isOwnNear ? ownMs : reachedMs);
  }

  /** Whether our own clock and those of a quorum of voters have passed a time. */
  boolean havePassed(long timeMs) {
    return ownMs() > timeMs
        && voters().filter(member -> readingMs(member) > timeMs).count()
            >= context.committee().quorum();
  }

  private IntStream voters() {
    return known().filter(member -> !abstaining.get(member));
  }

  /** The time by which a known member votes. */
  private long votingMs(int member) {
    if (member == context.self()) {
      return carriedMs().orElse(ownMs());
    }
    return context.microsSince(carriedMicros[member]) < CARRIED_LIFE_MICROS
        ? Math.max(readingMs(member), carriedOffsetsMs[member] + context.nowMicros() / 1000)
        : readingMs(member);
  }

  private long[] sortedMs(IntToLongFunction clockMs) {
    return known().mapToLong(clockMs).sorted().toArray();
  }

  private long offsetOf(long clockMs) {
    return Math.min(clockMs, CLOCK_MS_MAX) - context.nowMicros() / 1000;
  }
}
