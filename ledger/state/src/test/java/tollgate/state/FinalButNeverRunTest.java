package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.machine.Budget;
import tollgate.state.CheckedCut.Entry;

/** A call is final inside its window, and what it imports is final 3 s later. */
class FinalButNeverRunTest {
  @Test
  void itRunsOnceItsImportHasCome() {
    assertThat(fateWithAWindowOf(60_000)).isEqualTo("EXECUTED");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/final-deployment-may-never-run.md",
      withExceptions = AssertionError.class)
  void evenIfItsWindowHasClosed() {
    assertThat(fateWithAWindowOf(2_000)).isEqualTo("EXECUTED");
  }

  private static String fateWithAWindowOf(long lifetimeMs) {
    Exchange elsewhere = new Exchange(Budget.DEFAULT);
    Entry desk = elsewhere.deploy(0, "new it in { publish it | contract it() = { Nil } }");
    elsewhere.cut(desk);
    elsewhere.lifetimeMs = lifetimeMs;
    Entry call = elsewhere.callOf(1, "import it\nit!()", desk, "it");

    Exchange exchange = new Exchange(Budget.DEFAULT);
    exchange.cut(call);
    exchange.nowMs += 3_000;
    exchange.cut(desk);
    exchange.settle();
    return exchange.fate(call);
  }
}
