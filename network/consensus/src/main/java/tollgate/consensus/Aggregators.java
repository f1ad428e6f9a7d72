package tollgate.consensus;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The few validators, drawn anew for each term, who hear appeals first and send everyone the
 * certificates that they make of them. So a change of leader needs no round from all to all. The
 * next leader is one of them, and so loses no time.
 */
final class Aggregators {
  /** With a third of the committee down, all of them are down in one term of 6,500. */
  static final int COUNT = 8;

  private Aggregators() {}

  /** Those of the term that holds a view. */
  static int[] of(Terms terms, int committeeSize, long view) {
    long term = terms.termOf(view);
    int nextLeader = terms.scheduledFor(term + 1);
    return IntStream.concat(IntStream.of(nextLeader), drawn(term, committeeSize))
        .distinct()
        .limit(Math.min(COUNT, committeeSize))
        .toArray();
  }

  /** Members without end, the same for everyone. */
  static IntStream drawn(long term, int committeeSize) {
    return new SplittableRandom(term).ints(0, committeeSize);
  }

  static boolean includeUs(Context context, long view) {
    return context.usesRelays()
        && Arrays.stream(of(context.terms(), context.committee().size(), view))
            .anyMatch(aggregator -> aggregator == context.self());
  }
}
