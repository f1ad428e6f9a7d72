package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.service.Service;
import tollgate.machine.Budget;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Owners;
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
            method bid(offer: Stack) { deposit(offer, owner) }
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
  void anOverdrawnCallCannotBeFundedWhileItWaits() {
    Entry bid = behindAFlood("mill.bid(draw(wallet, %d))".formatted(MONEY + 1));

    exchange.cut(exchange.transfer(3, 1, 1));
    exchange.settle();

    assertThat(exchange.fate(bid)).isEqualTo("short-of-funds");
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
  @ExpectedToFail(
      value = "journal/bugs/queue-refuses-what-a-refund-would-fund.md",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "journal/bugs/payment-passes-a-queued-freeze.md",
      withExceptions = AssertionError.class)
  void aDrawStaysBehindAQueuedFreeze() {
    Published other = takerOfCoins();
    behindAFlood("mill.block(wallet)");
    Entry escape = story.block(1, "other.take(draw<coin>(wallet, 10))", other);

    exchange.cut(escape);
    exchange.settle();

    assertThat(exchange.fate(escape)).isEqualTo("frozen");
  }

  /** User 1 gets 10 of them. */
  private Published takerOfCoins() {
    story.call(1, "mill.give()", mill);
    story.name("coin", new Service.Asset("coin", true).idIn(mill.entry().authorized().id()));
    return story.deploy(
        "other", "ends never { method take(s: Stack<coin>) { deposit(s, owner) } }");
  }

  private void flood() {
    exchange.cutOf(
        List.of(Stream.generate(() -> story.block(2, "mill.grind()", mill)).limit(40).toList()));
  }

  private Entry behindAFlood(String body) {
    flood();
    Entry call = story.block(1, body, mill);
    exchange.cut(call);
    return call;
  }
}
