package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.examples.Exchange.by;
import static tollgate.load.examples.Exchange.identity;
import static tollgate.load.examples.Exchange.nameOf;
import static tollgate.load.examples.Exchange.output;
import static tollgate.load.examples.Exchange.wallet;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.load.workload.Example;
import tollgate.load.workload.Invocation;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;

class EscrowTest {
  private static final int SHIPPER = 0;
  private static final int CARRIER = 1;
  private static final int CONSIGNEE = 2;

  private final Exchange exchange = new Exchange();
  private final Receipt escrow =
      exchange.run(
          by(SHIPPER, Example.ESCROW)
              .arguments(
                  "9", identity(CONSIGNEE), wallet(CARRIER).address(), 800, exchange.inMs(10_000))
              .purse(wallet(SHIPPER)));

  @Test
  void theConsigneeReleasesThePay() {
    assertThat(exchange.outputOf(confirm(CARRIER)))
        .containsExactly("(\"not the consignee\", \"9\")");
    assertThat(exchange.outputOf(confirm(CONSIGNEE))).containsExactly("(\"paid\", \"9\")");
    assertThat(exchange.after(10_000)).isEmpty();
    assertThat(List.of(exchange.gain(SHIPPER), exchange.gain(CARRIER)))
        .containsExactly(-800L, 800L);
    exchange.assertNothingLeftOf(escrow);
  }

  @Test
  void theDeadlineReturnsIt() {
    assertThat(exchange.gain(SHIPPER)).isEqualTo(-800);
    assertThat(output(exchange.after(10_000))).containsExactly("(\"returned\", \"9\")");
    assertThat(exchange.run(confirm(CONSIGNEE)).refusal())
        .isInstanceOf(Refusal.ImportRetired.class);
    assertThat(List.of(exchange.gain(SHIPPER), exchange.gain(CARRIER))).containsOnly(0L);
    exchange.assertNothingLeftOf(escrow);
  }

  private Invocation confirm(int user) {
    return by(user, Example.CONFIRM).arguments("9").importing(nameOf(escrow, "confirm/9"));
  }
}
