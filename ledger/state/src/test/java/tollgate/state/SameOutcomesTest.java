package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Receipt;

/**
 * Waiting changes no outcome. Each history runs on a ledger whose cuts hold everything, and on one
 * whose cuts are tiny. {@code -Dtollgate.seeds=N} runs more of them, from {@code
 * tollgate.firstSeed} on.
 */
class SameOutcomesTest {
  private static final CutLimits STANDARD = CutLimits.STANDARD;

  private static final Budget HUGE =
      new Budget(16_000, 16_000, 25_000_000, 11_500_000, 1_000, 100_000)
          .within(
              new CutLimits(
                  new CutLimits.Size(2048, 256, 1L << 40, 1L << 40, 1L << 39, 0, 32_000),
                  STANDARD.runs(),
                  STANDARD.waiting()));

  /** Its share for timers must still load all the services, or they would lose their times. */
  private static final Budget TINY =
      new Budget(1_000, 16_000, 16_000, 115_000, 1_000, 100_000)
          .within(
              new CutLimits(
                  new CutLimits.Size(12, 4, 1_600_000, 1_600_000, 50_000, 20_000, 32_000),
                  new CutLimits.Runs(STANDARD.runs().slow(), 3),
                  STANDARD.waiting()));

  static LongStream seeds() {
    long first = Long.getLong("tollgate.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("tollgate.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyCallTimerCancelAndEndGoesTheSameWay(long seed) {
    Exchange tiny = exchange(Edition.NEWEST, TINY);

    assertThat(outcomes(seed, tiny))
        .containsExactlyElementsOf(outcomes(seed, exchange(Edition.NEWEST, HUGE)));
    assertThat(tiny.receipts).filteredOn(Receipt::isQueued).hasSizeGreaterThan(100);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/waiting-messages-make-timers-late.md",
      withExceptions = AssertionError.class)
  void evenIfAServiceHasManyMessagesWaiting() {
    assertThat(outcomes(310, exchange(Edition.NEWEST, TINY)))
        .containsExactlyElementsOf(outcomes(310, exchange(Edition.NEWEST, HUGE)));
  }

  @Test
  void underRules8TheyDidNot() {
    assertThat(outcomes(1, exchange(Edition.RULES_8, TINY)))
        .isNotEqualTo(outcomes(1, exchange(Edition.RULES_8, HUGE)));
  }

  private static List<String> outcomes(long seed, Exchange exchange) {
    return new RacingHistory(seed, exchange).outcomes();
  }

  private static Exchange exchange(Edition rules, Budget budget) {
    return new Exchange(rules, budget, Exchange.FUEL, Tariff.DEVELOPMENT)
        .copyingOneCutIn(budget.equals(TINY) ? 7 : Integer.MAX_VALUE);
  }
}
