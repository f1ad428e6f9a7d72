package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.crypto.PublicKey;
import tollgate.kernel.service.Service;
import tollgate.machine.Budget;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Guardians;
import tollgate.protocol.Intent;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Role;
import tollgate.protocol.Window;
import tollgate.state.CheckedCut.Entry;
import tollgate.state.ServiceStory.Published;

/** A sender cannot decide later whether its queued call counts. */
class EarmarksTest {
  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final ServiceStory story = new ServiceStory(exchange);
  private final Published mill =
      story.deploy(
          "mill",
          """
          ends never {
            freezable asset coin
            method grind() { %s }
            method give() { deposit(mint(coin, 10), caller()) }
            method refund() { deposit(mint(coin, 10), owner) }
            method block(who: Address) { freeze(coin, who, true) }
            method thaw(who: Address) { freeze(coin, who, false) }
            method bid(offer: Stack) { deposit(offer, owner) }
            method timed(offer: Stack): Int { deposit(offer, owner)
              return now() }
            method redeem(pay: Stack<coin>) { burn(pay) }
          }"""
              .formatted(CutSharesTest.HASHING));

  @Test
  void aLaterPaymentWaitsOnlyIfItNeedsTheSameMoney() {
    Entry bid = behindAFlood("mill.bid(draw(wallet, 600))");
    Entry small = exchange.transfer(1, 3, 400);
    Entry large = exchange.transfer(1, 3, 1);

    exchange.cut(small);
    exchange.cut(large);

    assertThat(Stream.of(bid, small, large).map(exchange::fate))
        .containsExactly("unanswered", "EXECUTED", "unanswered");
    exchange.settle();
    assertThat(Stream.of(bid, large).map(exchange::fate))
        .containsExactly("EXECUTED", "short-of-funds");
  }

  @Test
  void anAssetIsEarmarkedToo() {
    Published other = takerOfCoins();
    Entry first = behindAFlood("mill.redeem(draw<coin>(wallet, 10))");
    Entry second = story.block(1, "other.take(draw<coin>(wallet, 10))", other);

    exchange.cut(second);
    exchange.settle();

    assertThat(Stream.of(first, second).map(exchange::fate))
        .containsExactly("EXECUTED", "short-of-asset");
  }

  @Test
  void anOverdrawnCallThatIsFundedLaterTakesALaterTime() {
    Entry bid = behindAFlood("return mill.timed(draw(wallet, %d))".formatted(MONEY + 1));
    exchange.cut(exchange.transfer(3, 1, 1));
    long fundedMs = exchange.nowMs;
    exchange.settle();

    assertThat(timeOf(bid)).isGreaterThan(fundedMs);
  }

  @Test
  void anOverdrawnCallHoldsNothingUpAndIsRefusedOnceAllBeforeItHaveRun() {
    Entry bid = behindAFlood("mill.bid(draw(wallet, %d))".formatted(MONEY + 1));
    Entry payment = exchange.transfer(1, 3, 1);
    exchange.cut(payment);
    assertThat(exchange.fate(payment)).isEqualTo("EXECUTED");

    for (int cuts = 0; cuts < 30 && !exchange.isAnswered(bid); cuts++) {
      exchange.cutOf(List.of(grinds(5)));
    }
    assertThat(exchange.fate(bid)).isEqualTo("short-of-funds");
  }

  /** Each bid gives its 100 back, so the purse always has some earmarked and some free. */
  @Test
  void laterCallsDoNotPassOneThatWaitsForAnEarmark() {
    String bid = "let s = draw(wallet, 100)\nmill.grind()\nrefund(s)";
    behindAFlood(bid);
    Entry large = exchange.transfer(1, 3, MONEY - 50);
    exchange.cut(large);
    for (int cuts = 0; cuts < 30 && !exchange.isAnswered(large); cuts++) {
      List<Entry> more = new ArrayList<>(grinds(4));
      more.add(story.block(1, bid, mill));
      exchange.cutOf(List.of(more));
    }

    assertThat(exchange.fate(large)).isEqualTo("EXECUTED");
  }

