package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Window;

class WideFormulasTest {
  private final Exchange exchange =
      new Exchange(Edition.RULES_6, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);

  @Test
  void whatTheLastReleaseCouldHaveCalledInvalidNeverRuns() {
    CheckedCut.Entry old = share();
    exchange.cut(old);
    exchange.switchRulesInNextCut();
    exchange.cut(old);
    exchange.nowMs += Window.CLOCK_SLACK_MS + 1;
    CheckedCut.Entry fresh = share();
    exchange.cut(old, fresh);

    assertThat(exchange.fate(old)).isEqualTo("unanswered");
    assertThat(exchange.fate(fresh)).isEqualTo("EXECUTED");
  }

  private CheckedCut.Entry share() {
    String source =
        "param a: Nat, b: Nat, c: Nat\npurse w\natomic as w { refund(draw(w, a * b / c)) }";
    return exchange.deploy(
        1, source, new Data.Int(1000), new Data.Int(1L << 60), new Data.Int(1L << 61));
  }
}
