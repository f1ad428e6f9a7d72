package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.crypto.PublicKey;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Amount;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Guardians;
import tollgate.protocol.Intent;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Receipt;
import tollgate.protocol.Role;
import tollgate.protocol.Window;
import tollgate.state.CheckedCut.Entry;
import tollgate.state.ServiceStory.Published;

/**
 * A deployment keeps the time and the place that finality gave it. A cut takes in 32 here. {@code
 * -Dtollgate.rules=RULES_8} shows what rules 8 did.
 */
class WaitingTest {
  private static final Budget SMALL =
      Budget.DEFAULT.within(
          new CutLimits(
              new CutLimits.Size(32, 8, 8_000_000, 5_000_000, 1_000_000, 1_500_000, 32_000),
              CutLimits.STANDARD.runs(),
              CutLimits.STANDARD.waiting()));

  private static final Edition RULES =
      Edition.valueOf(System.getProperty("tollgate.rules", Edition.NEWEST.name()));

  private static final String TENDER =
      """
      ends never {
        cell best: Stack
        method open() { close() at now() + 5000 }
        method bid(offer: Stack) {
          require now() < dueMs else "too late"
          if (count(offer) > count(best)) { best = offer }
        }
        private method close() { deposit(best, owner) }
      }""";

  private static final String LOOP =
      "new go in { go!(300) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";

  private static final Owners FIRST = Owners.first(keyOf(1));

  private Exchange exchange = new Exchange(RULES, SMALL, Exchange.FUEL, Tariff.DEVELOPMENT);
  private ServiceStory story = new ServiceStory(exchange);

  @Test
  void aFinishStaysBehindACancelThatWasFinalInTime() {
    Owners guarded = FIRST.guardedBy(1, List.of(keyOf(2)), Guardians.DELAY_MS_MIN);
    Owners taken = guarded.recoveredBy(1, List.of(keyOf(10)));
    exchange.cut(byOwners(FIRST, guarded));
    exchange.cut(recovery(taken, Role.GUARDIANS, new Owner(keyOf(2), 0)));

    queue(byOwners(guarded, guarded.renewed()));
    exchange.nowMs += Guardians.DELAY_MS_MIN;
    exchange.cut(recovery(taken, Role.SUCCESSORS, taken.keys().getFirst()));
    exchange.settle();

    assertThat(exchange.ledger.proveOwners(FIRST.address()).owners()).contains(guarded.renewed());
  }

  @Test
  void aStolenKeysLaterPaymentStaysBehindItsRevocation() {
    queue(byOwners(FIRST, FIRST.replacedBy(1, List.of(keyOf(10)))));
    Entry theft = exchange.transfer(1, 2, 500);
    exchange.cut(theft);
    exchange.settle();

    assertThat(exchange.answer(theft).status()).isEqualTo(Receipt.Status.REFUSED);
    assertThat(exchange.money(1)).isEqualTo(MONEY);
  }

  @Test
  void aPayerWhosePlacesAreAllTakenCanStillChangeItsKeys() {
    exchange.cutOf(List.of(many(400, _ -> exchange.deploy(1, "Nil"))));
    Intent change = intentOf(byOwners(FIRST, FIRST.replacedBy(1, List.of(keyOf(10)))));

    assertThat(
            exchange.ledger.isQueueFullFor(intentOf(exchange.transfer(1, 2, 1)), FIRST.address()))
        .isTrue();
    assertThat(exchange.ledger.isQueueFullFor(change, FIRST.address())).isFalse();
  }

  @Test
  void aQueuedCallSeesTheTimeAtWhichItWasFinal() {
    Entry bid = queuedBid();
    exchange.nowMs += 20_000;
    exchange.runOut();

    assertThat(exchange.fate(bid)).isEqualTo("EXECUTED");
    assertThat(exchange.money(0)).isEqualTo(MONEY + 10);
  }

