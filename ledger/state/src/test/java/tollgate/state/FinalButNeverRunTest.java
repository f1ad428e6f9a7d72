package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.state.CheckedCut.Entry;

class FinalButNeverRunTest {
  private static final String BUG = "journal/bugs/final-deployment-may-never-run.md";
  private static final String LOOP =
      "new go in { go!(3000) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";

  @Test
  void aCallRunsOnceItsImportHasCome() {
    assertThat(fateWithAWindowOf(60_000, Edition.NEWEST)).isEqualTo("EXECUTED");
  }

  @Test
  void evenIfItsWindowHasClosed() {
    assertThat(fateWithAWindowOf(2_000, Edition.NEWEST)).isEqualTo("EXECUTED");
    assertThat(fateWithAWindowOf(2_000, Edition.RULES_8)).isEqualTo("expired");
  }

  @Test
  void thoseThatWaitForTheirPayersLongRunAllGetATurn() {
    assertThat(fatesWhereAQueueIsLongAt(4 << 20)).containsOnly("EXECUTED");
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  void evenIfTheQueueIsLong() {
    assertThat(fatesWhereAQueueIsLongAt(1)).containsOnly("EXECUTED");
  }

  /** The payer's loop lasts for over a minute, and there is one place among the delayed. */
  private static List<String> fatesWhereAQueueIsLongAt(long bytes) {
    CutLimits limits =
        new CutLimits(
            CutLimits.STANDARD.size(),
            CutLimits.STANDARD.runs(),
            new CutLimits.Waiting(1, 1, bytes, 384 << 10, 128));
    Exchange exchange = new Exchange(new Budget(1_000, 1_000, 0, 1_000, 1_000, 0).within(limits));
    exchange.lifetimeMs = 590_000;
    exchange.cut(exchange.deploy(1, LOOP));
    List<Entry> runs = Stream.generate(() -> exchange.deploy(1, "Nil")).limit(4).toList();
    exchange.cutOf(List.of(runs));
    for (int i = 0; i < 3; i++) {
      exchange.nowMs += 20_000;
      exchange.cut();
    }
    exchange.settle();
    return runs.stream().map(exchange::fate).toList();
  }

  /** The call is final inside its window, and what it imports is final 3 s later. */
  private static String fateWithAWindowOf(long lifetimeMs, Edition edition) {
    Exchange elsewhere = new Exchange(Budget.DEFAULT);
    Entry desk = elsewhere.deploy(0, "new it in { publish it | contract it() = { Nil } }");
    elsewhere.cut(desk);
    elsewhere.lifetimeMs = lifetimeMs;
    Entry call = elsewhere.callOf(1, "import it\nit!()", desk, "it");

    Exchange exchange = new Exchange(edition, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
    exchange.cut(call);
    exchange.nowMs += 3_000;
    exchange.cut(desk);
    exchange.settle();
    return exchange.fate(call);
  }
}
