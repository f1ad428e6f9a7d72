package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.examples.Exchange.by;
import static tollgate.load.examples.Exchange.nameOf;
import static tollgate.load.examples.Exchange.wallet;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.load.workload.Example;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;

class SponsorTest {
  private static final int SPONSOR = 0;
  private static final Purse CALLERS_PURSE = DevelopmentPurses.purse(1, 0);

  private final Exchange exchange = new Exchange();
  private final Receipt service =
      exchange.run(
          by(SPONSOR, Example.SPONSOR)
              .arguments("miles", 3_000, 1_000, exchange.inMs(10_000))
              .purse(wallet(SPONSOR)));

  @Test
  void theCallerPaysTheSameForAnyRoute() {
    assertThat(quote(legs(2))).containsExactly("(\"miles\", 3)");
    long forShort = -exchange.gain(CALLERS_PURSE);
    assertThat(quote(legs(40))).containsExactly("(\"miles\", 820)");
    long forLong = -exchange.gain(CALLERS_PURSE) - forShort;
    // Only unwrapping the longer argument costs the caller more.
    assertThat(forLong - forShort).isLessThan(10);

    exchange.after(10_000);
    assertThat(exchange.gain(SPONSOR)).isBetween(-180L, -42L);
    exchange.assertNothingLeftOf(service);
  }

  @Test
  void neitherALongRouteNorABadOneBreaksTheService() {
    assertThat(quote(legs(1_000))).containsExactly("\"the route is too long\"");
    assertThat(quote(List.of(1, "two"))).containsExactly("\"a leg is not a number\"");
    assertThat(quote(legs(1))).containsExactly("(\"miles\", 1)");
  }

  @Test
  void aQuoteTakesFromTheBudgetOnlyWhatItsRouteNeeds() {
    // An empty route needs 6 of the 3,000.
    for (int i = 0; i < 500; i++) {
      assertThat(quote(legs(0))).containsExactly("(\"miles\", 0)");
    }
    assertThat(quote(legs(0))).containsExactly("\"the budget is spent\"");
  }

  private static List<Integer> legs(int count) {
    return IntStream.rangeClosed(1, count).boxed().toList();
  }

  private List<String> quote(List<?> legs) {
    return exchange.outputOf(
        by(1, Example.QUOTE).arguments("miles", legs).importing(nameOf(service, "quote/miles")));
  }
}
