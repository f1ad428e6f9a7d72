package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.address;
import static tollgate.state.Exchange.example;
import static tollgate.state.Exchange.main;
import static tollgate.state.Exchange.wallet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.machine.Holding;
import tollgate.protocol.Charge;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.Surcharge;

/** Room is booked at acceptance. Every cut here also runs on a copy restored from a snapshot. */
class BookedRoomTest {
  private static final long ROOM_BYTES = 16 << 20;
  private static final long FREE_BYTES = ROOM_BYTES / 8 * 5;
  private static final long FULL_BYTES = ROOM_BYTES / 16 * 15;
  private static final long STEP_BYTES = (FULL_BYTES - FREE_BYTES) / 8;
  private static final long RICH = 1_000_000_000;
  private static final int HOG = 7;

  private static final String SQUAT =
      "param roomBytes: Nat, depositMax: Nat\nfor (_ <<- @\"leave\") { Nil }";

  /** Keeps far more than it booked. */
  private static final String SPRAWL =
      """
      param x, n: Nat, depositMax: Nat
      new loop in { contract loop(@i) = { if (i > 0) { @"kept"!(x) | loop!(i - 1) } } | loop!(n) }
      """;

  private Exchange exchange = new Exchange(Budget.DEFAULT.withRoom(ROOM_BYTES), RICH);

  private Cut.Entry squat(long bytes) {
    return exchange.deploy(HOG, SQUAT, new Data.Int(bytes));
  }

  private Cut.Entry sprawl(int user) {
    return exchange.deploy(
        user, SPRAWL, new Data.Blob(Bytes.wrap(new byte[8_000])), new Data.Int(200));
  }

  private Cut.Entry payout(int user, int rows) {
    Data row = new Data.Tuple(List.of(address(wallet(3)), new Data.Int(1)));
    return exchange.deploy(
        user, example("payout.rho"), new Data.ListOf(Collections.nCopies(rows, row)));
  }

  private Receipt run(Cut.Entry entry) {
    exchange.cut(entry);
    exchange.settle();
    return exchange.answer(entry);
  }

  /** Has the hog book room until less than one more floor is left below so much. */
  private void fillTo(long bytes) {
    for (long left = bytes - kept(); left > 48 << 10; left = bytes - kept()) {
      assertThat(run(squat(Math.min(STEP_BYTES, left - (48 << 10)))).refusal()).isNull();
    }
  }

  private long kept() {
    return exchange.ledger.keptBytes();
  }

  private long fuel(int user) {
    return exchange.ledger.balance(main(user).address());
  }

  @Test
  void roomIsFreeUntilItIsCrowdedAndThenDoublesInPrice() {
    fillTo(FREE_BYTES - STEP_BYTES / 2);
    assertThat(exchange.receipts).extracting(Receipt::surcharge).containsOnly(Surcharge.NONE);
    List<Long> deposits = new ArrayList<>();
    for (int step = 0; step < 8; step++) {
      fillTo(FREE_BYTES + step * STEP_BYTES + STEP_BYTES / 2);
      deposits.add(exchange.dryRun(exchange.auction("lot", 1000)).surcharge().deposit());
    }
    assertThat(deposits.getFirst()).isBetween(80_000L, 120_000L);
    assertThat(deposits)
        .isEqualTo(IntStream.range(0, 8).mapToObj(i -> deposits.getFirst() << i).toList());
    assertThat(exchange.ledger.held(main(HOG).address())).isGreaterThan(128 * STEP_BYTES);
  }

  @Test
  void whatDoesNotFitIsRefusedBeforeItRunsAndCostsNothing() {
    fillTo(FULL_BYTES);
    Cut.Entry auction = exchange.auction("lot", 1000);
    assertThat(exchange.dryRun(auction).refusal()).isNotNull();
    assertThat(run(auction).movements()).isEqualTo(Movements.NONE);
    assertThat(exchange.fate(auction)).isEqualTo("no-room");
    assertThat(fuel(0)).isEqualTo(RICH);
  }