  /** User 0 sponsors the cancel, and has all its tokens earmarked, or has none until a refund. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFinishStaysBehindACancelWhoseSponsorWaitsForItsFunds(boolean isEmpty) {
    Owners first = Owners.first(DevelopmentPurses.key(1).publicKey());
    PublicKey guardian = DevelopmentPurses.key(2).publicKey();
    Owners guarded = first.guardedBy(1, List.of(guardian), Guardians.DELAY_MS_MIN);
    Owners taken = guarded.recoveredBy(1, List.of(DevelopmentPurses.key(10).publicKey()));
    exchange.cut(
        Resigning.with(
            empty(), it -> it.approvedBy(first.name(), first.keys()).changingTo(guarded)));
    exchange.cut(Resigning.asRecovery(empty(), taken, Role.GUARDIANS, new Owner(guardian, 0)));
    if (isEmpty) {
      exchange.cut(exchange.transfer(0, 3, MONEY));
    }
    flood();
    exchange.cut(story.block(isEmpty ? 3 : 0, "mill.bid(draw(wallet, %d))".formatted(MONEY), mill));

    exchange.cut(sponsored(guarded, guarded.renewed()));
    exchange.nowMs += Guardians.DELAY_MS_MIN;
    exchange.cut(Resigning.asRecovery(empty(), taken, Role.SUCCESSORS, taken.keys().getFirst()));
    exchange.settle();

    assertThat(exchange.ledger.proveOwners(first.address()).owners()).contains(guarded.renewed());
  }

  @Test
  void aChangeOfKeysTakesNoEarmarkFromAnothersPurse() {
    flood();
    Entry bid = story.block(0, "mill.bid(draw(wallet, %d))".formatted(MONEY), mill);
    exchange.cut(bid);
    Owners first = Owners.first(DevelopmentPurses.key(1).publicKey());
    Entry change = sponsored(first, first.renewed());
    exchange.cut(change);
    exchange.settle();

    assertThat(Stream.of(bid, change).map(exchange::fate)).containsOnly("EXECUTED");
  }

  /** Its deposit rises by a unit when user 4 empties the wallet that it is to pay. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSenderCannotCallAPlainCallOffByClosingItsPayeesPurse(boolean byCeiling) {
    Published bell =
        story.deployPlain("bell", "new bell in { publish bell | contract bell() = { Nil } }");
    Published ringer =
        story.deploy(
            "ringer", "ends never { method ring() { mill.grind()\nbell!() } }", mill, bell);
    Entry draft =
        story.entry(
            1,
            "param to: Address\nimport bell from \"bell.rho\"\nbell!() | deposit(draw(payer, 1), to)",
            List.of(Exchange.address(Exchange.wallet(4))),
            bell);
    long demand = exchange.dryRun(draft).movements().debits().getFirst().tokens();
    Entry call = byCeiling ? Resigning.with(draft, it -> it.withCeiling(demand)) : draft;
    flood();
    exchange.cut(story.block(2, "ringer.ring()", ringer));
    exchange.cut(call);

    if (!byCeiling) {
      exchange.cut(drain(Exchange.main(1), 1, demand));
    }
    exchange.cut(exchange.transfer(4, 3, MONEY));
    assertThat(exchange.fate(call)).isEqualTo("unanswered");
    exchange.settle();

    assertThat(exchange.fate(call)).isEqualTo("EXECUTED");
  }

  /** A long window takes a deposit. */
  @ParameterizedTest
  @ValueSource(longs = {60_000, 3 * Window.BRIEF_MS_MAX})
  void aChangeOfKeysStopsACallThatHasEarmarkedTheWholePurse(long lifetimeMs) {
    Entry theft = behindAFlood("mill.bid(draw(wallet, %d))".formatted(MONEY));
    Owners first = Owners.first(DevelopmentPurses.key(1).publicKey());
    Owners next = first.replacedBy(1, List.of(DevelopmentPurses.key(10).publicKey()));
    exchange.lifetimeMs = lifetimeMs;
    Entry change =
        Resigning.with(
            exchange.deployFrom(Exchange.wallet(1), 1, EmptyBlock.PROGRAM, it -> it),
            it -> it.approvedBy(first.name(), first.keys()).changingTo(next));

    exchange.cut(change);
    exchange.settle();

    assertThat(exchange.fate(change)).isEqualTo("EXECUTED");
    assertThat(exchange.reason(theft)).isEqualTo("not-authorized");
  }

  @Test
  void thoughTheThiefFillsThePursesRoomAmongTheDelayed() {
    Entry theft = behindAFlood("mill.bid(draw(wallet, %d))".formatted(MONEY));
    Supplier<Entry> small =
        () -> exchange.deployFrom(Exchange.wallet(1), 1, EmptyBlock.PROGRAM, it -> it);
    exchange.cutOf(List.of(Stream.generate(small).limit(260).toList()));
    Owners first = Owners.first(DevelopmentPurses.key(1).publicKey());
    Owners next = first.replacedBy(1, List.of(DevelopmentPurses.key(10).publicKey()));
    Entry change =
        Resigning.with(
            exchange.deployFrom(Exchange.wallet(1), 1, EmptyBlock.PROGRAM, it -> it),
            it -> it.approvedBy(first.name(), first.keys()).changingTo(next));
    exchange.cut(change);
    exchange.settle();

    assertThat(exchange.fate(change)).isEqualTo("EXECUTED");
    assertThat(exchange.answer(theft).refusal()).isNotNull();
  }

  @Test
  void aCallWaitsForWhatItsPayersQueuedCallBringsIn() {
    takerOfCoins();
    Entry income = behindAFlood("mill.give()");
    Entry funded = story.block(1, "mill.redeem(draw<coin>(wallet, 20))", mill);
    Entry beyond = story.block(1, "mill.redeem(draw<coin>(wallet, 21))", mill);

    exchange.cut(funded, beyond);
    exchange.settle();

    assertThat(Stream.of(income, funded, beyond).map(exchange::fate))
        .containsExactly("EXECUTED", "EXECUTED", "short-of-asset");
  }