  @Test
  void soDoesOneThatRules8Queued() {
    use(new Exchange(Edition.RULES_8, SMALL, Exchange.FUEL, Tariff.DEVELOPMENT));
    Entry auction = exchange.auction("vase", 5_000);
    exchange.cut(auction);
    Entry bid = queuedBid();
    queue(exchange.bid(1, "vase", auction, 20));
    exchange.nowMs += 20_000;
    exchange.switchRulesInNextCut();
    exchange.cut(exchange.bid(2, "vase", auction, 99));
    exchange.runOut();

    assertThat(exchange.fate(bid)).isEqualTo("EXECUTED");
    assertThat(exchange.money(0)).isEqualTo(MONEY + 30);
  }

  @Test
  void whatRules8QueuedIsInTimeForAnEndButShowsNoContractAnEarlierTime() {
    use(new Exchange(Edition.RULES_8, SMALL, Exchange.FUEL, Tariff.DEVELOPMENT));
    Published shop =
        story.deploy("shop", "ends by 1_010_000 to owner { method look() { emit(now()) } }");
    Published desk =
        story.deployPlain(
            "desk", "new desk in { publish desk | contract desk() = { emit(now()) } }");
    String plain = "import desk from \"desk.rho\"\ndesk!()";
    Entry[] queued = {story.block(1, "shop.look()", shop), story.entry(1, plain, desk)};
    queue(queued);
    exchange.nowMs += 5_000;
    exchange.cut(story.block(2, "shop.look()", shop), story.entry(2, plain, desk));
    assertThat(queued).noneMatch(exchange::isAnswered);
    exchange.nowMs += 20_000;
    exchange.switchRulesInNextCut();
    exchange.runOut();

    assertThat(queued).extracting(exchange::fate).containsOnly("EXECUTED");
    assertThat(exchange.receipts.stream().flatMap(it -> it.effects().events().stream()).toList())
        .extracting(it -> Long.parseLong(it.value()))
        .hasSize(4)
        .isSorted();
  }

  /** Each needs over half of the purse and pays itself, so one runs in a cut. */
  @Test
  void whatWaitsForFundsExpiresThoughACutHasNoTimeToRefuseItAll() {
    exchange.lifetimeMs = 5_000;
    List<Entry> payments = many(48, i -> exchange.transfer(i % 2, i % 2, 600));
    IntStream.range(0, 4)
        .forEach(i -> exchange.cutOf(List.of(payments.subList(12 * i, 12 * i + 12))));
    List<Entry> waiting =
        payments.stream()
            .filter(
                it ->
                    exchange.receipts.stream().noneMatch(r -> r.id().equals(it.authorized().id())))
            .toList();
    exchange.nowMs += 60_000;
    exchange.settle();

    assertThat(waiting)
        .hasSizeGreaterThan(SMALL.limits().size().deployments())
        .extracting(exchange::fate)
        .containsOnly("expired");
  }

  @Test
  void aCallKeepsItsTimeHoweverLongItsServiceIsQueued() {
    Published shop = story.draft("shop", "ends by 1_010_000 to owner { method look() { } }");
    List<Entry> crowd = many(300, _ -> exchange.deploy(0, EmptyBlock.PROGRAM, it -> it));
    crowd.add(shop.entry());
    exchange.cutOf(List.of(crowd));
    Entry call = story.block(1, "shop.look()", shop);
    exchange.cut(call);
    assertThat(exchange.isAnswered(shop.entry())).isFalse();
    exchange.nowMs += 20_000;
    exchange.settle();

    assertThat(exchange.fate(call)).isEqualTo("EXECUTED");
  }

  @Test
  void norDoesAnUpgradeThatAddsAnImportTakeItsTimeAway() {
    String members =
        "ends never upgradable by owner after 1000 { method look() { emit(now()) } %s }";
    Published desk = story.deploy("desk", "ends never { method ping() { } }");
    Published shop = story.deploy("shop", members.formatted(""));
    byte[] code =
        story
            .successor(shop, members.formatted("method pass() { desk.ping() }"), desk)
            .orThrow()
            .program()
            .bytes();
    List<Entry> entries = many(100, _ -> story.block(1, "shop.look()", shop));
    Entry last = entries.getLast();
    entries.addFirst(story.posting(0, shop, code));

    long finalMs =
        exchange
                .cutOf(List.of(many(100, _ -> story.block(0, "shop.look()", shop))))
                .checkpoint()
                .timeMs()
            + Exchange.CUT_MS;
    exchange.cutOf(List.of(entries));
    exchange.settle();

    assertThat(exchange.fate(entries.getFirst())).isEqualTo("EXECUTED");
    assertThat(exchange.answer(last).effects().events())
        .singleElement()
        .matches(it -> it.value().equals("" + finalMs));
  }