  @Test
  void oneDeploymentBooksAnEighthAtMost() {
    List<Cut.Entry> entries =
        List.of(
            squat(ROOM_BYTES / 8 - 24 * 1024),
            squat(ROOM_BYTES / 8 - 24 * 1024 + 1),
            squat(Long.MAX_VALUE));
    entries.forEach(this::run);
    assertThat(entries).map(exchange::fate).containsExactly("EXECUTED", "no-room", "no-room");
  }

  @Test
  void aPayerWhoCannotCoverTheDepositIsToldWhatItWouldBe() {
    exchange = new Exchange(Budget.DEFAULT.withRoom(ROOM_BYTES), 500_000);
    fillTo(FREE_BYTES);
    Cut.Entry large = squat(STEP_BYTES);
    assertThat(run(large).surcharge().deposit()).isGreaterThan(STEP_BYTES);
    assertThat(exchange.fate(large)).isEqualTo("short-of-funds");
  }

  @Test
  void noDepositIsTakenBeyondALimitThatWasSigned() {
    fillTo(FREE_BYTES + STEP_BYTES / 2);
    String source = "param depositMax: Nat\nfor (<- @\"never\") { Nil }";
    long deposit = run(exchange.deploy(1, source, new Data.Int(0))).surcharge().deposit();
    List<Cut.Entry> entries =
        List.of(
            exchange.deploy(1, source, new Data.Int(deposit - 1)),
            exchange.deploy(1, source, new Data.Int(deposit)));
    entries.forEach(this::run);
    assertThat(entries).map(exchange::fate).containsExactly("no-room", "EXECUTED");
  }

  @Test
  void aProgramThatAgreesToNoDepositIsRefusedAtNoChargeAndToldWhatToAdd() {
    fillTo(FREE_BYTES + STEP_BYTES / 2);
    Receipt receipt = run(exchange.deploy(1, "for (<- @\"never\") { Nil }"));
    assertThat(receipt.refusal().code()).isEqualTo("no-room");
    assertThat(receipt.refusal().message())
        .endsWith("`param depositMax: Nat` and is given at least " + receipt.surcharge().deposit());
    assertThat(fuel(1)).isEqualTo(RICH);
  }

  @Test
  void inAFullRoomWhatWasAcceptedGoesOnToItsEnd() {
    Cut.Entry auction = exchange.auction("lot", 60_000);
    Cut.Entry lane = exchange.lane("A", 200_000);
    exchange.cut(auction, lane);
    fillTo(FULL_BYTES);
    List<Cut.Entry> calls = new ArrayList<>();
    IntStream.range(0, 50).forEach(i -> calls.add(exchange.post(2, lane, "A", "load " + i, 2)));
    IntStream.range(0, 50).forEach(i -> calls.add(exchange.bid(4, "lot", auction, 1 + i % 20)));
    IntStream.range(0, 50).forEach(_ -> calls.add(exchange.claim(5, lane, "A", wallet(5))));
    calls.add(exchange.transfer(6, 3, 10));
    exchange.cutOf(List.of(calls));
    exchange.settle();
    exchange.nowMs += 60_000;
    exchange.cut();

    assertThat(calls).map(exchange::fate).containsOnly("EXECUTED");
    assertThat(calls).map(exchange::answer).map(Receipt::surcharge).containsOnly(Surcharge.NONE);
    assertThat(List.of(0, 2, 4, 5))
        .map(exchange::money)
        .containsExactly(MONEY + 20, MONEY - 100, MONEY - 20, MONEY + 100);
  }

