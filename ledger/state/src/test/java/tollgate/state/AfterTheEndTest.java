package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.AssetsTest.text;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.state.ServiceStory.Published;

/** What a service that has ended still keeps. */
class AfterTheEndTest {
  private static final String STRAY = "journal/bugs/ended-service-keeps-stray-assets.md";
  private static final String STALL = "ends by 1_010_000 to owner { cell sold: Nat }";
  private static final Tariff SMALL = new Tariff(1, 256 << 10, 1);

  private final Exchange exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, SMALL);
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  @ExpectedToFail(value = STRAY, withExceptions = AssertionError.class)
  void aLatePaymentDoesNotStayAtItsAddress() {
    Hash stall = stall();
    exchange.runOut();
    story.call(1, "deposit(draw(wallet, 9), %s)".formatted(text(stall)));
    exchange.runOut();

    assertThat(exchange.ledger.balance(stall)).isZero();
  }

  @Test
  @ExpectedToFail(value = STRAY, withExceptions = AssertionError.class)
  void aFrozenHeirIsPaidAtTheThaw() {
    Published bank =
        story.deploy(
            "bank",
            """
            ends never {
              freezable asset dollar
              method issue(to: Address) { deposit(mint(dollar, 7), to) }
              method stop(who: Address) { freeze(dollar, who, true) }
              method allow(who: Address) { freeze(dollar, who, false) }
            }""");
    story.call(0, "bank.issue(%s); bank.stop(wallet)".formatted(text(stall())), bank);
    exchange.runOut();
    story.call(0, "bank.allow(wallet)", bank);
    exchange.runOut();

    Hash heir = Exchange.wallet(0).address();
    assertThat(exchange.ledger.account(AssetsTest.dollarOf(bank), heir).balance()).isEqualTo(7);
  }

  @Test
  void theFirstServicesKeepNoneOfTheirDeposits() {
    assertThat(heldOnceEnded(SMALL.freeLabelsMax())).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/kept-labels-fill-the-ledger.md",
      withExceptions = AssertionError.class)
  void norDoLaterOnes() {
    assertThat(heldOnceEnded(SMALL.freeLabelsMax() + 4)).isZero();
  }

  private long heldOnceEnded(long services) {
    for (int i = 0; i < services; i++) {
      story.deploy("stall" + i, STALL);
    }
    exchange.runOut();
    return exchange.ledger.held(Exchange.main(0).address());
  }

  private Hash stall() {
    var published = exchange.ledger.published(story.deploy("stall", STALL).name()).orElseThrow();
    return published.service().orElseThrow().address();
  }
}
