package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.main;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.runtime.Query;
import tollgate.state.ServiceStory.Published;

/** Timers, the end, and what services do with each other. */
class ServiceEndTest {
  private static final String ENDS = "ends by 2000000 to owner ";
  private static final String CLOCK =
      """
      {
        private method ring(n: Nat, pay: Stack) { emit(n); deposit(pay, owner) }
        private method fail(pay: Stack) { deposit(pay, owner); require now() < 0 else "no" }
        method set(n: Nat, due: Int, pay: Stack) { ring(n, pay) at due }
        method doom(pay: Stack) { try fail(pay) at 0 }
        method close(due: Int) { endAt(due) }
        on end { emit("end") }
      }
      """;

  private static final String BANK =
      """
      ends never {
        table accounts: Address -> Stack
        method open(pay: Stack) { accounts.put(caller(), pay) }
        method withdraw(): Stack { return accounts.take(caller()) else abort "no account" }
      }
      """;
  private static final String TRUST =
      """
      {
        method reclaim(id: Bytes<32>, born: Nat) {
          deposit(bank.withdraw() as estate(id, born, self()), owner)
          deposit(collect(), owner)
        }
      }
      """;

  private Exchange exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(100, 1 << 30));
  private ServiceStory story = new ServiceStory(exchange);
  private long keptAtFirst = exchange.ledger.keptBytes();

  @Test
  void aServiceThatEndsItselfTakesNoSecondCallFromTheSameBlock() {
    Published prize =
        story.deploy(
            "prize",
            ENDS
                + """
                {
                  cell pot: Stack = draw(owner, 100)
                  method win() { deposit(pot.split(10) else (), caller()); endAt(now()) }
                }""");
    Published agent = story.deploy("agent", ENDS + "{ method go() { prize.win() } }", prize);

    for (String twice : List.of("prize.win(); prize.win()", "prize.win(); agent.go()")) {
      assertThat(Exchange.faults(story.call(1, twice, prize, agent)))
          .containsExactly("no-contract");
    }
    story.call(1, "prize.win()", prize);
    assertThat(exchange.money(1)).isEqualTo(Exchange.MONEY + 10);
  }

  @Test
  void timersDueByTheEndFireInOrderHoweverLateAndLaterOnesGoHome() {
    Published clock = story.deploy("clock", ENDS + CLOCK);
    story.call(
        1, "clock.set(2, 1500000, draw(wallet, 2)); clock.set(1, 1400000, draw(wallet, 1))", clock);
    story.call(2, "clock.set(3, 1500001, draw(wallet, 40)); clock.close(1500000)", clock);
    exchange.nowMs = 1_399_999 - Exchange.CUT_MS;
    exchange.cut();
    assertThat(events()).isEmpty();
    exchange.nowMs = 3_000_000;
    exchange.runOut();

    assertThat(events()).containsExactly("1", "2", "\"end\"");
    assertThat(exchange.money(0)).isEqualTo(MONEY + 3);
    assertThat(exchange.money(2)).isEqualTo(MONEY);
    assertNothingIsLeft();
  }

  @ParameterizedTest
  @CsvSource({"400, 3", "1000, 4"})
  void aTimerSetsItselfAgainUntilItsStackRunsOutOrItsServiceEnds(int fuel, int turns) {
    String members =
        """
        {
          cell fuel: Stack
          method start(pay: Stack) { fuel = pay; arm(1) }
          private method arm(n: Wide) {
            tick(n) at min(1200000 + (toInt(n) else 0) * 200000, endsAt()) from fuel else emit("stop")
          }
          private method tick(n: Wide) { say(n); arm(n + 1) }
          private method say(n: Wide) { emit(n) }
        }
        """;
    Published clock = story.deploy("clock", ENDS + members);
    story.call(1, "clock.start(draw(wallet, %d))".formatted(fuel), clock);
    exchange.runOut();

    assertThat(events()).hasSize(turns + 1).endsWith("" + turns, "\"stop\"");
    long later =
        exchange.receipts.stream()
            .filter(it -> !it.effects().events().isEmpty())
            .mapToLong(Receipt::reductions)
            .sum();
    assertThat(exchange.money(1)).isEqualTo(MONEY - later);
    assertNothingIsLeft();
  }

  @Test
  void whatIsPaidToAServiceThatNeitherEndsNorCollectsGoesToItsPublisher() {
    Published bank = story.deploy("bank", BANK);
    story.call(1, "bank.open(draw(wallet, 7)); deposit(draw(wallet, 40), address(bank))", bank);
    Hash publisher = bank.name().publisher();
    long before = exchange.ledger.balance(publisher);
    story.call(2, "bank.payHeir(token); bank.payHeir(token)", bank);
    story.call(1, "bank.withdraw()", bank);

    assertThat(exchange.ledger.balance(publisher)).isEqualTo(before + 40);
    assertThat(exchange.money(1)).isEqualTo(MONEY - 40);
  }

  @Test
  void orElseToTheHeirThatItNames() {
    Published bank = story.deploy("bank", BANK.replace("never", "never to owner"));
    long before = exchange.ledger.balance(bank.name().publisher());
    story.call(1, "deposit(draw(wallet, 40), address(bank))", bank);
    story.call(2, "bank.payHeir(token)", bank);

    assertThat(exchange.ledger.balance(bank.name().publisher())).isEqualTo(before);
    assertThat(exchange.money(0)).isEqualTo(MONEY + 40);
  }

  @Test
  void noOtherCodeEverTakesTheLabelOfAServiceThatEndedEarly() {
    story.call(0, "clock.close(0)", story.deploy("clock", ENDS + CLOCK));
    IntStream.range(0, 3).forEach(_ -> exchange.cut());
    assertThat(Exchange.faults(story.run(story.draft("clock", BANK).entry())))
        .containsExactly("label-taken");
    String plain = "new a in { publish a as \"clock\" | contract a() = { retire() } }";
    assertThat(Exchange.faults(story.run(story.entry(0, plain)))).containsExactly("label-taken");

    exchange.nowMs = 2_000_000;
    exchange.cut();
    assertThat(exchange.ledger.keptBytes()).isEqualTo(keptAtFirst);
    assertThat(Exchange.faults(story.run(story.draft("clock", BANK).entry())))
        .containsExactly("label-taken");
  }

  @Test
  void norOfOneThatReachedItsEnd() {
    story.deploy("clock", ENDS + CLOCK);
    exchange.nowMs = 2_000_000;
    IntStream.range(0, 3).forEach(_ -> exchange.cut());

    assertThat(Exchange.faults(story.run(story.draft("clock", BANK).entry())))
        .containsExactly("label-taken");
  }

  @Test
  void onlySoManyLabelsAreKeptWithNoDeposit() {
    Tariff tariff = new Tariff(1, 128 << 10);
    Exchange small = new Exchange(Budget.DEFAULT, Exchange.FUEL, tariff);
    ServiceStory tale = new ServiceStory(small);
    long free = Tariff.units(tariff.capacityBytes()) / 64;
    for (int ended = 1; ended <= 2 * free + 4; ended++) {
      tale.deploy("s" + ended, "ends by 2_000_000 to owner { on start { endAt(0) } }");
      IntStream.range(0, 3).forEach(_ -> small.cut());
      assertThat(small.ledger.held(Exchange.main(0).address()))
          .isEqualTo(Math.max(0, ended - free));
    }
  }

  @Test
  void aLateTimerThatRenewsItsServiceSetsItselfAgain() {
    String move = "endAt(endsAt() + 10_000)";
    String again = "renew(t + 10_000) at t + 10_000 from fuel else ()";
    for (String body : List.of(move + "; " + again, again + "; " + move)) {
      Exchange own = new Exchange(Budget.DEFAULT);
      new ServiceStory(own)
          .deploy(
              "lease",
              """
          ends by 2_000_000 to owner {
            cell fuel: Stack = draw(owner, 900)
            on start { endAt(1_010_000); renew(1_007_000) at 1_007_000 }
            private method renew(t: Int) { if (t < 1_030_000) { emit(t); %s } }
          }"""
                  .formatted(body.replace("renew(t + 10_000)", "renew(toInt(t + 10_000) else 0)")));
      own.nowMs = 1_025_000;
      own.runOut();
      assertThat(own.receipts).flatMap(it -> it.effects().events()).hasSize(3);
    }
  }

  @Test
  void aPauseAcrossTheEndDropsNoPeriod() {
    for (long resumedMs : List.of(1_001_000L, 1_009_500L, 1_012_000L, 1_500_000L)) {
      assertThat(periodsOfALease("endAt(1_100_000)", resumedMs)).isEqualTo(10);
      assertThat(periodsOfALease("()", resumedMs)).isEqualTo(5);
    }
  }

  @Test
  void norDoesOneAcrossTheLatestEnd() {
    assertThat(periodsOfALease("()", 2_000_000)).isEqualTo(5);
  }

  @Test
  void aLateTimerThatGoesByTheClockGetsItsNextTurnOrItsElse() {
    for (String time : List.of("now()", "now() + 1000")) {
      Exchange own = new Exchange(Budget.DEFAULT);
      new ServiceStory(own)
          .deploy(
              "payroll",
              """
              ends by 2_000_000 to owner {
                cell fuel: Stack = draw(owner, 900)
                on start { endAt(1_010_000); batch() at 1_007_000 }
                private method batch() { batch() at %s from fuel else emit("the rest") }
              }"""
                  .formatted(time));
      own.nowMs = 1_011_000;
      own.cut();
      own.runOut();
      assertThat(own.receipts).as(time).flatMap(it -> it.effects().events()).hasSize(1);
    }
  }

  @Test
  void soItDoesThoughATimerCouldHaveMovedTheEnd() {
    assertThat(elsesOfALatePayroll("batch() at 1_007_000")).isOne();
  }

  @Test
  void anElseThatRenewsTheServiceCanSetATimer() {
    String service =
        """
        ends by 2_000_000 to owner {
          cell fuel: Stack = draw(owner, 900)
          on start { endAt(1_010_000); batch() at 1_007_000 }
          private method batch() {
            batch() at now() + 100_000 from fuel else {
              endAt(1_500_000)
              batch() at now() + 100_000 from fuel else { if (WHEN) { emit("lost") } }
            }
          }
        }""";
    assertThat(eventsAfterAPause(service.replace("WHEN", "now() < 1_500_000"), 1_011_000)).isZero();
    assertThat(eventsAfterAPause(service.replace("WHEN", "now() > 0"), 1_011_000))
        .as("the else of the timer that the end cuts off")
        .isOne();
  }

  private static long elsesOfALatePayroll(String timers) {
    return eventsAfterAPause(
        """
        ends by 2_000_000 to owner {
          cell fuel: Stack = draw(owner, 900)
          cell isRenewed: Bool
          on start { endAt(1_010_000); %s }
          private method batch() {
            batch() at now() + 1000 from fuel else emit("the rest")
            if (isRenewed) { endAt(1_100_000) }
          }
        }"""
            .formatted(timers),
        1_011_000);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/multiplying-timers-hold-off-the-end.md",
      withExceptions = AssertionError.class)
  void timersThatEachSetTwoMoreDoNotHoldOffTheEnd() {
    exchange.withoutChecks();
    story.deploy(
        "swarm",
        """
        ends by 1_010_000 to owner {
          cell fuel: Stack = draw(owner, %d)
          on start { tick(1_009_000) at 1_009_000 }
          private method tick(t: Int) {
            each _ in [1, 2] { tick(toInt(t + 1) else 0) at t + 1 from fuel else () }
          }
          on end { emit("end") }
        }"""
            .formatted(MONEY));
    exchange.nowMs = 1_010_000;
    IntStream.range(0, 3).forEach(_ -> exchange.cut());
    assertThat(events()).containsExactly("\"end\"");
  }

  private static long periodsOfALease(String nearTheEnd, long resumedMs) {
    return eventsAfterAPause(
        """
            ends by 2_000_000 to owner {
              cell fuel: Stack = draw(owner, 900)
              on start { endAt(1_010_000); tick(1_001_000) at 1_001_000 }
              private method tick(t: Int) {
                emit(t)
                if (endsAt() - t < 2000) { %s }
                if (t < 1_019_000) { tick(toInt(t + 2000) else 0) at t + 2000 from fuel else () }
              }
            }"""
            .formatted(nearTheEnd),
        resumedMs);
  }

  private static long eventsAfterAPause(String service, long resumedMs) {
    Exchange own = new Exchange(Budget.DEFAULT);
    new ServiceStory(own).deployAsOldBytes("late", service);
    own.nowMs = resumedMs;
    own.cut();
    own.runOut();
    return own.receipts.stream().mapToLong(it -> it.effects().events().size()).sum();
  }

  @Test
  void aLateTimerThatRepeatsInThePastDoesNotHoldOffAnEarlyEnd() {
    story.deploy(
        "spin",
        """
        ends by 2_000_000 to owner {
          cell fuel: Stack = draw(owner, 1000)
          on start { endAt(1_010_000); tick() at 1_001_000 }
          private method tick() { emit(1); tick() at 0 from fuel else () }
        }""");
    exchange.nowMs = 1_012_000;
    IntStream.range(0, 5).forEach(_ -> exchange.cut());
    assertThat(events()).hasSize(2);
    assertThat(exchange.ledger.checkpoint().supply().held()).isZero();
  }

  @Test
  void anEndInThePastDropsNoTimerThatWasDue() {
    story.call(
        1,
        "clock.set(7, now(), draw(wallet, 50)); clock.close(0)",
        story.deploy("clock", ENDS + CLOCK));
    exchange.runOut();
    assertThat(exchange.money(1)).isEqualTo(MONEY - 50);
  }

  @Test
  void aTimerThatWasDueMovesTheEndHoweverLateItRuns() {
    Published lease =
        story.deploy(
            "lease",
            ENDS
                + """
                {
                  on start { endAt(now() + 9000); renew() at now() + 5000 }
                  private method renew() { endAt(1900000) }
                  view until(): Int { return endsAt() }
                  on end { endAt(2000000) }
                }""");
    Query until = new Query.View("until", List.of());
    exchange.nowMs += 20_000;
    exchange.cut();
    assertThat(story.read(lease, until)).isEqualTo("1900000");
    exchange.nowMs = 1_900_000;
    IntStream.range(0, 3).forEach(_ -> exchange.cut());
    assertThat(exchange.ledger.published(lease.name())).isEmpty();
  }

  @Test
  void aServiceThatNeverEndsCannotImportOneThatEnds() {
    Published clock = story.deploy("clock", ENDS + CLOCK);
    Published user = story.draft("user", "ends never { method go() { clock.close(0) } }", clock);
    assertThat(Exchange.faults(story.run(user.entry()))).containsExactly("wrong-type");
  }

  @Test
  void aTimerWithTooManyEstatesToCollectTakesItsElse() {
    String members =
        """
        {
          method pay(ids: List<Nat, 16>, all: Stack) {
            each id in ids { deposit(all.split(1) else (), estate(sha256(toByteArray(id)), 0, owner)) }
            deposit(all, self())
            gather(ids) at now() + 1
          }
          private method gather(ids: List<Nat, 16>) {
            each id in ids { let _ = estate(sha256(toByteArray(id)), 0, owner) else owner }
            deposit(collect(), owner)
          }
        }
        """;
    Published heirs = story.deploy("heirs", ENDS + members);
    story.call(
        1,
        "heirs.pay(%s, draw(wallet, 116))".formatted(IntStream.range(0, 16).boxed().toList()),
        heirs);
    exchange.cut();

    assertThat(exchange.money(0)).isEqualTo(MONEY + 14 + 100);
  }

  @Test
  void aTimerThatAbortsIsUndoneAndTheRestGoOn() {
    Published clock = story.deploy("clock", ENDS + CLOCK);
    story.call(1, "clock.doom(draw(wallet, 50)); clock.set(1, 0, draw(wallet, 1))", clock);
    Receipt followUp = exchange.cut().receipts().getFirst();

    assertThat(Exchange.faults(followUp)).containsExactly("aborted");
    assertThat(exchange.money(1)).isEqualTo(MONEY - 1);
    assertThat(exchange.ledger.held(main(1).address())).isZero();
    assertThat(Exchange.faults(story.call(1, "clock.set(1, 2000001, ())", clock)))
        .containsExactly("out-of-range");
  }

  @Test
  void callsStopAtOnceAndOnlyTheLabelOutlastsItsDeclaredEnd() {
    Published clock = story.deploy("clock", ENDS + CLOCK);
    CheckedCut.Entry accepted = story.block(2, "clock.set(1, 0, draw(wallet, 5))", clock);
    exchange.cut(story.block(1, "clock.close(now())", clock), accepted);
    assertThat(Exchange.faults(exchange.answer(accepted))).containsExactly("no-contract");
    assertThat(story.read(clock, new Query.Cell("any"))).isEqualTo("no-contract");
    for (long laterMs : List.of(0L, 300_000L)) {
      exchange.nowMs += laterMs;
      assertThat(story.call(2, "clock.close(1999999)", clock).refusal())
          .isInstanceOf(Refusal.ImportRetired.class);
    }

    assertThat(exchange.ledger.checkpoint().supply().held()).isZero();
    assertThat(exchange.ledger.holdings(main(1).address(), 1)).isEmpty();
    assertThat(exchange.ledger.keptBytes()).isEqualTo(keptAtFirst);
    exchange.runOut();
    assertNothingIsLeft();
    assertThat(Exchange.faults(story.run(story.draft("clock", ENDS + CLOCK).entry())))
        .containsExactly("label-taken");
  }

  @Test
  void underRules8AFloodOfTimersDelaysNoCallAndNoOtherServicesTimer() {
    exchange =
        new Exchange(Edition.RULES_8, Budget.DEFAULT, Exchange.FUEL, new Tariff(100, 1 << 30));
    story = new ServiceStory(exchange);
    keptAtFirst = exchange.ledger.keptBytes();
    Published flooded = floodBeside(story.deploy("quiet", ENDS + CLOCK));
    Receipt call = story.call(3, "flooded.set(8, 0, ())", flooded);

    assertThat(call.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(events()).contains("7").hasSizeLessThan(1000);
    exchange.runOut();
    assertThat(events()).hasSize(2004);
    assertNothingIsLeft();
  }

  private Published floodBeside(Published quiet) {
    Published flooded = story.deploy("flooded", ENDS + CLOCK);
    for (int i = 0; i < 10; i++) {
      story.call(1, twoHundredTimes("flooded.set(0, 1100000, ())"), flooded);
    }
    story.call(2, "quiet.set(7, 1100010, ())", quiet);
    exchange.nowMs = 1_100_000;
    return flooded;
  }

  @Test
  void aFloodOfTimersDelaysOnlyTheLaterCallsOfItsOwnService() {
    Published quiet = story.deploy("quiet", ENDS + CLOCK);
    Published flooded = floodBeside(quiet);
    CheckedCut.Entry later = story.block(3, "flooded.set(8, 0, ())", flooded);
    CheckedCut.Entry elsewhere = story.block(3, "quiet.set(9, 1100100, ())", quiet);
    exchange.cut(later, elsewhere);

    assertThat(exchange.fate(elsewhere)).isEqualTo("EXECUTED");
    assertThat(exchange.isAnswered(later)).isFalse();
    assertThat(events()).contains("7").hasSizeLessThan(1100);
    exchange.runOut();
    assertThat(exchange.fate(later)).isEqualTo("EXECUTED");
    assertThat(events()).hasSize(2005);
    assertThat(events().indexOf("8")).isGreaterThan(events().lastIndexOf("0"));
    assertNothingIsLeft();
  }

  @Test
  void aLargeServiceSendsEverythingHomeInSlices() {
    Published pool =
        story.deploy(
            "pool",
            ENDS
                + "{ cell last: Nat\n table kept: Nat -> Stack\n method add(pay: Stack) { last += 1; kept.put(last, pay) } }");
    for (int i = 0; i < 14; i++) {
      story.call(
          1 + i % 7,
          "let all = draw(wallet, 200); " + twoHundredTimes("pool.add(all.split(1) else ())"),
          pool);
    }
    exchange.nowMs = 2_000_000;
    Applied first = exchange.cut();
    assertThat(first.hasCarriedWork()).isTrue();
    assertThat(first.workTicks()).isLessThan(3_000_000);
    exchange.runOut();

    assertThat(IntStream.range(0, 8).mapToObj(exchange::money)).containsOnly(MONEY);
    assertNothingIsLeft();
  }

  @Test
  void aServiceCallsAsItselfAndItsHeirGetsWhatWasPaidToIt() {
    Published inner =
        story.deploy(
            "inner",
            "ends by 1500000 to owner { cell pot: Stack\n method keep(pay: Stack): Address { pot = rehome(pay, caller()); return caller() } }");
    Published outer =
        story.deploy(
            "outer",
            ENDS
                + """
                {
                  method pass(pay: Stack): Bool { return inner.keep(pay) == self() }
                  method tip(pay: Stack) { deposit(pay, self()) }
                  method tips(): Stack { return collect() }
                }
                """,
            inner);
    assertThat(story.call(1, "return outer.pass(draw(wallet, 70))", outer).effects().stdout())
        .containsExactly("true");
    story.call(1, "outer.tip(draw(wallet, 5))", outer);
    exchange.cut(
        story.block(1, "outer.tip(draw(wallet, 3))", outer),
        story.block(2, "outer.tips(); outer.tips()", outer),
        story.block(3, "outer.tips()", outer));
    assertThat(List.of(exchange.money(2), exchange.money(3))).containsExactly(MONEY + 5, MONEY);
    exchange.nowMs = 1_500_000;
    exchange.cut();
    assertThat(Exchange.faults(story.call(1, "outer.pass(draw(wallet, 1))", outer)))
        .containsExactly("no-contract");
    exchange.runOut();

    assertThat(exchange.money(0)).isEqualTo(MONEY + 73);
    assertNothingIsLeft();
  }

  @Test
  void aStackWhoseHomeIsTheServiceGoesToTheHeir() {
    Published pot =
        story.deploy(
            "pot",
            ENDS + "{ cell all: Stack\n method add(pay: Stack) { all = join(all, pay, self()) } }");
    story.call(1, "pot.add(draw(wallet, 5)); pot.add(draw(wallet, 6))", pot);
    exchange.runOut();

    assertThat(exchange.money(0)).isEqualTo(MONEY + 11);
    assertNothingIsLeft();
  }

  @Test
  void aRefundThatComesAfterTheEndStillReachesTheHeirAndNoOneElse() {
    Published inner =
        story.deploy(
            "inner",
            ENDS + "{ cell pot: Stack\n method keep(pay: Stack) { pot = rehome(pay, caller()) } }");
    Published outer =
        story.deploy(
            "outer",
            "ends by 1500000 to owner { method pass(pay: Stack) { inner.keep(pay) } }",
            inner);
    Receipt birth = exchange.answer(outer.entry());
    String claim = "estate(\"%s\".hexToBytes(), %d, wallet)".formatted(birth.id(), birth.height());
    story.call(1, "outer.pass(draw(wallet, 70))", outer);
    assertThat(Exchange.faults(story.call(0, claim))).containsExactly("no-right");
    exchange.runOut();
    assertThat(exchange.money(0)).isEqualTo(MONEY + 70);

    story.call(
        1,
        "deposit(draw(wallet, 5), %s)"
            .formatted(claim.replace("wallet", AssetsTest.text(Exchange.wallet(0).address()))));
    story.call(1, claim);
    assertThat(exchange.money(1)).isEqualTo(MONEY - 75);
    story.call(0, claim + "; " + claim);
    assertThat(exchange.money(0)).isEqualTo(MONEY + 75);
    assertNothingIsLeft();
  }

  @Test
  void onlyTheHeirSpeaksForAServiceAndOnlyOnceItHasGone() {
    Published bank = story.deploy("bank", BANK);
    String withdrawal = "bank.withdraw() as " + estate(saver("owner", bank), "wallet");
    assertThat(Exchange.faults(story.call(0, withdrawal, bank))).containsExactly("no-right");
    exchange.runOut();

    assertThat(Exchange.faults(story.call(1, withdrawal, bank))).containsExactly("aborted");
    assertThat(Exchange.faults(story.call(0, withdrawal, bank))).isEmpty();
    assertThat(exchange.money(0)).isEqualTo(MONEY + 70);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServiceThatIsAnHeirSpeaksForTheEstateAndThenItsOwnHeirDoes(boolean hasGone) {
    Published bank = story.deploy("bank", BANK);
    Published trust = story.deploy("trust", (hasGone ? ENDS : "ends never ") + TRUST, bank);
    Published saver =
        saver("\"" + TextForm.ADDRESS.format(addressOf(trust, hasGone)) + "\".toAddress()", bank);
    exchange.runOut();

    String call =
        hasGone
            ? "bank.withdraw() as " + estate(saver, estate(trust, "wallet"))
            : "trust.reclaim(" + birthOf(saver) + ")";
    story.call(0, call, hasGone ? bank : trust);
    assertThat(exchange.money(0)).isEqualTo(MONEY + 70);
  }

  @Test
  void aServiceKnowsItsImportsAddressEvenAfterThatHasGone() {
    Published fund = story.deploy("fund", ENDS + "{ view where(): Address { return self() } }");
    Published shop =
        story.deploy(
            "shop",
            "ends by 9000000 to owner { method buy(pay: Stack) { deposit(pay, address(fund)) } }",
            fund);
    assertThat(story.call(1, "return address(fund) == fund.where()", fund).effects().stdout())
        .containsExactly("true");
    story.call(1, "shop.buy(draw(wallet, 5))", shop);
    exchange.nowMs = 3_000_000;
    IntStream.range(0, 3).forEach(_ -> exchange.cut());
    assertThat(exchange.ledger.published(fund.name())).isEmpty();

    story.call(1, "shop.buy(draw(wallet, 6))", shop);
    exchange.cut();
    assertThat(exchange.money(0)).isEqualTo(MONEY + 11);
  }

  private Hash addressOf(Published service, boolean ends) {
    Receipt birth = exchange.answer(service.entry());
    Hash heir = ends ? Exchange.wallet(0).address() : Hash.ZERO;
    return new Encoder().u8('S').hash(birth.id()).nat(birth.height()).hash(heir).digest();
  }

  /** A service that ends with 70 tokens in the bank. */
  private Published saver(String heir, Published bank) {
    Published saver =
        story.deploy(
            "saver",
            "ends by 1500000 to %s { method save(pay: Stack) { bank.open(pay) } }".formatted(heir),
            bank);
    story.call(1, "saver.save(draw(wallet, 70))", saver);
    return saver;
  }

  private String estate(Published service, String heir) {
    return "estate(%s, %s)".formatted(birthOf(service), heir);
  }

  private String birthOf(Published service) {
    Receipt birth = exchange.answer(service.entry());
    return "\"%s\".hexToBytes(), %d".formatted(birth.id(), birth.height());
  }

  private static String twoHundredTimes(String statement) {
    return "let ten = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]; each _ in ten ++ ten { each _ in ten { %s } }"
        .formatted(statement);
  }

  private List<String> events() {
    return exchange.receipts.stream()
        .flatMap(it -> it.effects().events().stream())
        .map(Effects.Event::value)
        .toList();
  }

  private void assertNothingIsLeft() {
    assertThat(exchange.ledger.checkpoint().supply().held()).isZero();
    assertThat(exchange.ledger.census().isEmpty()).isTrue();
    assertThat(exchange.ledger.keptBytes()).isEqualTo(keptAtFirst);
    assertThat(exchange.ledger.holdings(main(1).address(), 1)).isEmpty();
  }
}
