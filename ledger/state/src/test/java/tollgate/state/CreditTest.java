package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.wallet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.Receipt;

/** Runs that outgrow their deposits wait, hold up no one, and fill the disk only slowly. */
class CreditTest {
  private static final long PRICE = 1000;
  private static final long RICH = 1L << 50;
  private static final long CAPACITY_BYTES = 4 << 20;
  private static final long LENT_BYTES_PER_SECOND = 16 << 10;
  private static final int HOG = 7;
  private static final int STRANGER = 20;

  /** It reaches a contract that copies by an open name, so its deposit cannot foresee that. */
  private static final String SMUGGLER = "param text: String\n@\"copy\"!(text)";

  private static final String COPIER =
      """
      contract @"copy"(@t: String) = { @"a"!(t) | @"b"!(t) | @"c"!(t) | @"d"!(t) | @"e"!(t) }""";

  private static final String RECURSION_IN_A_SLOT =
      """
      new down, top, stdout(`rho:io:stdout`) in {
        contract down(@i: Nat, up) = {
          if (i > 0) { new k in { down!(i - 1, *k) | for (@v <- k) { up!(v + 1) } } } else { up!(0) }
        } |
        let @fuel <- draw(payer, 50000) in {% down!(200, *top) | for (@v <- top) { stdout!(v) } %}[fuel] else { Nil }
      }""";

  private Exchange exchange = exchangeOf(PRICE);

  @ParameterizedTest
  @ValueSource(
      strings = {
        RECURSION_IN_A_SLOT,
        // Branches whose order shows in the output.
        """
        new go, stdout(`rho:io:stdout`) in {
          contract go(@n: Nat, @who) = { if (n > 0) { @n!(who) | stdout!(who) | go!(n - 1, who) } } |
          let @fuel <- draw(payer, 50000) in {% go!(40, "a") | go!(30, "b") | go!(20, "c") %}[fuel] else { Nil }
        }""",
        // An escrow that opens purses.
        """
        new go, hash(`rho:crypto:sha256Hash`), stdout(`rho:io:stdout`) in {
          contract go(@n: Nat, @s: Stack) = { if (n > 0) { new k in { hash!(n.toByteArray(), *k) |
            for (@to <- k) { split s at 1 into one, rest { deposit(one, to) | go!(n - 1, rest) } else { Nil } } } } else { stdout!(count(s)) } } |
          let @fuel <- draw(payer, 50000) in { let @pot <- draw(payer, 307) in {% go!(300, pot) %}[fuel] else { Nil } }
        }"""
      })
  void aRunThatOutgrowsItsDepositWaitsAndEndsAsInAnEmptyLedger(String source) {
    Receipt alone = finish(exchange.deploy(1, source));
    exchange = exchangeOf(PRICE);
    useUpTheUnpaidEighth();
    IntStream.range(0, 10).forEach(_ -> exchange.cut(smuggler()));
    long fromMs = exchange.nowMs;
    Receipt crowded = finish(exchange.deploy(1, source));

    assertThat(exchange.nowMs - fromMs).isGreaterThan(1000);
    assertThat(exchange.receipts).flatMap(Exchange::faults).isEmpty();
    assertThat(crowded.effects().output()).isNotEmpty().isEqualTo(alone.effects().output());
    assertThat(crowded.reductions()).isEqualTo(alone.reductions());
    assertThat(crowded.charge().paid()).isEqualTo(alone.charge().paid());
  }

