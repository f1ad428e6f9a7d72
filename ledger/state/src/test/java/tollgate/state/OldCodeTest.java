package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Effects;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut.Entry;
import tollgate.state.ServiceStory.Published;

/** What release 0.7.0 accepted under rules 7, and still loses money under the newest rules. */
class OldCodeTest {
  private static final String DROPPED = "journal/bugs/early-end-drops-a-stored-timer.md";
  private static final String FLAWS = "journal/bugs/old-bytes-keep-their-flaws.md";
  private static final String PAYROLL =
      """
      ends by 2_000_000 to owner upgradable by owner after 1000 {
        cell fuel: Stack = draw(owner, 900)
        cell wages: Stack = draw(owner, 50)
        method close() { endAt(now()) }
        private method give(n: Nat) { emit(n); deposit(wages.upTo(n), owner) }
        %s
      }""";

  private final Exchange exchange =
      new Exchange(Edition.RULES_7, Budget.DEFAULT, 100_000_000_000_000_000L, Tariff.DEVELOPMENT);
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  @ExpectedToFail(value = DROPPED, withExceptions = AssertionError.class)
  void aTimerThatTwoPlacesCouldHaveSetTakesItsElse() {
    Published s =
        payroll(
            """
            private method pay() { give(10); pay() at now() + 60_000 from fuel else give(40) }
            on start { pay() at now() + 1 from fuel else abort "dry" }""");
    exchange.cut();
    switchToNewestRules();

    assertThat(eventsOnceClosed(s)).containsExactly("10", "40");
  }

  @Test
  @ExpectedToFail(value = DROPPED, withExceptions = AssertionError.class)
  void aTimerOfReplacedCodeGetsItsTurnOrItsElse() {
    String members =
        "private method pay() { give(50) }\n method owe() { pay() at 1_500_000 else %s }";
    Published s = payroll(members.formatted("give(50)"));
    story.call(1, "s.owe()", s);
    story.upgrade(s, PAYROLL.formatted(members.formatted("abort \"late\"")));
    switchToNewestRules();

    assertThat(eventsOnceClosed(s)).containsOnlyOnce("50");
  }

  @Test
  @ExpectedToFail(value = DROPPED, withExceptions = AssertionError.class)
  void anElseThatOnlyTellsRunsThoughItsLocalsWereNotKept() {
    Published s =
        payroll(
            """
            private method forfeit() { give(50) }
            method set(id: Nat) { forfeit() at 1_500_000 else emit(id) }""");
    story.call(1, "s.set(7)", s);
    switchToNewestRules();

    assertThat(eventsOnceClosed(s)).containsExactly("7");
  }

  @Test
  void aCancelledChainPaysNoFurtherPeriod() {
    assertThat(eventsOfAChainWithANoteOf(30)).containsExactly("10", "30");
  }

  @Test
  void norIfItsElseUsesALargeLocal() {
    assertThat(eventsOfAChainWithANoteOf(300)).containsExactly("10", "30");
  }

  /** The timer is set under the newest rules. */
  private List<String> eventsOfAChainWithANoteOf(int bytes) {
    Published s =
        payroll(
            """
            private method pay(note: String<300>) {
              give(10)
              pay(note) at now() + 60_000 from fuel else { if (note != "") { give(30) } }
            }
            method hire(note: String<300>) { pay(note) }""");
    switchToNewestRules();
    story.call(1, "s.hire(\"%s\")".formatted("x".repeat(bytes)), s);
    return eventsOnceClosed(s);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-bound-purse-takes-any-pins.md",
      withExceptions = AssertionError.class)
  void theKeyOfABoundPurseCannotPayAServiceOfItsOwn() {
    String till = "ends never { method pay(coins: Stack) { deposit(coins, owner) } }";
    Entry meant = story.block(1, "till.pay(draw(wallet, 900))", story.deploy("till", till));
    Hash program = meant.authorized().deployment().intent().program();
    Purse bound = new Purse(new Policy(1, Exchange.main(1).policy().keys(), program), "");
    String transfer = Exchange.example("transfer.rho");
    exchange.cut(exchange.deploy(2, transfer, Exchange.address(bound), new Data.Int(900)));
    switchToNewestRules();

    Entry own = story.entry(1, story.sourceOf("till", till));
    exchange.cut(own);
    exchange.cut(
        Resigning.with(
            meant,
            it ->
                Intent.builder(it.domain(), program, it.window(), it.nonce())
                    .signer(it.signers().getFirst())
                    .purse(Exchange.main(1))
                    .purse(bound)
                    .importing(
                        new Import(Exchange.main(1).address(), "till", own.authorized().id()))
                    .build()));

    assertThat(exchange.money(1)).isEqualTo(Exchange.MONEY);
  }

  @Test
  @ExpectedToFail(value = FLAWS, withExceptions = AssertionError.class)
  void aBuyerWhoFallsShortHasNoSale() {
    Published shop =
        story.deployAsOldBytes(
            "shop",
            """
            ends never {
              method buy(pay: Stack) { emit("sold"); deposit(pay.split(100) else (), owner) }
            }""");
    switchToNewestRules();
    story.call(1, "shop.buy(draw(wallet, 99))", shop);

    assertThat(events()).isEmpty();
  }

  @Test
  void aPotIsPaidOutAfterASmallTurnover() {
    assertThat(proceedsAfterATurnoverOf(1_000)).isEqualTo(500);
  }

  @Test
  @ExpectedToFail(value = FLAWS, withExceptions = AssertionError.class)
  void andAfterALargeOne() {
    assertThat(proceedsAfterATurnoverOf(40_000_000_000_000_000L)).isEqualTo(500);
  }

  /** A stranger's tokens pass through and go home, and only the total remembers them. */
  private long proceedsAfterATurnoverOf(long tokens) {
    String source =
        """
        param seller: Address
        new pass, state, bell in {
          publish pass | state!(0, draw(payer, 500)) | bell!() at 1500000 |
          contract pass(@m: Stack) = { for (@n, @pot <- state) { state!(n + count(m), pot) } } |
          for (<- bell) { for (@n, @pot <- state) { emit(n * 300 / 10000) | deposit(pot, seller) } }
        }""";
    var program = Prover.prove(source, Options.DEFAULT.allowingFaults()).orThrow().program();
    List<Data> seller = List.of(Exchange.address(Exchange.wallet(3)));
    Entry pot = exchange.deploy(0, program, it -> it.arguments(seller));
    exchange.cut(pot);
    switchToNewestRules();
    String passing = "param n: Nat\nimport pass\npass!(draw(payer, n))";
    exchange.cut(exchange.callOf(1, passing, pot, "pass", new Data.Int(tokens)));
    exchange.runOut();
    return exchange.money(3) - Exchange.MONEY;
  }

  private Published payroll(String members) {
    return story.deployAsOldBytes("s", PAYROLL.formatted(members));
  }

  private void switchToNewestRules() {
    for (int i = Edition.RULES_7.ordinal(); i < Edition.NEWEST.ordinal(); i++) {
      exchange.switchRules();
    }
  }

  private List<String> eventsOnceClosed(Published service) {
    story.call(1, "s.close()", service);
    exchange.runOut();
    return events();
  }

  private List<String> events() {
    return exchange.receipts.stream()
        .flatMap(it -> it.effects().events().stream())
        .map(Effects.Event::value)
        .toList();
  }
}
