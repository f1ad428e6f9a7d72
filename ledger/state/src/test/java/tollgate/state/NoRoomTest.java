package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.Receipt;
import tollgate.state.CheckedCut.Entry;
import tollgate.state.ServiceStory.Published;

class NoRoomTest {
  private static final String BOOK =
      "ends never { table rows: Nat -> Nat\n method add(n: Nat) { rows.put(n, 1) } }";

  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(1, Tariff.CAPACITY_BYTES_MIN, 1));

  @Test
  @ExpectedToFail(
      value = "journal/bugs/full-ledger-stops-new-rows.md",
      withExceptions = AssertionError.class)
  void aStrangerWhoFillsTheLedgerStopsNoOtherService() {
    ServiceStory story = new ServiceStory(exchange);
    Published shop = story.deploy("shop", BOOK);
    Published hoard = story.deploy("hoard", BOOK);
    exchange.withoutChecks();
    for (int row = 0; row < 300; row++) {
      exchange.cut(story.block(7, "hoard.add(%d)".formatted(row), hoard));
    }

    Receipt sale = exchange.cut(story.block(1, "shop.add(1)", shop)).receipts().getLast();
    assertThat(sale.status()).as("%s", Exchange.faults(sale)).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void aCeilingIsNotTakenForAFullLedger() {
    Entry capped = Resigning.with(exchange.deploy(1, "emit(1)"), it -> it.withCeiling(1));
    exchange.cut(capped);

    assertThat(exchange.reason(capped)).isEqualTo("over-ceiling");
  }
}
