package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.FUEL;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.USERS;
import static tollgate.state.Exchange.address;
import static tollgate.state.Exchange.faults;
import static tollgate.state.Exchange.main;
import static tollgate.state.Exchange.wallet;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.machine.Booking;
import tollgate.machine.Budget;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.Surcharge;

/** Places for purses are booked at acceptance. Each cut also runs on a copy from a snapshot. */
class BookedPursesTest {
  private static final int PURSES_MAX = 48;
  private static final int FREE = 40;
  private static final int HOG = 7;

  // These users have no purse at genesis.
  private static final int ANN = USERS;
  private static final int BEN = USERS + 1;

  private static final String PAY_ONE =
      "param to: Address, feeMax: Nat\npurse wallet\ndeposit(draw(wallet, 1), to)";

  private final Exchange exchange = new Exchange(Budget.DEFAULT.withPursesMax(PURSES_MAX));
  private int stranger = 100;

  private Receipt run(Cut.Entry entry) {
    exchange.cut(entry);
    exchange.settle();
    return exchange.answer(entry);
  }

  private Cut.Entry pay(int from, int to, long feeMax) {
    return exchange.deploy(from, PAY_ONE, address(wallet(to)), new Data.Int(feeMax));
  }

  private Receipt openOne() {
    return run(pay(HOG, stranger++, FUEL));
  }

  private void crowd() {
    IntStream.range(2 * USERS, FREE).forEach(_ -> openOne());
  }

  private void fill() {
    while (openOne().status() == Receipt.Status.EXECUTED) {
      assertThat(stranger).isLessThan(100 + PURSES_MAX);
    }
  }

  private void letAMinutePass() {
    exchange.nowMs += 60_000;
    exchange.cut();
  }

  @Test
  void pursesAreFreeUntilCrowdedThenDoubleInPriceAndAtLastAreRefused() {
    crowd();
    assertThat(exchange.receipts).map(Receipt::surcharge).containsOnly(Surcharge.NONE);
    long before = exchange.ledger.balance(main(HOG).address());
    List<Receipt> priced = IntStream.range(0, 7).mapToObj(_ -> openOne()).toList();
    // The first fee opens the purse that fees go to, which takes the second step's place.
    assertThat(priced)
        .map(it -> it.surcharge().fee())
        .containsExactly(256L, 1024L, 2048L, 4096L, 8192L, 16_384L, 32_768L);
    long fees = priced.stream().mapToLong(it -> it.surcharge().fee()).sum();
    long spent = priced.stream().mapToLong(Receipt::reductions).sum();
    assertThat(before - exchange.ledger.balance(main(HOG).address())).isEqualTo(fees + spent);
    assertThat(exchange.ledger.balance(Booking.NO_ONE)).isEqualTo(fees - 7);

    Cut.Entry late = pay(1, ANN, FUEL);
    run(late);
    assertThat(exchange.fate(late)).isEqualTo("no-room");
    assertThat(exchange.ledger.balance(main(1).address())).isEqualTo(FUEL);
    assertThat(run(exchange.transfer(1, 2, 5)).surcharge()).isEqualTo(Surcharge.NONE);
    assertThat(exchange.money(2)).isEqualTo(MONEY + 5);
  }

  @Test
  void noFeeIsTakenBeyondWhatWasSigned() {
    crowd();
    List<Cut.Entry> entries =
        List.of(
            exchange.transfer(1, ANN, 5),
            exchange.openPurse(1, ANN, 255),
            exchange.openPurse(1, ANN, 256),
            exchange.transfer(1, ANN, 5));
    assertThat(entries.stream().map(this::run).toList())
        .map(it -> it.surcharge().fee())
        .containsExactly(256L, 256L, 256L, 0L);
    assertThat(entries)
        .map(exchange::fate)
        .containsExactly("no-room", "no-room", "EXECUTED", "EXECUTED");
    assertThat(exchange.money(ANN)).isEqualTo(1 + 5);
    assertThat(exchange.ledger.balance(Booking.NO_ONE)).isEqualTo(255);
  }

  @Test
  void twoPaymentsToOneNewAddressPayOneFee() {
    crowd();
    List<Cut.Entry> both = List.of(pay(1, ANN, FUEL), pay(2, ANN, FUEL));
    exchange.cutOf(List.of(both));
    exchange.settle();
    assertThat(both).map(it -> exchange.answer(it).surcharge().fee()).containsExactly(256L, 0L);
    assertThat(exchange.money(ANN)).isEqualTo(1 + 1 + 1);
  }

  @Test
  void anAuctionPaysProceedsThatHadNoPurseWhenTheLedgerFilled() {
    Cut.Entry auction = exchange.auction("lot", 60_000, wallet(ANN));
    exchange.cut(auction, exchange.bid(1, "lot", auction, 7));
    exchange.settle();
    fill();
    letAMinutePass();
    assertThat(exchange.money(ANN)).isEqualTo(7);
  }

  @Test
  void soDoesOneThatOpenedInAFullLedgerAndWhoseProceedsWereThenEmptied() {
    fill();
    Cut.Entry auction = exchange.auction("lot", 60_000);
    exchange.cut(auction, exchange.transfer(0, 2, MONEY));
    run(exchange.bid(1, "lot", auction, 7));
    fill();
    letAMinutePass();
    assertThat(exchange.money(0)).isEqualTo(7);
  }

  @Test
  void aClaimThatWaitsForALoadIsPaidThoughTheLedgerFillsMeanwhile() {
    Cut.Entry lane = exchange.lane("A", 0);
    exchange.cut(lane);
    crowd();
    run(exchange.openPurse(5, ANN, FUEL));
    run(exchange.claim(5, lane, "A", wallet(ANN)));
    fill();
    assertThat(faults(run(exchange.post(2, lane, "A", "load", 20)))).isEmpty();
    assertThat(exchange.money(ANN)).isEqualTo(20 + 1);
  }

  @Test
  void anEmptyPurseOfItsOwnIsBookedLikeAnyPayee() {
    run(exchange.transfer(1, 2, MONEY));
    crowd();
    openOne();
    String source = "param feeMax: Nat\npurse wallet\ndeposit(draw(payer, 5), wallet)";
    List<Cut.Entry> entries =
        List.of(
            exchange.deploy(1, source, new Data.Int(0)),
            exchange.deploy(1, source, new Data.Int(FUEL)));
    List<Receipt> receipts = entries.stream().map(this::run).toList();

    assertThat(entries).map(exchange::fate).containsExactly("no-room", "EXECUTED");
    assertThat(receipts.getFirst().movements()).isEqualTo(Movements.NONE);
    assertThat(exchange.money(1)).isEqualTo(1 + 5);
  }

  @Test
  void aDigestIsNotTakenForAnAddress() {
    fill();
    Receipt receipt =
        run(exchange.deploy(1, "param digest: ByteArray\nemit(digest)", address(wallet(BEN))));
    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(receipt.surcharge()).isEqualTo(Surcharge.NONE);
  }
}
