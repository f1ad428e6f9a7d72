package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.state.ServiceStory.Published;

/** A plain name means one program for good. */
class RetiredLabelsTest {
  private static final String LOCKER =
      "new %1$s in { publish %1$s | contract %1$s() = { retire() } }";

  /** It keeps four labels free. */
  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, 64 << 10));

  private final ServiceStory story = new ServiceStory(exchange);

  @Test
  void neitherAProgramNorAServiceTakesARetiredLabel() {
    openAndRetire("locker");

    assertIsTaken(story.draftPlain("locker", LOCKER.formatted("locker")));
    assertIsTaken(story.draft("locker", "ends never { method keep() { } }"));
  }

  @Test
  void pastTheFreeShareItsPublisherLeavesOneUnitForEach() {
    for (int i = 0; i < 7; i++) {
      openAndRetire("locker" + i);
    }

    assertThat(exchange.ledger.held(Exchange.main(0).address())).isEqualTo(3);
    assertThat(exchange.ledger.held(Exchange.main(1).address())).isZero();
    assertIsTaken(story.draftPlain("locker6", LOCKER.formatted("locker6")));
  }

  private void openAndRetire(String label) {
    Published locker = story.deployPlain(label, LOCKER.formatted(label));
    exchange.cut(
        exchange.callOf(1, "import %1$s\n%1$s!()".formatted(label), locker.entry(), label));
    exchange.settle();
  }

  private void assertIsTaken(Published other) {
    assertThat(Exchange.faults(story.run(other.entry()))).containsExactly("label-taken");
  }
}
