package tollgate.validator.feed;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import tollgate.protocol.Keeping;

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
  private final BitSet liars = new BitSet();

  Holders(LongSupplier clock, int count) {
    this.clock = clock;
    this.untilMicros = new long[count];
    Arrays.fill(untilMicros, clock.getAsLong() + ABSENT_WAIT_MICROS);
  }

  void onAnswer(int source, boolean hasCuts) {
    if (hasCuts || !heard.get(source)) {
      untilMicros[source] = clock.getAsLong() + PRESENT_WAIT_MICROS;
      denied.clear(source);
      liars.clear(source);
    }
    heard.set(source);
    emptyHanded.set(source, !hasCuts);
  }

  /** It has been asked for every gap. */
  void onDenial(int source) {
    denied.set(source);
  }

  void onLie(int source) {
    liars.set(source);
  }

  /** A source is no longer named once it has lied, or while its last answer had no cuts. */
  Keeping keeping(IntPredicate isNamed, int goneMin) {
    return Keeping.of(
        IntStream.range(0, untilMicros.length)
            .mapToObj(
                it ->
                    new Keeping.Word(
                        saidBy(it), isNamed.test(it) && !emptyHanded.get(it) && !liars.get(it)))
            .toList(),
        goneMin);
  }

  private Keeping saidBy(int source) {
    if (denied.get(source)) {
      return Keeping.GONE;
    }
    if (liars.get(source) || clock.getAsLong() >= untilMicros[source]) {
      return Keeping.NO_WORD;
    }
    return heard.get(source) && !emptyHanded.get(source) ? Keeping.HAS : Keeping.NOT_YET;
  }
}