  @ParameterizedTest
  @CsvSource({"5000, 1", "14999, 2", "200000, 40", "2000000, 400"})
  void inAFullRoomASealedAuctionTakesOnlyTheBidsThatItCanOpen(long roomBytes, int seats) {
    Data lot = new Data.Text("lot");
    long revealAtMs = exchange.nowMs + 60_000;
    Data[] terms = {
      lot,
      address(wallet(0)),
      new Data.Int(revealAtMs),
      new Data.Int(revealAtMs + 60_000),
      new Data.Int(roomBytes)
    };
    Cut.Entry auction = exchange.deploy(0, example("sealed-auction.rho"), terms);
    exchange.cut(auction);
    fillTo(FULL_BYTES);
    List<Cut.Entry> bids = new ArrayList<>();
    for (int salt = 1; salt <= seats + 20; salt++) {
      Hash digest = Hash.ofText("lot " + main(1).address() + " 2 " + salt);
      Data[] bid = {lot, new Data.Blob(Bytes.wrap(digest.toBytes())), new Data.Int(2)};
      bids.add(exchange.call(1, example("commit.rho"), auction, "commit/lot", bid));
    }
    exchange.cutOf(List.of(bids));
    exchange.settle();
    assertThat(bids.subList(seats, bids.size()))
        .flatMap(bid -> exchange.answer(bid).effects().output())
        .containsOnly("(\"full\", \"lot\")");

    // All in one cut, and the false ones first.
    exchange.nowMs = revealAtMs;
    List<Cut.Entry> reveals = new ArrayList<>();
    for (int salt = seats + 20; salt > 0; salt--) {
      Data[] opened = {lot, new Data.Int(2), new Data.Text("" + salt)};
      reveals.add(exchange.call(1, example("reveal.rho"), auction, "reveal/lot", opened));
    }
    exchange.cutOf(List.of(reveals));
    exchange.settle();
    assertThat(reveals)
        .flatMap(it -> exchange.answer(it).effects().output())
        .filteredOn(line -> line.contains("revealed"))
        .hasSize(seats);
    exchange.nowMs += 60_000;
    exchange.cut();
    assertThat(exchange.receipts).flatMap(Exchange::faults).isEmpty();
    assertThat(List.of(0, 1)).map(exchange::money).containsExactly(MONEY + 2, MONEY - 2);
  }

  @Test
  void aBidInTheCutOfTheCloseIsToldThatItIsLateAndNotThatTheRoomIsFull() {
    Cut.Entry auction = exchange.auction("lot", 60_000);
    exchange.cut(auction);
    fillTo(FULL_BYTES);
    exchange.nowMs += 60_000;
    assertThat(Exchange.faults(run(exchange.bid(1, "lot", auction, 5))))
        .containsExactly("no-contract");
    assertThat(exchange.money(1)).isEqualTo(MONEY);
  }

