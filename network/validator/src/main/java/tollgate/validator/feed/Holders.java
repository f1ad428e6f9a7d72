package tollgate.validator.feed;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Which sources may have cuts that a node lacks. It gives no gap up while any may. */
final class Holders {
  /** For one that has said nothing since the gap was found. */
  private static final long ABSENT_WAIT_MICROS = 30_000_000;

  /** For one that has, from its first answer or its latest cuts. */
  private static final long PRESENT_WAIT_MICROS = 600_000_000;

  private final LongSupplier clock;
  private final long[] untilMicros;
  private final BitSet heard = new BitSet();
  private final BitSet emptyHanded = new BitSet();
  private final BitSet denied = new BitSet();

  Holders(LongSupplier clock, int count) {
    this.clock = clock;
    this.untilMicros = new long[count];
    Arrays.fill(untilMicros, clock.getAsLong() + ABSENT_WAIT_MICROS);
  }

  void onAnswer(int source, boolean hasCuts) {
    if (hasCuts || !heard.get(source)) {
      untilMicros[source] = clock.getAsLong() + PRESENT_WAIT_MICROS;
      denied.clear(source);
    }
    heard.set(source);
    emptyHanded.set(source, !hasCuts);
  }

  /** It has been asked for every gap, or has lied. */
  void onDenial(int source) {
    denied.set(source);
  }

  /** No silence ends the wait for a {@code likely} one, unless its last answer had no cuts. */
  boolean isAnyAwaited(IntPredicate likely) {
    return IntStream.range(0, untilMicros.length)
        .filter(it -> !denied.get(it))
        .anyMatch(
            it -> clock.getAsLong() < untilMicros[it] || (likely.test(it) && !emptyHanded.get(it)));
  }
}
