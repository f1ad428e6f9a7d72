package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.examples.Exchange.by;
import static tollgate.load.examples.Exchange.identity;
import static tollgate.load.examples.Exchange.nameOf;
import static tollgate.load.examples.Exchange.wallet;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.load.workload.Example;
import tollgate.load.workload.Invocation;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;

/** Whom a deployment speaks for, when its fuel does not come from its first signer's main purse. */
class CompanyTest {
  private static final int SHIPPER = 0;
  private static final int CARRIER = 1;
  private static final int ANN = 2;
  private static final int BOB = 3;
  private static final int CAT = 4;

  private final Exchange exchange = new Exchange();
  private final Purse both = jointPurse(2);
  private final Purse either = jointPurse(1);
  private int shipments;

  @Test
  void ownersWhoSignTogetherSpeakForThePurseThatPays() {
    assertThat(paidFor(both.address(), both, ANN, BOB)).isEqualTo(800);
    assertThat(paidFor(both.address(), both, BOB, ANN)).isEqualTo(800);
    assertThat(paidFor(either.address(), either, ANN, BOB)).isEqualTo(800);
  }

  @Test
  void neitherOneOwnerNorSomeoneWhoIsSponsoredDoes() {
    assertThat(paidFor(either.address(), either, ANN)).isZero();
    assertThat(paidFor(both.address(), both, CAT, ANN, BOB)).isZero();
    assertThat(paidFor(identity(BOB), DevelopmentPurses.purse(BOB, 0), CAT, BOB)).isZero();
    assertThat(paidFor(identity(BOB), both, ANN, BOB)).isZero();
  }

  @Test
  void theFirstSignerIsStillHeardWhoeverPays() {
    assertThat(paidFor(identity(ANN), wallet(ANN), ANN)).isEqualTo(800);
    assertThat(paidFor(identity(ANN), either, ANN)).isEqualTo(800);
    assertThat(paidFor(identity(ANN), both, ANN, BOB)).isEqualTo(800);
    assertThat(paidFor(identity(CAT), both, CAT, ANN, BOB)).isEqualTo(800);
  }

  /** What the carrier gets from an escrow for a consignee, when some sign its confirmation. */
  private long paidFor(Hash consignee, Purse payer, int... signers) {
    String shipment = "s" + shipments++;
    Receipt escrow =
        exchange.run(
            by(SHIPPER, Example.ESCROW)
                .arguments(
                    shipment, consignee, wallet(CARRIER).address(), 800, exchange.inMs(10_000))
                .purse(wallet(SHIPPER)));
    Invocation confirm =
        by(signers[0], Example.CONFIRM)
            .paidBy(payer)
            .arguments(shipment)
            .importing(nameOf(escrow, "confirm/" + shipment));
    IntStream.of(signers).mapToObj(DevelopmentPurses::key).forEach(confirm::cosigner);
    long before = exchange.gain(CARRIER);
    assertThat(exchange.run(confirm).status()).isEqualTo(Receipt.Status.EXECUTED);
    return exchange.gain(CARRIER) - before;
  }

  private Purse jointPurse(int threshold) {
    var keys = IntStream.of(ANN, BOB).mapToObj(it -> DevelopmentPurses.key(it).publicKey());
    Purse purse = new Purse(Policy.of(threshold, keys.toList()), "firm");
    exchange.run(
        by(ANN, Example.TRANSFER).arguments(purse.address(), 1_000_000).purse(wallet(ANN)));
    return purse;
  }
}