  @Test
  void aCallToABusyProgramWaitsItsTurnInAFullRoom() {
    String slow =
        """
        new go, loop in {
          publish go as "go" | contract go() = { loop!(20000) } |
          contract loop(@i) = { if (i > 0) { loop!(i - 1) } }
        }
        """;
    Cut.Entry service = exchange.deploy(1, slow);
    exchange.cut(service);
    fillTo(FULL_BYTES);
    String call = "import go = \"go\"\ngo!()";
    List<Cut.Entry> calls =
        List.of(exchange.callOf(2, call, service, "go"), exchange.callOf(3, call, service, "go"));
    exchange.cutOf(List.of(calls));
    assertThat(exchange.ledger.sizes().running()).isEqualTo(2);
    exchange.settle();
    assertThat(calls).map(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void callsToABusyProgramAreDelayedBeforeTheyUseUpTheRoomAndOthersGoOn() {
    String slow =
        """
        new go, loop in {
          publish go as "go" | contract go(@n: Nat) = { loop!(n) } |
          contract loop(@i) = { if (i > 0) { loop!(i - 1) } }
        }
        """;
    Cut.Entry service = exchange.deploy(1, slow);
    Cut.Entry auction = exchange.auction("lot", 60_000);
    exchange.cut(service, auction);
    fillTo(FULL_BYTES);
    exchange.cut(exchange.callOf(HOG, "import go = \"go\"\ngo!(100000)", service, "go"));
    List<Cut.Entry> calls = new ArrayList<>();
    while (exchange.ledger.sizes().delayed() == 0) {
      assertThat(calls).hasSizeLessThan(500);
      List<Cut.Entry> more =
          IntStream.range(0, 100)
              .mapToObj(_ -> exchange.callOf(2, "import go = \"go\"\ngo!(0)", service, "go"))
              .toList();
      calls.addAll(more);
      exchange.cutOf(List.of(more));
    }
    assertThat(kept()).isBetween((FULL_BYTES + ROOM_BYTES) / 2, ROOM_BYTES);
    Cut.Entry bid = exchange.bid(3, "lot", auction, 5);
    exchange.cut(bid);
    assertThat(exchange.fate(bid)).isEqualTo("EXECUTED");
    exchange.settle();
    assertThat(calls).map(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void oneCutCannotTakeAllTheRoomAtItsOwnPrice() {
    fillTo(FREE_BYTES - STEP_BYTES);
    List<Cut.Entry> rush = IntStream.range(0, 20).mapToObj(_ -> squat(STEP_BYTES / 2)).toList();
    exchange.cutOf(List.of(rush));
    assertThat(kept()).isBetween(FREE_BYTES, FREE_BYTES + STEP_BYTES);
    exchange.settle();
    assertThat(rush).map(exchange::fate).containsOnly("EXECUTED", "no-room");
    assertThat(kept()).isBetween(FULL_BYTES - STEP_BYTES, FULL_BYTES);
    assertThat(exchange.ledger.held(main(HOG).address())).isGreaterThan(64 * STEP_BYTES);
  }

  @Test
  void largeBookingsThatAreNeverUsedDoNotDelayAnAuction() {
    fillTo(FREE_BYTES - STEP_BYTES);
    String idle = "param roomBytes: Nat, depositMax: Nat\nnew unused in { unused!() }";
    List<Cut.Entry> cut = new ArrayList<>();
    for (long bytes = STEP_BYTES; bytes > 104 << 10; bytes = bytes * 9 / 10) {
      cut.add(exchange.deploy(HOG, idle, new Data.Int(bytes)));
    }
    cut.add(exchange.auction("lot", 1000));
    exchange.cutOf(List.of(cut));
    assertThat(cut).map(exchange::fate).contains("unanswered").endsWith("EXECUTED");
  }

  @Test
  void whatGrowsPastItsBookingStopsWhereRoomHasAPrice() {
    fillTo(ROOM_BYTES / 2);
    IntStream.range(0, 8).forEach(user -> run(sprawl(user)));
    fillTo(FREE_BYTES);
    long before = kept();
    Cut.Entry late = sprawl(1);
    assertThat(Exchange.faults(run(late))).containsOnly("no-room");
    assertThat(kept() - before).isLessThan(exchange.answer(late).surcharge().deposit());
  }

  @Test
  void aDepositComesBackWhenItsProgramEnds() {
    fillTo(FREE_BYTES + STEP_BYTES);
    Cut.Entry auction = exchange.auction("lot", 1000);
    long deposit = run(auction).surcharge().deposit();
    assertThat(exchange.ledger.holdings(main(0).address(), 10))
        .filteredOn(it -> it.kind() == Holding.Kind.DEPOSIT)
        .map(Holding::amount)
        .containsExactly(deposit);
    exchange.nowMs += 1000;
    exchange.cut();
    assertThat(exchange.ledger.held(main(0).address())).isZero();
    assertThat(RICH - fuel(0)).isLessThan(100).isLessThan(deposit);
  }

  @Test
  void aPayoutHasItsDepositBackInItsOwnReceipt() {
    fillTo(FULL_BYTES - STEP_BYTES);
    Receipt receipt = run(payout(1, 200));
    Charge charge = receipt.charge();
    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(charge.returned())
        .isGreaterThanOrEqualTo(receipt.surcharge().deposit())
        .isGreaterThan(1_000_000);
    assertThat(List.of(charge.held(), charge.paid())).containsExactly(0L, 200L);
    assertThat(fuel(1)).isEqualTo(RICH - charge.spent());
  }

  @Test
  void aProgramThatNeverEndsHasItsDepositBackOnceTheFloodHasPassed() {
    fillTo(FREE_BYTES + STEP_BYTES);
    Cut.Entry forEver =
        exchange.deploy(1, "param depositMax: Nat\ncontract @\"echo\"(_) = { Nil }");
    long deposit = run(forEver).surcharge().deposit();
    assertThat(exchange.ledger.held(main(1).address())).isEqualTo(deposit).isPositive();
    run(exchange.deploy(HOG, "param depositMax: Nat\n@\"leave\"!(0)"));
    assertThat(exchange.ledger.held(main(1).address())).isZero();
    assertThat(exchange.ledger.held(main(HOG).address())).isZero();
    assertThat(exchange.receipts)
        .filteredOn(it -> it.id().equals(forEver.authorized().id()))
        .map(Receipt::status)
        .containsExactly(Receipt.Status.EXECUTED, Receipt.Status.FOLLOW_UP);
  }

  @Test
  void largeProgramsPastTheirQuarterPayTheMostAndLeaveTheRestFree() {
    exchange = new Exchange(Budget.DEFAULT.withRoom(ROOM_BYTES), 1_000_000);
    List<Cut.Entry> large =
        IntStream.range(0, 16)
            .mapToObj(
                i ->
                    exchange.deploy(
                        HOG,
                        "param depositMax: Nat\nfor (<- @\"never\") { @%d!(\"%s\") }"
                            .formatted(i, "x".repeat(4_000))))
            .toList();
    exchange.cutOf(List.of(large));
    exchange.settle();
    assertThat(large).map(exchange::fate).containsOnly("EXECUTED", "short-of-funds");
    assertThat(kept()).isBetween(ROOM_BYTES / 5, ROOM_BYTES / 3);
    assertThat(run(exchange.auction("lot", 1000)).surcharge()).isEqualTo(Surcharge.NONE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void whileBothTablesFillNoHonestDeploymentFailsOnceAccepted(long seed) {
    exchange = new Exchange(Budget.DEFAULT.withRoom(ROOM_BYTES).withPursesMax(96), RICH);
    Random random = new Random(seed);
    Cut.Entry lane = exchange.lane("A", 300_000);
    List<Cut.Entry> honest = new ArrayList<>(List.of(lane));
    exchange.cut(lane);
    int stranger = 100;
    for (int round = 0; round < 40; round++) {
      String lot = "lot " + round;
      Cut.Entry auction = exchange.auction(lot, 400, wallet(stranger++));
      List<Cut.Entry> cut =
          new ArrayList<>(
              List.of(
                  auction,
                  exchange.bid(2, lot, auction, 3),
                  exchange.post(4, lane, "A", lot, 2),
                  exchange.claim(5, lane, "A", wallet(stranger++)),
                  exchange.transfer(6, stranger++, 1),
                  payout(3, 1 + random.nextInt(60))));
      honest.addAll(cut);
      cut.addAll(List.of(sprawl(random.nextInt(8)), squat(random.nextLong(STEP_BYTES))));
      cut.add(exchange.openPurse(HOG, stranger++, RICH));
      Collections.shuffle(cut, random);
      exchange.cutOf(List.of(cut));
      assertThat(kept()).isLessThanOrEqualTo(ROOM_BYTES);
    }
    fillTo(FULL_BYTES - STEP_BYTES);
    exchange.nowMs += 60_000;
    exchange.settle();
    exchange.cut();

    assertThat(exchange.receipts)
        .filteredOn(
            it -> honest.stream().anyMatch(entry -> entry.authorized().id().equals(it.id())))
        .flatMap(Exchange::faults)
        .doesNotContain("no-room");
    assertThat(honest).map(exchange::fate).contains("EXECUTED", "no-room");
    assertThat(exchange.receipts)
        .anyMatch(it -> it.surcharge().deposit() > 0)
        .anyMatch(it -> it.surcharge().fee() > 0);
    assertThat(List.of(2, 4))
        .map(user -> exchange.ledger.held(wallet(user).address()))
        .containsOnly(0L);
  }
}
