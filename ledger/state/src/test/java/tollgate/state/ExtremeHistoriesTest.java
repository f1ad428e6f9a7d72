package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * No final cut may halt a ledger, however its limits meet. To search further, on all cores, set
 * {@code tollgate.firstSeed} and {@code tollgate.histories}. One history is about 100 cuts.
 */
class ExtremeHistoriesTest {
  private final Map<String, Long> met = new ConcurrentSkipListMap<>();
  private final Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  @Test
  void nothingThrowsEachGetsOneAnswerAndAllLedgersAgree() {
    long first = Long.getLong("tollgate.firstSeed", 0);
    long count = Long.getLong("tollgate.histories", 40);

    LongStream.range(first, first + count).parallel().forEach(this::play);

    System.out.println(met);
    failures.forEach((seed, why) -> System.out.println("seed " + seed + ": " + why));
    if (!failures.isEmpty()) {
      throw new AssertionError("seeds " + failures.keySet(), failures.values().iterator().next());
    }
    assertThat(met).containsKeys("queue", "EXECUTED", "FAULTED", "FOLLOW_UP", "short-of-funds");
  }

  /** Its first cuts queue plain calls and run none, so only the clock differs from the genesis. */
  @Test
  void aReopenedLedgerHasTheClockOfOneThatHasRunNothing() {
    play(1102);

    assertThat(failures).isEmpty();
  }

  private void play(long seed) {
    try {
      new ExtremeHistory(seed, what -> met.merge(what, 1L, Long::sum)).play();
    } catch (RuntimeException | AssertionError e) {
      failures.put(seed, e);
    }
  }
}
