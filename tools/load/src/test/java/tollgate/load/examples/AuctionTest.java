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
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;

class AuctionTest {
  private static final int SELLER = 0;
  private static final int ANN = 1;
  private static final int BOB = 2;

  private final Exchange exchange = new Exchange();
  private final Receipt auction =
      exchange.run(
          by(SELLER, Example.AUCTION)
              .arguments("7", wallet(SELLER).address(), 100, exchange.inMs(10_000)));

  @Test
  void closesByItselfAndTheHighestBidPays() {
    assertThat(exchange.outputOf(bid(ANN, 120))).containsExactly("(\"leads\", \"7\", 120)");
    assertThat(exchange.gain(ANN)).isEqualTo(-120);
    assertThat(exchange.run(bid(BOB, 150)).effects().events())
        .contains(
            new Effects.Event(
                identity(ANN),
                "(\"outbid\", \"7\")",
                new Effects.Emitter(auction.id(), identity(SELLER))));
    assertThat(exchange.gain(ANN)).isZero();

    assertThat(output(exchange.after(10_000))).containsExactly("(\"sold\", \"7\", 150)");
    assertThat(exchange.gain(SELLER)).isEqualTo(150);
    assertThat(exchange.gain(BOB)).isEqualTo(-150);
    exchange.assertNothingLeftOf(auction);
  }

  @Test
  void theFirstOfEqualBidsWins() {
    exchange.after(1, bid(ANN, 120), bid(BOB, 120));
    exchange.after(10_000);
    assertThat(List.of(exchange.gain(ANN), exchange.gain(BOB))).containsExactly(-120L, 0L);
  }

  @Test
  void bidsBelowTheReserveLeaveItUnsold() {
    assertThat(exchange.outputOf(bid(ANN, 99))).containsExactly("(\"too low\", \"7\", 99)");
    assertThat(output(exchange.after(10_000))).containsExactly("(\"unsold\", \"7\")");
    assertThat(List.of(exchange.gain(ANN), exchange.gain(SELLER))).containsOnly(0L);
    exchange.assertNothingLeftOf(auction);
  }

  @Test
  void onlyTheSellerClosesEarly() {
    exchange.run(bid(ANN, 100));
    assertThat(exchange.outputOf(close(ANN))).containsExactly("(\"not the seller\", \"7\")");
    assertThat(exchange.outputOf(close(SELLER))).containsExactly("(\"sold\", \"7\", 100)");
    exchange.assertNothingLeftOf(auction);
    assertThat(exchange.after(10_000)).isEmpty();
  }

  @Test
  void aLateBidCostsNoMoney() {
    exchange.run(bid(ANN, 120));
    exchange.after(10_000, bid(BOB, 500));
    assertThat(exchange.run(bid(BOB, 600)).refusal()).isInstanceOf(Refusal.ImportRetired.class);
    assertThat(exchange.gain(BOB)).isZero();
    assertThat(exchange.gain(SELLER)).isEqualTo(120);
    exchange.assertNothingLeftOf(auction);
  }

  @Test
  void aBidThatItsPurseCannotCoverNeverRuns() {
    assertThat(exchange.run(bid(ANN, DevelopmentPurses.BALANCE + 1)).refusal())
        .isInstanceOf(Refusal.ShortOfFunds.class);
    assertThat(output(exchange.after(10_000))).containsExactly("(\"unsold\", \"7\")");
  }

  private Invocation bid(int user, long amount) {
    return by(user, Example.BID)
        .arguments("7", amount)
        .purse(wallet(user))
        .importing(nameOf(auction, "bid/7"));
  }

  private Invocation close(int user) {
    return by(user, Example.CLOSE).arguments("7").importing(nameOf(auction, "close/7"));
  }
}