  @Test
  void aPlainDeadlineWaitsForABidThatAServicePassesOn() {
    Published bid =
        story.deployPlain(
            "bid",
            """
            purse w
            new bid, got in {
              publish bid | contract bid(@offer: Stack) = { got!(offer) } |
              for (@offer <- got) { deposit(offer, w) | retire() } until now() + 5000 else { retire() }
            }""");
    Published broker =
        story.deploy(
            "broker",
            "ends never { method place(offer: Stack) { bid!(offer) else abort \"over\" } }",
            bid);

    queue(story.block(1, "broker.place(draw(wallet, 10))", broker));
    exchange.nowMs += 20_000;
    exchange.runOut();

    assertThat(exchange.money(0)).isEqualTo(MONEY + 10);
  }

  @Test
  void aDeadlineWaitsForTheCallOfABusyPayer() {
    use(new Exchange(RULES, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT));
    Entry auction = exchange.auction("vase", 400);
    exchange.cut(auction);
    exchange.cutOf(List.of(many(300, _ -> exchange.deploy(1, LOOP))));

    exchange.cut(exchange.bid(1, "vase", auction, 10));
    exchange.nowMs += 400;
    exchange.runOut();

    assertThat(exchange.money(0)).isEqualTo(MONEY + 10);
  }

  @Test
  void queuedBidsThatAskForMoreTimeThanIsLeftDoNotCloseTheLot() {
    Published lot = lotThatEndsBy(exchange.nowMs + 5_000);
    List<Entry> bids = many(3, _ -> story.block(1, "lot.bid()", lot));

    queue(bids.toArray(Entry[]::new));
    exchange.nowMs += 20_000;
    Entry late = story.block(2, "lot.bid()", lot);
    exchange.cut(late);
    exchange.settle();

    assertThat(bids).extracting(exchange::fate).containsOnly("EXECUTED");
    assertThat(exchange.fate(late)).isEqualTo("import-retired");
  }

  @Test
  void aBidAfterTheFirstCloseWaitsForOneThatPutsItOff() {
    Published lot = lotThatEndsBy(exchange.nowMs + 500_000);

    queue(story.block(1, "lot.bid()", lot));
    exchange.nowMs += 20_000;
    Entry second = story.block(2, "lot.bid()", lot);
    exchange.cut(second);
    exchange.settle();

    assertThat(exchange.fate(second)).isEqualTo("EXECUTED");
  }

  @Test
  void inAFullLedgerADeadlineWaitsForACallThatAwaitsItsTrial() {
    use(new Exchange(RULES, Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 128 << 10)));
    Entry real = escrow("real", 1_000_000 + 30_000);
    Entry other = escrow("other", Long.MAX_VALUE / 4);
    fillLedger();
    exchange.nowMs = 1_000_000 + 29_500;

    exchange.cutOf(List.of(many(800, _ -> confirm(3, other, "other"))));
    exchange.cut(confirm(1, real, "real"));
    exchange.nowMs += 1_000;
    long height = exchange.ledger.checkpoint().height();
    exchange.settle();

