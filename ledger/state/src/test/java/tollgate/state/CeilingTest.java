package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;

/** A payer puts up no more than the ceiling that was signed. */
class CeilingTest {
  private static final String STAYS = "new it in { publish it | contract it() = { Nil } }";

  @Test
  void oneTokenPastTheCeilingIsRefused() {
    Exchange exchange = exchange(Edition.RULES_8);
    var open = exchange.deploy(1, STAYS);
    long deposit = exchange.dryRun(open).surcharge().deposit();
    long all =
        deposit + open.admittedWith(Exchange.prove(STAYS)).orThrow().demand().getFirst().tokens();
    var tooLow = withCeiling(open, all - 1);
    var enough = withCeiling(open, all);
    exchange.cut(tooLow, enough);
    assertThat(deposit).isPositive();
    assertThat(exchange.answer(tooLow).status()).isEqualTo(Receipt.Status.REFUSED);
    assertThat(exchange.answer(enough).status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void theDepositThatItPutUpWhenItWasQueuedCounts() {
    Exchange exchange = exchange(Edition.RULES_8);
    String dear = "new go in { go!(99) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";
    List<CheckedCut.Entry> crowd = new ArrayList<>();
    IntStream.range(0, 1_500).forEach(_ -> crowd.add(exchange.deploy(1, dear)));
    exchange.lifetimeMs = Window.LENGTH_MS_MAX / 2;
    var open = exchange.deploy(1, dear);
    long all =
        exchange.dryRun(open).surcharge().deposit()
            + open.admittedWith(Exchange.prove(dear)).orThrow().demand().getFirst().tokens();
    var tooLow = withCeiling(open, all - 1);
    var enough = withCeiling(open, all);
    crowd.addAll(List.of(tooLow, enough));
    exchange.cutOf(List.of(crowd));
    assertThat(exchange.isAnswered(tooLow)).isFalse();
    exchange.settle();
    assertThat(exchange.answer(tooLow).status()).isEqualTo(Receipt.Status.REFUSED);
    assertThat(exchange.answer(enough).status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void earlierRulesLeaveItOut() {
    Exchange exchange = exchange(Edition.RULES_7);
    Applied cut = exchange.cut(withCeiling(exchange.deploy(1, STAYS), 100_000));
    assertThat(cut.dropped()).extracting(Dropped::reason).containsExactly(Dropped.Reason.INVALID);
  }

  private static Exchange exchange(Edition edition) {
    return new Exchange(edition, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
  }

  private static CheckedCut.Entry withCeiling(CheckedCut.Entry entry, long tokens) {
    Deployment open = entry.authorized().deployment();
    Deployment capped =
        Deployment.unsigned(open.intent().withCeiling(tokens))
            .withProgram(open.programBytes().orElseThrow())
            .signedBy(DevelopmentPurses.key(1));
    return new CheckedCut.Entry(
        Authorized.check(capped, open.intent().domain()).orThrow(), entry.attached());
  }
}
