package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Footprints.joined;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Bytes;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.state.ServiceStory.Published;

/** Whatever a stranger sends, others keep their share of a cut. */
class CutSharesTest {
  /** About two million ticks. */
  static final String HASHING =
      """
      let a = toUtf8Bytes("%s")
      let b = a ++ a ++ a ++ a ++ a ++ a ++ a ++ a
      let c = b ++ b ++ b ++ b ++ b ++ b ++ b ++ b
      let d = c ++ c ++ c ++ c ++ c ++ c ++ c ++ c
      var h = sha256(a)
      each i in %s { h = keccak256(d ++ h) }
      """
          .formatted("x".repeat(110), Footprints.numbers(30));

  private static final String TILL =
      "purse w\nnew till in { publish till | contract till(@m: Stack) = { deposit(m, w) } }";

  private static final Budget SLOW = new Budget(100, 200, 200, 200, 1000, 10);
  private static final Data LONG_TEXT = new Data.Text("x".repeat(10_000));

  private Exchange exchange = new Exchange(Budget.DEFAULT);
  private ServiceStory story = new ServiceStory(exchange);

  @Test
  void heavyCallsThatHaveWaitedLeaveRoomForThoseOfOtherServices() {
    String members = "ends never { method stamp() { %s }\nmethod ping() { } }".formatted(HASHING);
    Published notary = story.draft("notary", members);
    Published other = story.draft("other", members);
    List<CheckedCut.Entry> heavy = many(40, i -> story.block(1 + i % 4, "notary.stamp()", notary));
    exchange.cutOf(List.of(heavy));
    CheckedCut.Entry light = story.block(5, "other.ping()", other);
    exchange.cut(light, notary.entry(), other.entry());
    CheckedCut.Entry transfer = exchange.transfer(6, 0, 1);
    CheckedCut.Entry stamp = story.block(7, "other.stamp()", other);
    CheckedCut.Entry behind = story.block(7, "notary.ping()", notary);
    exchange.cut(transfer, stamp, behind);
    assertThat(List.of(light, transfer, stamp)).map(exchange::fate).containsOnly("EXECUTED");
    exchange.settle();
    assertThat(heavy).map(exchange::fate).containsOnly("EXECUTED");
    assertThat(heavy.stream().map(it -> exchange.answer(it).height()).toList())
        .isSorted()
        .allMatch(it -> it <= exchange.answer(behind).height());
  }