    assertThat(exchange.ledger.checkpoint().height() - height).as("cuts").isLessThan(40);
    assertThat(exchange.money(2)).isEqualTo(MONEY + 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterCallOnTrialStaysBehindAnEarlierTimer(boolean isFirstRefused) {
    use(new Exchange(RULES, Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 128 << 10)));
    Published vote =
        story.deployPlain(
            "vote",
            """
            new vote, state, closed, out(`rho:io:stdout`) in {
              publish vote | state!(true, 0) | closed!() at 1032000 |
              contract vote(@yes: Int) = {
                for (@isOpen, @n <- state) {
                  if (isOpen and yes > 0) { state!(true, n + 1) } else { state!(isOpen, n) }
                }
              } |
              for (<- closed; @isOpen, @n <- state) { out!(n) | state!(false, n) }
            }""");
    String head = "import vote from \"vote.rho\"\n";
    exchange.cut(
        story.entry(1, head + "new go in { go!() at 1030000 | for (<- go) { vote!(1) } }", vote));
    Published mill =
        story.deploy(
            "mill",
            "ends never { method grind() { %s }\nmethod poke() { vote!(0) else abort \"over\" } }"
                .formatted(CutSharesTest.HASHING),
            vote);
    Published log = fillLedger();
    String idle = head + "vote!(0) | ".repeat(7) + "vote!(0)";
    exchange.nowMs = 1_029_000;

    exchange.cutOf(List.of(many(60, _ -> story.block(3, "mill.grind()", mill))));
    Entry early = isFirstRefused ? logLine(log, 900) : story.entry(2, idle, vote);
    exchange.cut(early);
    exchange.nowMs = 1_031_000;
    exchange.cut();
    exchange.nowMs = 1_033_000;
    Entry late = story.entry(2, idle, vote);
    exchange.cut(late);
    assertThat(exchange.isAnswered(early)).isFalse();
    exchange.settle();
    exchange.cut();

    assertThat(exchange.fate(early)).isEqualTo(isFirstRefused ? "no-room" : "EXECUTED");
    assertThat(exchange.fate(late)).isEqualTo("EXECUTED");
    assertThat(exchange.receipts.stream().flatMap(it -> it.effects().output().stream()))
        .containsExactly("1");
  }

  @Test
  void queuedCallsOfOneVastImportShareACut() {
    assertThat(cutsToPassFreeCalls(1)).isLessThan(25);
  }

  @Test
  void freeCallsThatTakeTurnsAtVastImportsHoldNoLineForLong() {
    assertThat(cutsToPassFreeCalls(2)).isLessThan(25);
  }

  @Test
  void theQueueDrainsThoughATimerIsDueInEveryCut() {
    Published jobs =
        story.deploy(
            "jobs",
            "ends never { method post() { done() at now() + 50 }\nprivate method done() { emit(1) } }");
    IntFunction<Entry> post = i -> story.block(i % Exchange.USERS, "jobs.post()", jobs);
    for (int cut = 0; cut < 20; cut++) {
      exchange.cutOf(List.of(many(45, post)));
    }
    assertThat(exchange.ledger.delayedCount()).isGreaterThan(200);

    for (int cut = 0; cut < 40; cut++) {
      exchange.cutOf(List.of(many(4, post)));
    }

    assertThat(exchange.ledger.delayedCount()).isZero();
  }

  @Test
  void aFloodOnOneServiceHoldsUpNeitherPaymentsNorOtherServices() {
    Published mill =
        story.deploy(
            "mill", "ends never { method grind() { %s } }".formatted(CutSharesTest.HASHING));
    Published desk = story.deploy("desk", "ends never { method ping() { } }");
    exchange.cutOf(List.of(many(100, i -> story.block(i % 4, "mill.grind()", mill))));

    for (int cut = 0; cut < 4; cut++) {
      List<Entry> others = List.of(exchange.transfer(1, 2, 1), story.block(1, "desk.ping()", desk));
      exchange.cutOf(List.of(others));
      assertThat(others).extracting(exchange::fate).containsOnly("EXECUTED");
    }
    assertThat(exchange.ledger.delayedCount()).isGreaterThan(50);
  }

