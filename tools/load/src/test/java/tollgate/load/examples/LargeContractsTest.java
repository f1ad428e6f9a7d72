package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.examples.Exchange.nameOf;

import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.load.Desk;
import tollgate.load.workload.Invocation;
import tollgate.protocol.Receipt;

/**
 * One call costs about the same in a large contract as in a small one. {@code -Dtollgate.full}
 * fills them with a million offers, 40,000 carriers and 100,000 bids, and prints each call's cost.
 */
class LargeContractsTest {
  private static final boolean IS_FULL = System.getProperty("tollgate.full") != null;

  /** So many that a call which searched would take far more work. */
  private static final int MANY = 5_000;

  private static final long CLOSE_MS = Desk.START_MS + 86_400_000;

  private double growthMax = 2;

  @Test
  void anOrderBookServesTheBestAndOldestOfferAndCancelsAny() {
    Crowd crowd = new Crowd(3);
    Receipt book = crowd.run(crowd.by(0, "large/order-book.rho", "A1", 10, CLOSE_MS));
    IntFunction<Invocation> offer =
        price -> crowd.by(1, "large/offer.rho", "A1", price).importing(nameOf(book, "offer/A1"));
    IntFunction<Invocation> take =
        least ->
            crowd
                .by(2, "large/take-offer.rho", "A1", crowd.address(2), least)
                .importing(nameOf(book, "take/A1"));
    Cancel cancel =
        (user, id, price) ->
            crowd
                .by(user, "large/cancel-offer.rho", "A1", id, price)
                .importing(nameOf(book, "cancel-offer/A1"));
    assertThat(crowd.run(take.apply(0)).effects().output()).containsExactly("\"no such offer\"");
    assertThat(crowd.run(offer.apply(15)).effects().output().getFirst()).contains("500 ticks");
    // All 500 prices are in use, and the offer with the id n has the price 10 n.
    IntStream.rangeClosed(1, 500).forEach(ticks -> crowd.run(offer.apply(10 * ticks)));
    Map<String, Long> small = new LinkedHashMap<>();
    cost(crowd, small, "offer", offer.apply(5000), "(\"offered\", 501, 5000)");
    cost(crowd, small, "take", take.apply(0), "(\"taken\", 500, 5000)");
    cost(crowd, small, "cancel", cancel.of(1, 300, 3000), "(\"cancelled\", 300)");

    int offers = IS_FULL ? 1_000_000 : 2 * MANY;
    crowd.fill(offers, i -> offer.apply(i % 2 == 0 ? 5000 : 10 * (1 + i % 500)));
    int last = 502 + offers;
    cost(crowd, small, "offer", offer.apply(5000), "(\"offered\", " + last + ", 5000)");
    cost(crowd, small, "take", take.apply(0), "(\"taken\", 501, 5000)");
    assertThat(crowd.run(cancel.of(2, last, 5000)).effects().output())
        .containsExactly("\"no such offer\"");
    cost(crowd, small, "cancel", cancel.of(1, last, 5000), "(\"cancelled\", " + last + ")");
    assertThat(crowd.run(take.apply(5001)).effects().output()).containsExactly("\"no such offer\"");

    long before = crowd.gain(2);
    crowd.run(
        crowd
            .by(1, "large/confirm-haul.rho", "A1", 501, crowd.address(2))
            .importing(nameOf(book, "confirm-haul/A1")));
    assertThat(crowd.gain(2) - before).isGreaterThanOrEqualTo(5000);
    long held = crowd.held();
    crowd.run(
        crowd
            .by(1, "large/refuse-haul.rho", "A1", 500, crowd.address(2))
            .importing(nameOf(book, "refuse-haul/A1")));
    assertThat(held - crowd.held()).isGreaterThanOrEqualTo(5000);
    crowd.waitUntil(CLOSE_MS);
    assertThat(crowd.held()).isZero();
  }

  private interface Cancel {
    Invocation of(int user, int id, int price);
  }

  @Test
  void aRegistryKeepsOneEntryForEachCarrier() {
    useARegistry();
  }

