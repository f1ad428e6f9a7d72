package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.AssetsTest.text;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.state.ServiceStory.Published;

/** What a service that has ended still keeps. */
class AfterTheEndTest {
  private static final String STALL = "ends by 1_010_000 to owner { cell sold: Nat }";
  private static final Tariff SMALL = new Tariff(1, 256 << 10, 1);

  private final Exchange exchange = new Exchange(Budget.DEFAULT, Exchange.FUEL, SMALL);
  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  void aLatePaymentDoesNotStayAtItsAddress() {
    Hash stall = stall("stall");
    exchange.runOut();

    story.call(1, "deposit(draw(wallet, 9), %s)".formatted(text(stall)));
    exchange.runOut();
    assertThat(exchange.ledger.balance(stall)).isZero();

    Data to = new Data.Blob(Bytes.wrap(stall.toBytes()));
    exchange.cut(exchange.deploy(1, Exchange.example("transfer.rho"), to, new Data.Int(5)));
    exchange.runOut();
    assertThat(exchange.money(0)).isEqualTo(Exchange.MONEY + 14);
  }

  @Test
  void norDoesOneInTheCutInWhichItGoes() {
    Data to = new Data.Blob(Bytes.wrap(stall("stall").toBytes()));
    exchange.nowMs = 1_009_800;
    for (int cuts = 0; cuts < 12; cuts++) {
      exchange.cut(exchange.deploy(1, Exchange.example("transfer.rho"), to, new Data.Int(5)));
    }
    exchange.runOut();

    assertThat(exchange.money(0)).isEqualTo(Exchange.MONEY + 60);
  }

  @Test
  void norDoesOneInAnAsset() {
    Published bank = bank();
    Hash stall = stall("stall");
    exchange.runOut();

    story.call(0, "bank.issue(%s)".formatted(text(stall)), bank);
    exchange.runOut();

    assertThat(heirsDollars(bank)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFrozenHeirIsPaidAtTheThaw(boolean isNamed) {
    Published bank = bank();
    if (isNamed) {
      story.name("dollar", AssetsTest.dollarOf(bank));
    }
    for (String label : List.of("stall", "booth", "stand")) {
      story.call(0, "bank.issue(%s); bank.stop(wallet)".formatted(text(stall(label))), bank);
    }
    exchange.runOut();
    story.call(0, "bank.allow(wallet); bank.stop(wallet)", bank);
    exchange.runOut();
    assertThat(heirsDollars(bank)).isZero();

    story.call(0, "bank.allow(wallet)", bank);
    exchange.runOut();

    assertThat(heirsDollars(bank)).isEqualTo(21);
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

  private Published bank() {
    return story.deploy(
        "bank",
        """
        ends never {
          freezable asset dollar
          method issue(to: Address) { deposit(mint(dollar, 7), to) }
          method stop(who: Address) { freeze(dollar, who, true) }
          method allow(who: Address) { freeze(dollar, who, false) }
        }""");
  }

  private long heirsDollars(Published bank) {
    Hash heir = Exchange.wallet(0).address();
    return exchange.ledger.account(AssetsTest.dollarOf(bank), heir).balance();
  }

  private Hash stall(String label) {
    var published = exchange.ledger.published(story.deploy(label, STALL).name()).orElseThrow();
    return published.service().orElseThrow().address();
  }
}