  @Test
  void timersThatNeverCatchUpHoldOthersUpOnlyForAWhile() {
    Published desk = story.deploy("desk", "ends never { method ping() { } }");
    String pay = "param to: Address\ndeposit(draw(payer, 1000000), to)";
    exchange.cut(exchange.deploy(0, pay, Exchange.address(Exchange.wallet(0))));
    Published hog =
        story.deploy(
            "hog",
            """
            ends never {
              cell fuel: Stack = draw(owner, 1_000_000)
              method start() { try spin(now()) at now() }
              method ping() { desk.ping() }
              private method spin(t: Int) {
                %s
                try spin(t + 1) at t + 1 from fuel else ()
              }
            }"""
                .formatted(CutSharesTest.HASHING),
            desk);
    exchange.cut(story.block(1, "hog.start()", hog));
    exchange.cut();
    exchange.cut(story.block(1, "hog.ping()", hog));
    Entry honest = story.block(2, "desk.ping()", desk);
    exchange.cut(honest);

    exchange.nowMs += 10_000;
    exchange.cut();
    exchange.cut();

    assertThat(exchange.fate(honest)).isEqualTo("EXECUTED");
    Entry next = story.block(2, "desk.ping()", desk);
    assertThat(exchange.cut(next).hasCarriedWork()).isTrue();
    assertThat(exchange.fate(next)).isEqualTo("EXECUTED");
  }

  @Test
  void aQueuedRunGetsItsReceiptsInOrderAndItsSignerHearsOfTheFirstAndLast() {
    exchange.lifetimeMs = Window.BRIEF_MS_MAX + 30_000;
    Entry job =
        exchange.deployFrom(
            Exchange.main(1),
            1,
            Exchange.prove("purse w\n" + LOOP.replace("300", "100000")),
            it -> it);
    exchange.lifetimeMs = Exchange.LIFETIME_MS;

    queue(job);
    exchange.nowMs += 2 * Window.BRIEF_MS_MAX;
    exchange.settle();
    exchange.nowMs += 20_000;
    exchange.cut();

    List<Receipt> all =
        exchange.receipts.stream().filter(it -> it.id().equals(job.authorized().id())).toList();
    assertThat(all.subList(0, all.size() - 2))
        .hasSizeGreaterThan(1)
        .allMatch(it -> it.status() == Receipt.Status.RUNNING);
    assertThat(all.getLast().status()).isEqualTo(Receipt.Status.FOLLOW_UP);
    assertThat(List.of(all.getFirst(), exchange.answer(job)))
        .allMatch(
            it -> it.movements().credits().contains(new Amount(Exchange.wallet(1).address(), 0)));
    assertThat(exchange.ledger.held(Exchange.main(1).address())).isZero();
  }

  @Test
  void aLaneOwesForAProgramOnlyWhileItHasACallOfItQueued() {
    exchange.cutOf(
        List.of(
            many(40, _ -> exchange.deploy(1, "Nil")), many(400, _ -> exchange.deploy(2, "Nil"))));
    assertThat(exchange.ledger.queuedBytes()).containsOnlyKeys(0, 1);

    IntStream.range(0, 6).forEach(_ -> exchange.cut());

    assertThat(exchange.ledger.queuedBytes()).containsOnlyKeys(1);
  }

  @Test
  void aBidderCannotCallAQueuedBidOffByEmptyingItsPurse() {
    Published mill =
        story.deploy(
            "mill",
            "ends never { method grind() { %s }\nmethod bid(offer: Stack) { deposit(offer, owner) } }"
                .formatted(CutSharesTest.HASHING));
    exchange.cutOf(List.of(many(30, _ -> story.block(2, "mill.grind()", mill))));
    Entry bid = story.block(1, "mill.bid(draw(wallet, 1000))", mill);
    exchange.cut(bid);

    exchange.cut(exchange.transfer(1, 3, 1000));
    exchange.settle();

    assertThat(exchange.fate(bid)).isEqualTo("EXECUTED");
  }

  private Entry queuedBid() {
    story.name("dueMs", exchange.nowMs + 5_000);
    Published tender = story.deploy("tender", TENDER);
    story.call(0, "tender.open()", tender);
    Entry bid = story.block(1, "tender.bid(draw(wallet, 10))", tender);
    queue(bid);
    return bid;
  }