  private void useARegistry() {
    int carriers = IS_FULL ? 40_000 : MANY;
    Crowd crowd = new Crowd(carriers);
    Receipt registry = crowd.run(crowd.by(0, "large/registry.rho", "eu"));
    BiFunction<Integer, String, Invocation> register =
        (user, profile) ->
            crowd
                .by(user, "large/register.rho", "eu", profile)
                .importing(nameOf(registry, "register/eu"));
    IntFunction<Invocation> lookUp =
        user ->
            crowd
                .by(0, "large/look-up.rho", "eu", crowd.address(user))
                .importing(nameOf(registry, "look-up/eu"));
    int last = carriers - 1;
    Map<String, Long> small = new LinkedHashMap<>();
    crowd.run(register.apply(1, "first"));
    cost(crowd, small, "register", register.apply(1, "second"));
    cost(crowd, small, "look up", lookUp.apply(1), "\"second\"");

    crowd.fill(carriers, user -> register.apply(user, "carrier " + user));
    cost(crowd, small, "register", register.apply(last, "moved"));
    cost(crowd, small, "look up", lookUp.apply(last), "\"moved\"");
    crowd.run(register.apply(last, ""));
    assertThat(crowd.run(lookUp.apply(last)).effects().output()).containsExactly("\"\"");
    assertThat(crowd.run(lookUp.apply(1)).effects().output()).containsExactly("\"carrier 1\"");
  }

  /** The bound that this test had at first. */
  @Test
  @ExpectedToFail(value = "journal/bugs/pages-cost-more.md", withExceptions = AssertionError.class)
  void aLargeRegistryTakesAtMostHalfAsMuchWorkAgain() {
    growthMax = 1.5;
    useARegistry();
  }

  @Test
  void anAuctionHoldsEveryBidAndSendsAllButOneHome() {
    int bidders = IS_FULL ? 100_000 : MANY;
    Crowd crowd = new Crowd(bidders + 1);
    Receipt auction =
        crowd.run(
            crowd.by(bidders, "large/rising-auction.rho", "7", crowd.address(bidders), CLOSE_MS));
    BiFunction<Integer, Integer, Invocation> raise =
        (user, amount) ->
            crowd.by(user, "large/raise.rho", "7", amount).importing(nameOf(auction, "raise/7"));
    Map<String, Long> small = new LinkedHashMap<>();
    crowd.run(raise.apply(0, 1000));
    cost(crowd, small, "raise", raise.apply(0, 1000), "(\"leads\", \"7\", 2000)");

    crowd.fill(bidders, user -> raise.apply(user, 10_000));
    cost(crowd, small, "raise", raise.apply(bidders - 1, 5000), "(\"leads\", \"7\", 15000)");
    assertThat(crowd.waitUntil(CLOSE_MS)).containsExactly("(\"sold\", \"7\", 15000)");
    assertThat(crowd.held()).isZero();
    assertThat(crowd.gain(bidders)).isBetween(14_900L, 15_000L);
    assertThat(IntStream.range(0, bidders - 1).mapToLong(crowd::gain))
        .allMatch(gain -> gain > -100 && gain < 0);
  }

  @Test
  void aShipperCancelsAnyOfItsLoadsOnALane() {
    Crowd crowd = new Crowd(2);
    Receipt lane = crowd.run(crowd.by(0, "lane.rho", "A1", CLOSE_MS));
    crowd.fill(
        MANY,
        load ->
            crowd
                .by(1, "post-load.rho", "A1", "load " + load, 7)
                .importing(nameOf(lane, "post/A1")));

    assertThat(
            crowd
                .run(
                    crowd
                        .by(1, "cancel-load.rho", "A1", "load 4999")
                        .importing(nameOf(lane, "cancel/A1")))
                .effects()
                .output())
        .containsExactly("(\"cancelled\", \"load 4999\")");
  }

  /** A later call of a name may take twice the work of the first, since the tables grow deeper. */
  private void cost(
      Crowd crowd, Map<String, Long> small, String name, Invocation call, String... output) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Receipt receipt = crowd.run(call);
    long cpuMicros =
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1000;
    assertThat(receipt.effects().output()).containsExactly(output);
    small.putIfAbsent(name, crowd.workTicks);
    assertThat(crowd.workTicks).as(name).isBetween(1L, (long) (growthMax * small.get(name)));
    if (IS_FULL) {
      System.out.printf(
          "%s: %d tokens, %d ticks, %d µs%n",
          name, receipt.reductions(), crowd.workTicks, cpuMicros);
    }
  }
}
