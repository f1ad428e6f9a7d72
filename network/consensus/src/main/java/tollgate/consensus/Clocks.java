package tollgate.consensus;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Our wall clock, and what peers have lately said of theirs. A voter trusts only its own. The
 * others tell a leader which time a quorum will vote for.
 */
final class Clocks {
  /** How far a cut's time may be ahead of a voter's clock. */
  static final long EARLY_MS = 500;

  private static final long REPORT_LIFE_MICROS = 10_000_000;
  private static final long CLOCK_MS_MAX = 1L << 48;

  private final Context context;

  /** From our monotonic clock, so that a jump of our wall clock does not move the others. */
  private final long[] offsetsMs;

  private final long[] reportedMicros;

  Clocks(Context context) {
    this.context = context;
    offsetsMs = new long[context.committee().size()];
    reportedMicros = new long[offsetsMs.length];
    Arrays.fill(reportedMicros, Peers.LONG_AGO);
  }

  void onReport(int peer, long clockMs) {
    offsetsMs[peer] = Math.min(clockMs, CLOCK_MS_MAX) - context.nowMicros() / 1000;
    reportedMicros[peer] = context.nowMicros();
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

  /** Whether to vote for a cut's time. The least step needs no clock, so none can stop cuts. */
  boolean allowsStep(long parentMs, long timeMs) {
    return timeMs > parentMs && (timeMs == parentMs + 1 || timeMs - EARLY_MS <= ownMs());
  }

  /**
   * The time for a cut of ours: what a quorum's clocks have reached.
   *
   * @param needsEveryone whether to wait for the slowest, in case faster ones will not vote
   */
  long timeAfter(long parentMs, boolean needsEveryone) {
    long[] readingsMs = sortedReadingsMs();
    int slowest = needsEveryone ? 0 : Math.max(0, readingsMs.length - context.committee().quorum());
    long reachedMs = readingsMs[slowest];
    long ownMs = ownMs();
    // Reports are late by their journey, so our own clock is the better one if it is near.
    boolean isOwnNear = Math.abs(ownMs - reachedMs) <= EARLY_MS / 2;
    return Math.max(parentMs + 1, isOwnNear ? ownMs : reachedMs);
  }

  /** Whether our own clock and those of a quorum have passed a time. */
  boolean havePassed(long timeMs) {
    return ownMs() > timeMs
        && known().filter(member -> readingMs(member) > timeMs).count()
            >= context.committee().quorum();
  }

  private long[] sortedReadingsMs() {
    return known().mapToLong(this::readingMs).sorted().toArray();
  }
}