  @Test
  void unpaidStateGrowsEverMoreSlowlyAndRefusesNoOneWhoPays() {
    useUpTheUnpaidEighth();
    List<Long> grown = new ArrayList<>();
    exchange.withoutChecks();
    exchange.cutOf(List.of(Stream.generate(this::hog).limit(8).toList()));
    for (int period = 0; period < 4; period++) {
      long before = unpaidBytes();
      pass(600_000);
      grown.add(unpaidBytes() - before);
    }

    assertThat(grown).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(grown.getFirst()).isLessThan(600 * LENT_BYTES_PER_SECOND / 3);
    assertThat(unpaidBytes())
        .isBetween(CAPACITY_BYTES / 2 - (4 << 10), CAPACITY_BYTES / 2 + (64 << 10));
    assertThat(exchange.cut(exchange.auction("lot", 1000)).receipts())
        .filteredOn(receipt -> receipt.status().isFinal())
        .extracting(Receipt::status)
        .containsExactly(Receipt.Status.EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "contract copy(@n: Int) = { for (@all <- log) { kept!(all) | log!(all) | stdout!(n) } }",
        "for (@n: Int <= copy & @all <= log) { kept!(all) | log!(all) | stdout!(n) }"
      })
  void aCallThatWaitsForRoomLeavesTheContractItsState(String copying) {
    String source =
        """
        new copy, note, log, kept, stdout(`rho:io:stdout`) in {
          publish copy | publish note | log!([]) | @"copies"!(*kept) | %s |
          contract note(@text: String) = {
            for (@all <- log) { try { log!(all ++ [text]) | stdout!(all.length()) } else { log!(all) } }
          }
        }"""
            .formatted(copying);
    CheckedCut.Entry log = exchange.deploy(0, source);
    finish(log);
    finish(call(1, log, "note", "note!(\"" + "x".repeat(50_000) + "\")"));
    useUpTheUnpaidEighth();
    CheckedCut.Entry copy = call(2, log, "copy", "copy!(9)");
    exchange.cut(copy);

    Receipt noted = exchange.cut(call(3, log, "note", "note!(\"y\")")).receipts().getFirst();
    assertThat(noted.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(noted.effects().output()).containsExactly("1");
    assertThat(exchange.isAnswered(copy)).isFalse();
    assertThat(finish(copy).effects().output()).containsExactly("9");
    assertThat(exchange.receipts).flatMap(Exchange::faults).isEmpty();
  }

  /** Ten have places in memory, and the rest wait on disk. */
  @Test
  void howeverManyRunsWaitForRoomNoneFaultsAndOthersAreServed() {
    Budget fortyPlaces = new Budget(1_000, 16_000, 250_000, 115_000, 1_000, 40, 100);
    exchange = new Exchange(fortyPlaces, RICH, new Tariff(PRICE, CAPACITY_BYTES));
    useUpTheUnpaidEighth();
    List<CheckedCut.Entry> crowd =
        Stream.generate(() -> exchange.sendTo(3, SMUGGLER, new Data.Text("x".repeat(2_000))))
            .limit(50)
            .toList();
    exchange.cutOf(List.of(crowd));
    pass(150);

    assertThat(exchange.ledger.sizes().running()).isEqualTo(51);
    assertThat(exchange.dryRun(smuggler()).status()).isEqualTo(Receipt.Status.RUNNING);
    assertThat(finish(exchange.auction("lot", 1000)).status()).isEqualTo(Receipt.Status.EXECUTED);
    long fromMs = exchange.nowMs;
    finish(exchange.sendTo(4, SMUGGLER, new Data.Text("x".repeat(2_000))));
    assertThat(exchange.nowMs - fromMs).as("another payer's wait").isLessThan(6_000);
    while (exchange.ledger.sizes().running() > 0) {
      assertThat(exchange.nowMs - fromMs).isLessThan(300_000);
      pass(1_000);
    }
    assertThat(crowd).map(exchange::fate).containsOnly("EXECUTED");
    assertThat(exchange.receipts).flatMap(Exchange::faults).isEmpty();
  }

  @Test
  void aDryRunThatLacksRoomSaysThatItCannotTell() {
    useUpTheUnpaidEighth();

    assertThat(exchange.dryRun(smuggler()).status()).isEqualTo(Receipt.Status.RUNNING);
    exchange.cut();
  }

  @Test
  void aRunThatBurnsAsMuchAsItWouldHavePutUpDoesNotWait() {
    exchange = exchangeOf(1);
    useUpTheUnpaidEighth();
    IntStream.range(0, 10).forEach(_ -> exchange.cut(smuggler()));
    long fromMs = exchange.nowMs;

    assertThat(finish(exchange.deploy(1, RECURSION_IN_A_SLOT)).effects().output())
        .containsExactly("200");
    assertThat(exchange.nowMs - fromMs).isLessThan(500);
  }

  @Test
  void depositsThatWentHomeLetNoRunKeepMoreUnpaid() {
    useUpTheUnpaidEighth();
    String fill =
        "new go in { go!(100) | contract go(@n) = { if (n > 0) { @0!(n) | go!(n - 1) } } }";
    finish(exchange.deploy(1, fill));
    exchange.settle();
    long unpaid = unpaidBytes();
    long fromMs = exchange.nowMs;
    String swap =
        """
        new take, put in {
          contract take(@n: Nat) = { if (n > 0) { for (_ <- @0) { take!(n - 1) } } else { put!(100) } } |
          contract put(@n: Nat) = { if (n > 0) { @1!(n) | put!(n - 1) } } |
          let @fuel <- draw(payer, 5000) in {% take!(100) %}[fuel] else { Nil }
        }""";
    finish(exchange.sendTo(2, swap));

    long lentBytes = LENT_BYTES_PER_SECOND * (1000 + exchange.nowMs - fromMs) / 1000;
    assertThat(unpaidBytes() - unpaid).isLessThan(lentBytes);
  }

  @Test
  void anAuctionClosesOnTimeWhileOthersWaitForRoom() {
    CheckedCut.Entry auction = exchange.auction("lot", 5_000, wallet(STRANGER));
    finish(auction);
    useUpTheUnpaidEighth();
    exchange.cutOf(List.of(Stream.generate(this::hog).limit(8).toList()));
    finish(exchange.bid(1, "lot", auction, 7));
    pass(5_000);

    assertThat(exchange.money(STRANGER)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noExampleWaitsForRoom(int seed) {
    exchange = new Exchange(Budget.DEFAULT, RICH, new Tariff(PRICE, 16 << 20));
    useUpTheUnpaidEighth();
    exchange.settle();
    long unpaid = unpaidBytes();
    RandomHistory history = new RandomHistory(exchange, new Random(seed));
    List<Receipt> receipts = new ArrayList<>();
    for (int cut = 0; cut < 60; cut++) {
      List<CheckedCut.Entry> entries = Stream.generate(history::honest).limit(16).toList();
      receipts.addAll(exchange.cutOf(List.of(entries)).receipts());
    }

    assertThat(receipts)
        .hasSizeGreaterThan(900)
        .flatMap(Exchange::faults)
        .doesNotContain("no-room");
    assertThat(unpaidBytes()).isEqualTo(unpaid);
  }

  /** Leaves one smuggler waiting. */
  private void useUpTheUnpaidEighth() {
    finish(exchange.deploy(HOG, COPIER));
    long limit = exchange.ledger.storageUse().orElseThrow().tariff().unpaidBytesMax();
    while (unpaidBytes() <= limit) {
      finish(smuggler());
    }
    exchange.cut(smuggler());
  }

  private CheckedCut.Entry smuggler() {
    return exchange.sendTo(HOG, SMUGGLER, new Data.Text("x".repeat(20_000)));
  }

  private CheckedCut.Entry hog() {
    String source =
        """
        new go in {
          contract go(@n: Nat) = { if (n > 0) { @n!(n) | go!(n - 1) } } |
          let @fuel <- draw(payer, 9000000) in {% go!(1000000) %}[fuel] else { Nil }
        }""";
    return exchange.deploy(HOG, source);
  }

  private CheckedCut.Entry call(int user, CheckedCut.Entry callee, String label, String body) {
    return exchange.callOf(user, "import " + label + "\n" + body, callee, label);
  }

  /** Sends it, unless that was done, and cuts until it has its answer. */
  private Receipt finish(CheckedCut.Entry entry) {
    exchange.cut(entry);
    for (int cuts = 0; !exchange.isAnswered(entry); cuts++) {
      assertThat(cuts).as("cuts that it took").isLessThan(500);
      pass(200);
    }
    return exchange.answer(entry);
  }

  private void pass(long ms) {
    for (long untilMs = exchange.nowMs + ms; exchange.nowMs < untilMs; ) {
      exchange.nowMs += 150;
      exchange.cut();
    }
  }

  private long unpaidBytes() {
    return exchange.ledger.storageUse().orElseThrow().unpaidBytes();
  }

  private static Exchange exchangeOf(long price) {
    return new Exchange(Budget.DEFAULT, RICH, new Tariff(price, CAPACITY_BYTES));
  }
}
