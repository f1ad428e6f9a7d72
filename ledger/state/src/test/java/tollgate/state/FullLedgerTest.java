package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Intent;
import tollgate.protocol.Owners;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.state.ServiceStory.Published;

/** The capacity holds after every cut, and what is open can still finish. */
class FullLedgerTest {
  private static final long CAPACITY_BYTES = 128 << 10;

  private static final String LOG =
      """
      new log, lines in {
        publish log |
        contract log(@line: String) = {
          if (line != "") { lines!(line) } else { for (_ <= lines) { Nil } | retire() }
        }
      }""";

  /** It must store the first vote. */
  private static final String SAFE =
      """
      param to: Address
      new vote, votes in {
        publish vote | contract vote(@n: Nat) = { if (n > 0) { votes!(n) } } |
        let @pot <- draw(payer, 500) in
        for (_ <- votes & _ <- votes) { deposit(pot, to) | retire() }
      }""";

  private static final String HOG =
      """
      new go in {
        contract go(@n: Nat) = { if (n > 0) { @n!(n) | go!(n - 1) } } |
        let @fuel <- draw(payer, 90000) in {% go!(5000) %}[fuel] else { Nil }
      }""";

  private Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, CAPACITY_BYTES));
  private ServiceStory story = new ServiceStory(exchange);

  @ParameterizedTest
  @ValueSource(ints = {1, 300, 30_000})
  void callsThatDrawNothingStopAtTheCapacityAndOneThatClosesStillRuns(int lineBytes) {
    Published log = story.deployPlain("log", LOG);
    long before = exchange.ledger.keptBytes();
    List<CheckedCut.Entry> lines =
        many(lineBytes > 1_000 ? 40 : 300, i -> line(i % 8, log, "x".repeat(lineBytes)));
    run(lines);
    assertThat(lines).map(exchange::fate).containsOnly("EXECUTED", "no-room");
    fill(log);

    CheckedCut.Entry close = line(1, log, "");
    assertThat(exchange.dryRun(close).status()).isEqualTo(Receipt.Status.EXECUTED);
    run(List.of(close));
    exchange.runOut();

    assertThat(exchange.fate(close)).isEqualTo("EXECUTED");
    assertThat(exchange.ledger.keptBytes()).isLessThan(before);
    assertThat(exchange.committedBytes()).isEqualTo(exchange.ledger.keptBytes());
  }

  @Test
  void soDoesOneThatTakesManySlicesToClose() {
    exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 2 << 20));
    story = new ServiceStory(exchange);
    Published log = story.deployPlain("log", LOG);
    for (int cut = 0; cut < 42; cut++) {
      run(many(100, i -> line(i % 8, log, "x")));
    }
    fill(log);
    run(List.of(line(1, log, "")));
    exchange.runOut();

    assertThat(exchange.ledger.keptBytes()).isLessThan(4 << 10);
  }

  @Test
  void aStrangerWhoFillsTheLedgerLocksNoSafe() {
    CheckedCut.Entry safe = exchange.deploy(0, SAFE, Exchange.address(Exchange.wallet(5)));
    run(List.of(safe));
    fill(story.deployPlain("log", LOG));
    String squat = "import vote\nvote!(0) | @\"junk\"!(1)";
    List<CheckedCut.Entry> squats = many(8, i -> exchange.callOf(i, squat, safe, "vote"));
    run(squats);
    assertThat(squats).map(exchange::fate).containsOnly("no-room");

    run(many(2, i -> exchange.callOf(i, "import vote\nvote!(1)", safe, "vote")));

    assertThat(exchange.money(5)).isEqualTo(MONEY + 500);
  }

  @Test
  void norOneThatNeedsSixVotes() {
    String source =
        SAFE.replace("_ <- votes & _ <- votes", "_ <- votes" + " & _ <- votes".repeat(5));
    CheckedCut.Entry safe = exchange.deploy(0, source, Exchange.address(Exchange.wallet(5)));
    run(List.of(safe));
    fill(story.deployPlain("log", LOG));

    run(many(6, i -> exchange.callOf(i, "import vote\nvote!(1)", safe, "vote")));

    assertThat(exchange.money(5)).isEqualTo(MONEY + 500);
  }

  @Test
  void aWayOutIsRefilledByWhatItsContractFrees() {
    String pairs =
        """
        new vote, votes in {
          publish vote | contract vote(@n: Nat) = { if (n > 0) { votes!(n) } } |
          for (_ <= votes & _ <= votes) { Nil }
        }""";
    CheckedCut.Entry gate = exchange.deploy(0, pairs);
    run(List.of(gate));
    Published log = story.deployPlain("log", LOG);
    fill(log);
    List<CheckedCut.Entry> votes =
        many(12, i -> exchange.callOf(i % 8, "import vote\nvote!(1)", gate, "vote"));

    for (CheckedCut.Entry vote : votes) {
      run(List.of(vote));
      fill(log);
    }

    assertThat(votes).map(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void aDeployerCanBuyALargerOneAndGetsItsDepositBack() {
    String source = "param wayOutBytes: Nat\n" + LOG;
    long before = exchange.ledger.held(Exchange.main(0).address());
    CheckedCut.Entry diary = exchange.deploy(0, source, new Data.Int(20_000));
    run(List.of(diary));
    assertThat(exchange.ledger.held(Exchange.main(0).address()) - before)
        .isGreaterThanOrEqualTo(Tariff.units(exchange.committedBytes()) - 16);
    CheckedCut.Entry other = exchange.deploy(1, LOG);
    run(List.of(other));
    fill(new Published("log", other));

    List<CheckedCut.Entry> lines = many(30, i -> line(i % 8, new Published("log", diary), "x"));
    run(lines);

    assertThat(lines).map(exchange::fate).containsOnly("EXECUTED");
    run(
        List.of(
            line(1, new Published("log", diary), ""), line(1, new Published("log", other), "")));
    exchange.runOut();
    assertThat(exchange.committedBytes()).isEqualTo(exchange.ledger.keptBytes());
    assertThat(exchange.ledger.held(Exchange.main(0).address())).isEqualTo(before);
  }

  /** A close waits behind 40 calls that work for four slices, and then keep too much. */
  @Test
  void trialsThatFailLateShareACutAndPayForTheirSteps() {
    CheckedCut.Entry mill =
        exchange.deploy(
            0,
            """
            new mill, go in {
              publish mill | contract mill(@s: String) = { go!(20000, s) } |
              contract go(@n, @s) = { if (n > 0) { go!(n - 1, s) } }
            }""");
    run(List.of(mill));
    Published log = story.deployPlain("log", LOG);
    fill(log);
    String source = "param s: String\nimport mill\nmill!(s)";
    List<CheckedCut.Entry> failing =
        many(
            40,
            i -> exchange.callOf(i % 8, source, mill, "mill", new Data.Text("x".repeat(4_000))));
    cut(failing);
    long height = exchange.ledger.checkpoint().height();

    run(List.of(line(1, log, "")));

    assertThat(exchange.ledger.checkpoint().height() - height).isLessThan(12);
    for (CheckedCut.Entry call : failing) {
      Receipt receipt = exchange.answer(call);
      assertThat(Exchange.faults(receipt)).containsExactly("no-room");
      assertThat(receipt.charge().spent()).isEqualTo(receipt.reductions()).isGreaterThan(5_000);
      assertThat(receipt.charge().held()).isZero();
    }
  }

  @Test
  void doorsStillTakeARevocationWithALongWindow() {
    fill(story.deployPlain("log", LOG));
    exchange.lifetimeMs = 3 * Window.BRIEF_MS_MAX;
    Intent empty =
        exchange.deploy(1, EmptyBlock.PROGRAM, it -> it).authorized().deployment().intent();
    Owners second = Owners.first(DevelopmentPurses.key(1).publicKey()).renewed();

    assertThat(exchange.ledger.hasRoomForId(empty.changingTo(second))).as("a new record").isFalse();
    assertThat(exchange.ledger.hasRoomForId(empty.changingTo(second.renewed()))).isTrue();
  }

  @Test
  void aRunThatOutgrowsItsDepositWaitsAtTheCapacityAndLeavesATimerItsRoom() {
    String timer =
        """
        param to: Address
        new ring in {
          ring!() at now() + 20000 | let @pot <- draw(payer, 7) in
          for (<- ring) { deposit(pot, to) | @"a"!(1) | @"b"!(2) | @"c"!(3) | @"d"!(4) }
        }""";
    cut(List.of(exchange.deploy(0, timer, Exchange.address(Exchange.wallet(5)))));
    Published log = story.deployPlain("log", LOG);
    cut(many(4, i -> exchange.deploy(i, HOG)));
    for (int cuts = 0; cuts < 30; cuts++) {
      exchange.nowMs += 1_000;
      cut(List.of(line(7, log, "x".repeat(cuts < 15 ? 2_000 : 1))));
    }

    assertThat(exchange.ledger.keptBytes()).isGreaterThan(CAPACITY_BYTES * 9 / 10);
    assertThat(exchange.money(5)).isEqualTo(MONEY + 7);
  }

  @Test
  void aPayoutReservesAllThatItsPursesTake() {
    String payout =
        """
        param salt: Nat
        new go, hash(`rho:crypto:sha256Hash`) in {
          contract go(@n: Nat, @s: Stack) = { if (n > 0) { new k in { hash!((salt, n).toByteArray(), *k) |
            for (@to <- k) { split s at 1 into one, rest { deposit(one, to) | go!(n - 1, rest) } else { Nil } } } } } |
          let @fuel <- draw(payer, 50000) in { let @pot <- draw(payer, 600) in {% go!(600, pot) %}[fuel] else { Nil } }
        }""";
    cut(List.of(exchange.deploy(1, payout, new Data.Int(0))));
    IntStream.range(0, 40).forEach(_ -> cut(List.of()));

    assertThat(exchange.ledger.keptBytes()).isGreaterThan(CAPACITY_BYTES * 9 / 10);
  }

  @Test
  void servicesAndTheirMessagesShareTheRoomWithPlainCalls() {
    Published log = story.deployPlain("log", LOG);
    Published shop =
        story.deploy(
            "shop",
            """
            ends never {
              cell last: Nat
              table notes: Nat -> Nat
              method add() { last += 1; notes.put(last, 0) }
              method tell() { log!("sold") else abort "no log" }
            }
            """,
            log);
    for (int round = 0; round < 8; round++) {
      run(
          many(
              120,
              i ->
                  i % 3 == 0
                      ? line(i % 8, log, "x")
                      : story.block(i % 8, i % 3 == 1 ? "shop.add()" : "shop.tell()", shop)));
    }

    assertThat(exchange.ledger.keptBytes()).isGreaterThan(CAPACITY_BYTES * 9 / 10);
  }

  @Test
  void aLedgerThatRules7OverfilledTakesNoMoreAndCanBeEmptied() {
    Tariff tariff = new Tariff(1, CAPACITY_BYTES);
    exchange = new Exchange(Edition.RULES_7, Budget.DEFAULT, Exchange.FUEL, tariff);
    story = new ServiceStory(exchange);
    Published log = story.deployPlain("log", LOG);
    exchange.cutOf(List.of(many(8, i -> line(i, log, "x".repeat(30_000)))));
    exchange.settle();
    assertThat(exchange.ledger.keptBytes()).isGreaterThan(CAPACITY_BYTES);
    exchange.switchRules();

    List<CheckedCut.Entry> calls = List.of(line(1, log, "x"), line(1, log, ""));
    calls.forEach(exchange::cut);
    exchange.runOut();

    assertThat(calls).map(exchange::fate).containsExactly("no-room", "EXECUTED");
    assertThat(exchange.ledger.keptBytes()).isLessThan(4 << 10);
  }

  @Test
  void rootsThatKeepNothingNeedRoomForTheirArgumentsWhileTheyWait() {
    String slow = "param s: String\n" + "if (s ++ s == s) { Nil } | ".repeat(60) + "Nil";
    fill(story.deployPlain("log", LOG));

    run(many(200, i -> exchange.deploy(i % 8, slow, new Data.Text("x".repeat(20_000)))));
  }

  @Test
  void idsThatDoorsHadLetInPassTheCapacityOnlyByWhatTheirPayersPutUp() {
    Published log = story.deployPlain("log", LOG);
    fill(log);
    long before = exchange.ledger.keptBytes();
    long held = exchange.ledger.checkpoint().supply().held();
    exchange.lifetimeMs = 3 * Window.BRIEF_MS_MAX;
    Window window = Window.starting(exchange.nowMs, exchange.lifetimeMs);
    assertThat(
            exchange.ledger.hasRoomForId(
                exchange.transfer(1, 2, 1).authorized().deployment().intent()))
        .isFalse();

    exchange.cutOf(List.of(many(100, _ -> exchange.transfer(1, 2, 5 * MONEY))));

    assertThat(exchange.ledger.keptBytes() - before).isEqualTo(100 * Tariff.UNIT_BYTES);
    assertThat(exchange.ledger.checkpoint().supply().held() - held)
        .isEqualTo(100 * exchange.ledger.idDeposit(window));
    exchange.lifetimeMs = Exchange.LIFETIME_MS;
    exchange.cut(line(1, log, ""));
    exchange.runOut();
    assertThat(exchange.ledger.keptBytes()).isLessThan(CAPACITY_BYTES / 4);
  }

  private CheckedCut.Entry line(int user, Published log, String text) {
    String source = "param line: String\nimport log\nlog!(line)";
    return exchange.callOf(user, source, log.entry(), "log", new Data.Text(text));
  }

  /** Adds lines until even the shortest is refused. */
  private void fill(Published log) {
    for (int bytes : new int[] {10_000, 1_000, 1}) {
      CheckedCut.Entry last;
      do {
        last = line(7, log, "x".repeat(bytes));
        run(List.of(last));
      } while (exchange.fate(last).equals("EXECUTED"));
    }
  }

  private void run(List<CheckedCut.Entry> entries) {
    cut(entries);
    for (int cuts = 0; !entries.stream().allMatch(exchange::isAnswered); cuts++) {
      assertThat(cuts).isLessThan(500);
      cut(List.of());
    }
  }

  private void cut(List<CheckedCut.Entry> entries) {
    exchange.cutOf(List.of(entries));
    StorageUse use = exchange.ledger.storageUse().orElseThrow();
    assertThat(exchange.ledger.keptBytes()).isLessThanOrEqualTo(use.tariff().capacityBytes());
  }

  private static <T> List<T> many(int count, IntFunction<T> each) {
    return IntStream.range(0, count).mapToObj(each).toList();
  }
}