  @Test
  void andForWhatAnothersQueuedCallPaysIt() {
    takerOfCoins();
    flood();
    exchange.cut(story.block(3, "mill.refund()", mill));
    Entry funded = story.block(0, "mill.redeem(draw<coin>(wallet, 10))", mill);

    exchange.cut(funded);
    exchange.settle();

    assertThat(exchange.fate(funded)).isEqualTo("EXECUTED");
  }

  @Test
  void andForWhatThatOnePaysOn() {
    behindAFlood("mill.bid(draw(wallet, %d))".formatted(MONEY));
    List<Entry> chain =
        List.of(
            exchange.transfer(0, 3, 2 * MONEY),
            exchange.transfer(3, 4, 3 * MONEY),
            exchange.transfer(4, 5, 4 * MONEY));
    chain.forEach(exchange::cut);
    exchange.settle();

    assertThat(chain).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  @Test
  void aDrawStaysBehindAQueuedFreeze() {
    Published other = takerOfCoins();
    behindAFlood("mill.block(wallet)");
    Entry escape = story.block(1, "other.take(draw<coin>(wallet, 10))", other);

    exchange.cut(escape);
    exchange.settle();

    assertThat(exchange.fate(escape)).isEqualTo("frozen");
  }

  @Test
  void andBehindAQueuedThaw() {
    Published other = takerOfCoins();
    story.call(1, "mill.block(wallet)", mill);
    behindAFlood("mill.thaw(wallet)");
    Entry draw = story.block(1, "other.take(draw<coin>(wallet, 10))", other);
    exchange.cut(draw);
    exchange.settle();

    assertThat(exchange.fate(draw)).isEqualTo("EXECUTED");
  }

  @Test
  void drawsFollowAnIssuerOnlyWhileItsOwnCallersWait() {
    Published other = takerOfCoins();
    Published busy =
        story.deploy(
            "busy",
            "ends never { method grind() { %s }\nmethod take(s: Stack<coin>) { deposit(s, owner) } }"
                .formatted(CutSharesTest.HASHING));
    exchange.cutOf(
        List.of(Stream.generate(() -> story.block(2, "busy.grind()", busy)).limit(120).toList()));
    flood();
    Entry stuck = story.block(1, "busy.take(draw<coin>(wallet, 1))", busy);
    Entry last = story.block(2, "mill.grind()", mill);
    exchange.cut(last);
    exchange.cut(stuck);
    while (!exchange.isAnswered(last)) {
      exchange.cut();
    }
    Entry draw = story.block(1, "other.take(draw<coin>(wallet, 1))", other);
    exchange.cut(draw);

    assertThat(Stream.of(stuck, draw).map(exchange::fate))
        .containsExactly("unanswered", "EXECUTED");
  }

  /** A change of user 1's keys, for which user 0's wallet pays. */
  private Entry sponsored(Owners present, Owners next) {
    return Resigning.with(
        empty(),
        it ->
            Intent.builder(it.domain(), it.program(), it.window(), it.nonce())
                .signer(present.name())
                .signer(DevelopmentPurses.key(0).publicKey())
                .purse(Exchange.wallet(0))
                .build()
                .approvedBy(present.name(), present.keys())
                .changingTo(next));
  }

  private Entry empty() {
    return exchange.deploy(1, EmptyBlock.PROGRAM, it -> it);
  }

  /** Leaves a purse so many tokens. The user's wallet pays for that. */
  private Entry drain(Purse purse, int user, long left) {
    long tokens = exchange.ledger.balance(purse.address()) - left;
    Entry transfer = exchange.transfer(user, 3, tokens);
    return Resigning.with(
        transfer,
        it ->
            Intent.builder(it.domain(), it.program(), it.window(), it.nonce())
                .signer(DevelopmentPurses.key(user).publicKey())
                .purse(Exchange.wallet(user))
                .purse(purse)
                .arguments(it.readArguments())
                .build());
  }

  private long timeOf(Entry call) {
    return Long.parseLong(exchange.answer(call).effects().output().getFirst());
  }

  private List<Entry> grinds(int count) {
    return Stream.generate(() -> story.block(2, "mill.grind()", mill)).limit(count).toList();
  }

  /** User 1 gets 10 of them. */
  private Published takerOfCoins() {
    story.call(1, "mill.give()", mill);
    story.name("coin", new Service.Asset("coin", true).idIn(mill.entry().authorized().id()));
    return story.deploy(
        "other", "ends never { method take(s: Stack<coin>) { deposit(s, owner) } }");
  }

  private void flood() {
    exchange.cutOf(List.of(grinds(40)));
  }

  private Entry behindAFlood(String body) {
    flood();
    Entry call = story.block(1, body, mill);
    exchange.cut(call);
    return call;
  }
}