  @Test
  void underRules8TheyLeftRoomForNewOnesOfTheirOwnToo() {
    exchange = new Exchange(Edition.RULES_8, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    story = new ServiceStory(exchange);
    Published notary =
        story.draft(
            "notary", "ends never { method stamp() { %s }\nmethod ping() { } }".formatted(HASHING));
    List<CheckedCut.Entry> heavy = many(40, i -> story.block(1 + i % 4, "notary.stamp()", notary));
    exchange.cutOf(List.of(heavy));
    CheckedCut.Entry light = story.block(5, "notary.ping()", notary);
    exchange.cut(light, notary.entry());
    CheckedCut.Entry transfer = exchange.transfer(6, 0, 1);
    CheckedCut.Entry stamp = story.block(7, "notary.stamp()", notary);
    exchange.cut(transfer, stamp);
    assertThat(List.of(light, transfer, stamp)).map(exchange::fate).containsOnly("EXECUTED");
    exchange.settle();
    assertThat(heavy).map(exchange::fate).containsOnly("EXECUTED");
    assertThat(many(10, i -> exchange.answer(heavy.get(4 * i)).height())).isSorted();
  }

  @Test
  void aLaneOfReplaysAndEmptyKeysCrowdsNoOtherLaneOut() {
    CheckedCut.Entry old = exchange.transfer(1, 0, 1);
    exchange.cut(old);
    List<CheckedCut.Entry> lies = new ArrayList<>(List.of(old));
    lies.addAll(many(2047, i -> exchange.transfer(100 + i, 0, 1)));
    for (long laterMs : new long[] {0, 0, 2 * Exchange.LIFETIME_MS}) {
      exchange.nowMs += laterMs;
      CheckedCut.Entry fresh = exchange.transfer(1, 0, 1);
      exchange.cutOf(List.of(lies, List.of(fresh)));
      assertThat(exchange.fate(fresh)).isEqualTo("EXECUTED");
    }
  }

  @Test
  void aTimersMessageDoesNotCountAgainstTheHomeOfItsFuel() {
    exchange = new Exchange(SLOW);
    story = new ServiceStory(exchange);
    Published till =
        story.deployPlain(
            "till",
            """
            new till, a, b in {
              publish till |
              contract till(@n: Nat) = { %s } | contract a() = { %s } | contract b() = { Nil }
            }
            """
                .formatted(joined(50, " | ", _ -> "a!()"), joined(50, " | ", _ -> "b!()")));
    Published relay =
        story.deploy(
            "relay",
            """
            ends never {
              cell fuel: Stack
              method arm(who: Address, pay: Stack) {
                fuel = rehome(pay, who)
                ring() at now() from fuel else abort "too little"
              }
              private method ring() { till!(1) else emit("not sent") }
            }
            """,
            till);
    String arm =
        """
        param who: Address
        purse wallet
        import service relay from "relay.rho"
        atomic as wallet { relay.arm(who, draw(wallet, 100000)) }
        """;
    String pay = "param to: Address\ndeposit(draw(payer, 100000), to)";
    story.run(exchange.deploy(1, pay, Exchange.address(Exchange.wallet(1))));
    story.run(story.entry(1, arm, List.of(Exchange.address(Exchange.main(2))), relay));
    exchange.cut();
    exchange.cut();
    CheckedCut.Entry own = exchange.transfer(2, 3, 1);
    exchange.cut(own);
    assertThat(exchange.ledger.sizes().running()).isPositive();
    assertThat(exchange.fate(own)).isEqualTo("EXECUTED");
  }

  @Test
  void aBuyerWhoIsBehindVoidsNoSend() {
    Published till = story.deployPlain("till", TILL);
    Published shop =
        story.deploy(
            "shop",
            """
            ends never {
              table orders: Nat -> Nat
              method order(pay: Stack) { settle(pay) at now() + 100 }
              method settle(pay: Stack) { till!(pay) else refund(pay) }
              view page(): Nat { return length(orders.rows(100)) }
            }
            """,
            till);
    story.call(1, "shop.order(draw(wallet, 7))", shop);
    Data id = new Data.Blob(Bytes.wrap(shop.entry().authorized().id().toBytes()));
    String read = "param id: Address\nnew a in { a!(service(id).page()) | for (@n <- a) { Nil } }";
    exchange.cutOf(List.of(many(600, _ -> exchange.deploy(1, read, id))));
    CheckedCut.Entry atOnce = story.block(1, "shop.settle(draw(wallet, 100))", shop);
    exchange.cut(atOnce);
    exchange.runOut();
    assertThat(exchange.money(0)).isEqualTo(MONEY + 107);
    assertThat(exchange.fate(atOnce)).isEqualTo("EXECUTED");
  }

  @Test
  void manyServicesWithDearTimersHoldUpNoCheapOne() {
    assertEndsInTime("");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/many-services-hold-up-timers.md",
      withExceptions = AssertionError.class)
  void norADearOne() {
    assertEndsInTime("on end { %s }".formatted(HASHING));
  }

  @Test
  void unlessSomeoneCallsItsService() {
    assertEndsInTime("on end { refund(all)\n%s }".formatted(HASHING), /* isCalled= */ true);
  }

  @Test
  void aTimerThatAStackPaysForAddsNoRowsPastTheCapacity() {
    exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 64 << 10));
    story = new ServiceStory(exchange);
    story.deploy(
        "diary",
        """
            ends never {
              cell fuel: Stack = draw(owner, 1000)
              cell last: Nat
              table notes: Nat -> String<3900>
              on start { try note() at 0 }
              private method note() {
                last += 1
                notes.put(last, "")
                try note() at 0 from fuel else refund(fuel)
              }
            }
            """);
    exchange.nowMs += 1_000_000;
    many(100, _ -> exchange.cut());
    assertThat(exchange.ledger.keptBytes()).isBetween(56L << 10, 64L << 10);
  }

  @Test
  void butOneThatAddsNothingGoesOnInAFullLedger() {
    exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 64 << 10));
    story = new ServiceStory(exchange);
    Published rent =
        story.deploy(
            "rent",
            """
        ends never {
          cell last: Nat
          table notes: Nat -> Nat
          method add() { last += 1; notes.put(last, 0) }
          method begin(pot: Stack) { try pay(pot) at now() + 1000 }
          cell fuel: Stack = draw(owner, 900)
          private method pay(pot: Stack) {
            deposit(pot.split(1) else (), owner)
            if (count(pot) > 0) { try pay(pot) at now() + 1000 from fuel else refund(fuel) }
          }
        }""");
    story.call(1, "rent.begin(draw(wallet, 5))", rent);
    exchange.cutOf(List.of(many(256, _ -> story.block(2, "rent.add()", rent))));
    assertThat(exchange.ledger.keptBytes()).isGreaterThan((64 << 10) - Tariff.UNIT_BYTES);
    exchange.runOut();

    assertThat(exchange.money(1)).isEqualTo(MONEY - 5);
  }

  @Test
  void deploymentsThatEachFitDoNotPassTheCapacityTogether() {
    exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 256 << 10));
    List<CheckedCut.Entry> hoards = many(60, i -> hoard(i % 8, 1));
    exchange.cutOf(List.of(hoards));

    assertFillsTheLedger(hoards);
  }

  @Test
  void norDoLargeOnesInOneCut() {
    exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 256 << 10));
    List<CheckedCut.Entry> hoards = many(8, i -> hoard(i, 10));
    exchange.cutOf(List.of(hoards));

    assertFillsTheLedger(hoards);
  }

  @Test
  void aLargeOneWaitsForTheRoomOfAnotherThatIsRunning() {
    exchange = new Exchange(SLOW, Exchange.FUEL, new Tariff(1, 256 << 10));
    List<CheckedCut.Entry> hoards = many(2, i -> slowHoard(i, 50 << 10));
    hoards.forEach(exchange::cut);
    assertThat(exchange.ledger.sizes().delayed()).isOne();
    exchange.settle();

    assertThat(hoards).map(exchange::fate).containsOnly("EXECUTED");
  }

  /** From rules 9 on, it keeps its place until it has had its slices. */
  @ParameterizedTest
  @CsvSource({"RULES_8, 100, 0", "RULES_9, 500, 20"})
  void aVastDepositHoldsUpNoSmallOne(Edition rules, int turns, int cuts) {
    exchange = new Exchange(rules, SLOW, Exchange.FUEL, new Tariff(1, 256 << 10));
    long ownUnits = exchange.dryRun(slowHoard(0, 0, turns)).surcharge().deposit();
    long restBytes = (239 << 10) - exchange.ledger.keptBytes() - ownUnits * Tariff.UNIT_BYTES;
    CheckedCut.Entry vast = slowHoard(0, restBytes, turns);
    exchange.cut(vast);
    IntStream.range(0, cuts).forEach(_ -> exchange.cut());
    CheckedCut.Entry small = hoard(1, 1);
    exchange.cut(small);
    assertThat(exchange.isAnswered(vast)).isFalse();
    assertThat(exchange.ledger.sizes().delayed()).isZero();
    exchange.settle();
    assertThat(List.of(vast, small)).map(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void smallOnesLeaveALargeOneItsRoom() {
    exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 256 << 10));
    List<CheckedCut.Entry> hoards = many(30, i -> hoard(i % 8, i == 0 ? 20 : 1));
    exchange.cutOf(List.of(hoards));

    assertFillsTheLedger(hoards);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/plain-output-costs-no-steps.md",
      withExceptions = AssertionError.class)
  void longPlainOutputCostsMoreThanShort() {
    String print =
        """
        param x: String
        new out(`rho:io:stdout`) in { try { let @y <- %s in { out!(%s) } } else { Nil } }"""
            .formatted(joined(25, " ++ ", _ -> "x"), joined(25, " ++ ", _ -> "y"));
    CheckedCut.Entry brief = exchange.deploy(1, print, new Data.Text(""));
    CheckedCut.Entry wordy = exchange.deploy(2, print, new Data.Text("x".repeat(16)));
    exchange.cut(brief, wordy);

    assertThat(exchange.answer(wordy).reductions())
        .isGreaterThan(exchange.answer(brief).reductions() + 10);
  }

  @Test
  void plainCallsThatDrawNothingDoNotEither() {
    exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 64 << 10));
    story = new ServiceStory(exchange);
    Published log =
        story.deployPlain(
            "log",
            """
        new log, lines in {
          publish log |
          contract log(@n: Nat) = { if (n > 0) { lines!(n) } else { for (_ <= lines) { Nil } | retire() } }
        }""");
    exchange.cutOf(
        List.of(many(400, i -> story.entry(i % 8, "import log from \"log.rho\"\nlog!(1)", log))));
    exchange.settle();

    assertThat(exchange.ledger.keptBytes()).isLessThanOrEqualTo(64 << 10);
  }

  @Test
  void aFullLedgerVoidsNoTimersSend() {
    exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 128 << 10));
    story = new ServiceStory(exchange);
    Published till = story.deployPlain("till", TILL);
    Published shop =
        story.deploy(
            "shop",
            """
            ends never {
              cell last: Nat
              table notes: Nat -> Nat
              method add() { last = last + 1; notes.put(last, 0) }
              method order(pay: Stack) { settle(pay) at now() + 1000000 }
              private method settle(pay: Stack) { till!(pay) else refund(pay) }
            }
            """,
            till);
    story.call(1, "shop.order(draw(wallet, 7))", shop);
    exchange.cutOf(List.of(many(512, _ -> story.block(2, "shop.add()", shop))));
    assertThat(exchange.committedBytes()).isGreaterThan(127 << 10);
    exchange.runOut();
    assertThat(exchange.money(0)).isEqualTo(MONEY + 7);
  }

  @Test
  void aTimerThatRepeatsInThePastHoldsOffNoDuePayment() {
    Published club =
        story.deploy(
            "club",
            """
            ends never {
              cell fuel: Stack
              private method give(pay: Stack) { deposit(pay, owner) }
              private method tick() { %s\ntick() at 0 from fuel else refund(fuel) }
              method begin(pay: Stack, more: Stack) {
                give(pay) at now() + 1
                fuel = more
                tick() at 0 from fuel else abort "too little"
              }
            }
            """
                .formatted(HASHING));
    story.call(1, "club.begin(draw(wallet, 7), draw(wallet, 990))", club);
    exchange.cut();
    exchange.cut();
    assertThat(exchange.money(0)).isEqualTo(MONEY + 7);
  }

  private CheckedCut.Entry hoard(int user, int copies) {
    return exchange.deploy(user, "param x\n" + storing(copies), LONG_TEXT);
  }

  /** It takes many steps before it stores anything. */
  private CheckedCut.Entry slowHoard(int user, long spareBytes) {
    return slowHoard(user, spareBytes, 100);
  }

  private CheckedCut.Entry slowHoard(int user, long spareBytes, int turns) {
    String source =
        """
        param spareBytes: Nat
        param x
        new go in {
          contract go(@n: Nat) = { if (n > 0) { go!(n - 1) } else { %s } } |
          let @fuel <- draw(payer, 50000) in {%% go!(%d) %%}[fuel] else { Nil }
        }"""
            .formatted(storing(1), turns);
    return exchange.deploy(user, source, new Data.Int(spareBytes), LONG_TEXT);
  }

  private static String storing(int copies) {
    return joined(copies, " | ", _ -> "@\"heap\"!(x)");
  }

  private void assertFillsTheLedger(List<CheckedCut.Entry> hoards) {
    exchange.settle();
    assertThat(exchange.ledger.keptBytes()).isBetween(200L << 10, 256L << 10);
    assertThat(hoards).map(exchange::fate).containsOnly("EXECUTED", "no-room");
  }

  private void assertEndsInTime(String onEnd) {
    assertEndsInTime(onEnd, /* isCalled= */ false);
  }

  private void assertEndsInTime(String onEnd, boolean isCalled) {
    long dueMs = exchange.nowMs + 10_000;
    exchange.cutOf(
        List.of(
            many(
                30,
                i ->
                    story
                        .draft(
                            "b" + i,
                            "ends never { on start { hash() at %d }\nprivate method hash() { %s } }"
                                .formatted(dueMs - 1, HASHING))
                        .entry())));
    Published pot =
        story.deploy(
            "pot",
            "ends by %d to owner { cell all: Stack\nmethod add(pay: Stack) { all = pay }\n%s }"
                .formatted(dueMs, onEnd));
    story.call(1, "pot.add(draw(wallet, 7))", pot);
    exchange.nowMs = dueMs;
    exchange.cutOf(
        isCalled ? List.of(List.of(story.block(2, "pot.add(draw(wallet, 0))", pot))) : List.of());
    exchange.cut();
    assertThat(exchange.money(1)).isEqualTo(MONEY);
    assertThat(exchange.cut().hasCarriedWork()).isTrue();
    exchange.runOut();
  }

  private static <T> List<T> many(int count, IntFunction<T> each) {
    return IntStream.range(0, count).mapToObj(each).toList();
  }
}
