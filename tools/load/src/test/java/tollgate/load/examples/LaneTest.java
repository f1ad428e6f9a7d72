package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.examples.Exchange.by;
import static tollgate.load.examples.Exchange.nameOf;
import static tollgate.load.examples.Exchange.output;
import static tollgate.load.examples.Exchange.wallet;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.load.workload.Example;
import tollgate.load.workload.Invocation;
import tollgate.protocol.Receipt;

class LaneTest {
  private static final int SHIPPER = 1;
  private static final int ANN = 2;
  private static final int BOB = 3;

  private final Exchange exchange = new Exchange();
  private final Receipt lane =
      exchange.run(by(0, Example.LANE).arguments("A1", exchange.inMs(10_000)));

  @Test
  void carriersTakeTheOldestLoadFirst() {
    exchange.after(1, post("steel", 700), post("grain", 300));
    assertThat(exchange.outputOf(claim(ANN))).containsExactly("(\"claimed\", \"steel\", 700)");
    assertThat(exchange.outputOf(claim(BOB))).containsExactly("(\"claimed\", \"grain\", 300)");
    exchange.after(1, confirm(SHIPPER, "steel", ANN), confirm(SHIPPER, "grain", BOB));
    assertThat(IntStream.of(SHIPPER, ANN, BOB).mapToObj(exchange::gain))
        .containsExactly(-1_000L, 700L, 300L);
  }

  @Test
  void twoClaimsOnOneLoadPayOnce() {
    exchange.run(post("steel", 700));
    exchange.after(1, claim(ANN), claim(BOB));
    assertThat(output(exchange.after(2_000))).containsExactly("(\"no load\", \"A1\")");
    exchange.after(1, confirm(SHIPPER, "steel", BOB), confirm(SHIPPER, "steel", ANN));
    exchange.run(confirm(SHIPPER, "steel", ANN));
    assertThat(List.of(exchange.gain(ANN), exchange.gain(BOB))).containsExactly(700L, 0L);
  }

  @Test
  void aWaitingTruckTakesTheNextLoad() {
    exchange.run(claim(ANN));
    assertThat(output(exchange.after(1_000, post("steel", 700))))
        .containsExactly("(\"claimed\", \"steel\", 700)");
  }

  @Test
  void onlyItsShipperCancelsALoad() {
    exchange.after(1, post("steel", 700), post("grain", 300));
    exchange.run(cancel(ANN, "grain"));
    assertThat(output(exchange.after(1))).containsExactly("(\"not on the board\", \"grain\")");
    assertThat(exchange.outputOf(cancel(SHIPPER, "grain")))
        .containsExactly("(\"cancelled\", \"grain\")");
    assertThat(exchange.gain(SHIPPER)).isEqualTo(-700);
  }

  @Test
  void aClaimedLoadCannotBeCancelled() {
    exchange.run(post("steel", 700));
    exchange.after(1, claim(ANN), cancel(SHIPPER, "steel"));
    exchange.run(confirm(SHIPPER, "steel", ANN));
    assertThat(List.of(exchange.gain(ANN), exchange.gain(SHIPPER))).containsExactly(700L, -700L);
  }

  @Test
  void closingReturnsWhatNoOneClaimed() {
    exchange.run(post("steel", 700));
    assertThat(output(exchange.after(10_000))).containsExactly("(\"closed\", \"A1\")");
    assertThat(exchange.gain(SHIPPER)).isZero();
    exchange.assertNothingLeftOf(lane);
  }

  @Test
  void aClaimIsNotPaidUntilItsShipperConfirmsTheDelivery() {
    exchange.run(post("steel", 700));
    exchange.after(1, claim(ANN), confirm(ANN, "steel", ANN));
    assertThat(exchange.gain(ANN)).isZero();
    exchange.after(10_000);
    assertThat(List.of(exchange.gain(ANN), exchange.gain(SHIPPER))).containsOnly(0L);
    exchange.assertNothingLeftOf(lane);
  }

  @Test
  void neitherALongLoadNorAFreeOneGetsOnTheBoard() {
    exchange.run(post("x".repeat(201), 5));
    exchange.run(post("free", 0));
    assertThat(exchange.gain(SHIPPER)).isZero();
    exchange.run(post("steel", 700));
    assertThat(exchange.outputOf(claim(ANN))).containsExactly("(\"claimed\", \"steel\", 700)");
  }

  @Test
  void aNameMeansOneLoad() {
    exchange.after(1, post("steel", 1), post("steel", 700), claim(ANN));
    assertThat(exchange.outputOf(post("steel", 700)))
        .containsExactly("(\"that name is in use\", \"steel\")");
    assertThat(exchange.gain(SHIPPER)).isEqualTo(-1);

    exchange.after(10_000);
    exchange.assertNothingLeftOf(lane);
  }

  @Test
  void aShipperRefusesAClaimThatWouldLockItsPay() {
    exchange.run(post("steel", 700));
    exchange.run(claim(ANN));
    exchange.after(1, refuse(BOB, "steel", ANN), refuse(SHIPPER, "steel", BOB));
    exchange.after(1);
    assertThat(exchange.gain(SHIPPER)).isEqualTo(-700);

    exchange.run(refuse(SHIPPER, "steel", ANN));
    exchange.run(confirm(SHIPPER, "steel", ANN));
    assertThat(List.of(exchange.gain(ANN), exchange.gain(SHIPPER))).containsOnly(0L);
  }

  private Invocation refuse(int user, String load, int carrier) {
    return by(user, Example.REFUSE_CARRIER)
        .arguments("A1", load, wallet(carrier).address())
        .importing(nameOf(lane, "refuse-carrier/A1"));
  }

  private Invocation confirm(int user, String load, int carrier) {
    return by(user, Example.CONFIRM_LOAD)
        .arguments("A1", load, wallet(carrier).address())
        .importing(nameOf(lane, "confirm-load/A1"));
  }

  private Invocation post(String load, long price) {
    return by(SHIPPER, Example.POST_LOAD)
        .arguments("A1", load, price)
        .purse(wallet(SHIPPER))
        .importing(nameOf(lane, "post/A1"));
  }

  private Invocation claim(int user) {
    return by(user, Example.CLAIM_LOAD)
        .arguments("A1", wallet(user).address())
        .importing(nameOf(lane, "claim/A1"));
  }

  private Invocation cancel(int user, String load) {
    return by(user, Example.CANCEL_LOAD).arguments("A1", load).importing(nameOf(lane, "cancel/A1"));
  }
}