  private Published lotThatEndsBy(long latestMs) {
    return story.deploy(
        "lot",
        "ends by %d to owner { on start { endAt(now() + 5000) }\nmethod bid() { endAt(now() + 60000) } }"
            .formatted(latestMs));
  }

  private Published fillLedger() {
    Published log =
        story.deployPlain(
            "log",
            "new log, lines in { publish log | contract log(@s: String) = { if (s != \"\") { lines!(s) } else { for (_ <= lines) { Nil } } } }");
    for (int bytes : new int[] {10_000, 1_000, 1}) {
      Entry line;
      do {
        line = logLine(log, bytes);
        exchange.cut(line);
        exchange.settle();
      } while (exchange.fate(line).equals("EXECUTED"));
    }
    return log;
  }

  private Entry logLine(Published log, int bytes) {
    String source = "param s: String\nimport log from \"log.rho\"\nlog!(s)";
    return story.entry(7, source, List.of(new Data.Text("x".repeat(bytes))), log);
  }

  /** Has 100 overdrawn calls import so many vast services in turn, and a victim's. */
  private long cutsToPassFreeCalls(int vastServices) {
    Published desk =
        story.deploy("desk", "ends never { method pay(s: Stack) { deposit(s, owner) } }");
    List<Published> vast =
        IntStream.range(0, vastServices)
            .mapToObj(
                i ->
                    story.deploy(
                        "vast" + i,
                        "ends never { method ping() { }\nview text(): String<20000> { return \"%s\" } }"
                            .formatted(("" + i).repeat(20_000))))
            .toList();
    List<Entry> calls =
        many(
            100,
            i ->
                story.block(
                    1,
                    "vast%d.ping()\ndesk.pay(draw(wallet, %d))"
                        .formatted(i % vastServices, 2 * MONEY),
                    desk,
                    vast.get(i % vastServices)));
    long height = exchange.cutOf(List.of(calls)).checkpoint().height();
    Entry honest = story.block(2, "desk.pay(draw(wallet, 1))", desk);
    exchange.cut(honest);
    exchange.settle();

    assertThat(calls).extracting(exchange::fate).containsOnly("short-of-funds");
    assertThat(exchange.fate(honest)).isEqualTo("EXECUTED");
    return exchange.ledger.checkpoint().height() - height;
  }

  private Entry escrow(String shipment, long deadlineMs) {
    Entry escrow =
        exchange.deploy(
            0,
            Exchange.example("escrow.rho"),
            new Data.Text(shipment),
            Exchange.address(Exchange.main(1)),
            Exchange.address(Exchange.wallet(2)),
            new Data.Int(100),
            new Data.Int(deadlineMs));
    exchange.cut(escrow);
    return escrow;
  }

  private Entry confirm(int user, Entry escrow, String shipment) {
    return exchange.call(
        user,
        Exchange.example("confirm.rho"),
        escrow,
        "confirm/" + shipment,
        new Data.Text(shipment));
  }

  /** Has calls that user 1 pays for be final behind a crowd. */
  private void queue(Entry... calls) {
    List<Entry> entries = many(150, _ -> exchange.deploy(1, "Nil"));
    entries.addAll(List.of(calls));
    exchange.cutOf(List.of(entries));
    assertThat(calls).noneMatch(exchange::isAnswered);
  }

  private Entry byOwners(Owners present, Owners next) {
    return Resigning.with(
        exchange.deploy(1, EmptyBlock.PROGRAM, it -> it),
        it -> it.approvedBy(FIRST.name(), present.keys()).changingTo(next));
  }

  private Entry recovery(Owners next, Role role, Owner approver) {
    return Resigning.asRecovery(
        exchange.deploy(1, EmptyBlock.PROGRAM, it -> it), next, role, approver);
  }

  private void use(Exchange other) {
    exchange = other;
    story = new ServiceStory(other);
  }

  private static Intent intentOf(Entry entry) {
    return entry.authorized().deployment().intent();
  }

  private static PublicKey keyOf(int user) {
    return DevelopmentPurses.key(user).publicKey();
  }

  private static List<Entry> many(int count, IntFunction<Entry> entry) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(entry).toList());
  }
}
