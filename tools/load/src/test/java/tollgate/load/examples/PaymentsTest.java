package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.examples.Exchange.by;
import static tollgate.load.examples.Exchange.wallet;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.load.Desk;
import tollgate.load.workload.Example;
import tollgate.load.workload.Invocation;
import tollgate.protocol.Authorized;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Verdict;

class PaymentsTest {
  private static final DevelopmentPurses PURSES = new DevelopmentPurses(Desk.PURSES);

  private final Exchange exchange = new Exchange();

  @Test
  void aTransferCostsItsAmountAndItsReductions() {
    Receipt receipt = exchange.run(transfer(0, wallet(0), 250));
    assertThat(List.of(exchange.gain(0), exchange.gain(9))).containsExactly(-250L, 250L);
    assertThat(exchange.gain(DevelopmentPurses.purse(0, 0))).isEqualTo(-receipt.reductions());
  }

  @Test
  void aStrangerCannotSpendAPurseNorOnePartnerAJointOne() {
    assertUnauthorized(transfer(1, wallet(0), 1));
    assertUnauthorized(transfer(0, PURSES.joint(0), 1));
    exchange.run(transfer(0, PURSES.joint(0), 1).cosigner(DevelopmentPurses.key(1)));
    assertThat(exchange.gain(PURSES.joint(0))).isEqualTo(-1);
  }

  @Test
  void ofTwoThatOverdrawACompanyTogetherOneRuns() {
    Purse company = PURSES.company(0);
    assertThat(exchange.after(1, transfer(0, company, 60_000), transfer(1, company, 60_000)))
        .extracting(Receipt::status)
        .containsExactly(Receipt.Status.EXECUTED);
    assertThat(exchange.after(1))
        .extracting(Receipt::status)
        .containsExactly(Receipt.Status.REFUSED);
    assertThat(exchange.gain(9)).isEqualTo(60_000);
  }

  @Test
  void aSettlementPaysCarrierAndBroker() {
    exchange.run(settlement(2_000).cosigner(DevelopmentPurses.key(1)));
    assertThat(IntStream.range(0, 3).mapToObj(exchange::gain))
        .containsExactly(-2_000L, 1_900L, 100L);
  }

  @Test
  void aSettlementNeedsTheCarrierAndHappensWholeOrNotAtAll() {
    assertUnauthorized(settlement(2_000));
    exchange.run(settlement(DevelopmentPurses.BALANCE + 1).cosigner(DevelopmentPurses.key(1)));
    assertThat(IntStream.range(0, 3).mapToObj(exchange::gain)).containsOnly(0L);
  }

  @Test
  void aPayoutPaysEveryRowWithinABoundThatIsNearItsUse() {
    var rows =
        IntStream.rangeClosed(1, 100).mapToObj(i -> Invocation.tuple(wallet(i).address(), i));
    Receipt receipt = exchange.run(payout(rows.toList()));
    assertThat(IntStream.rangeClosed(1, 100)).allMatch(user -> exchange.gain(user) == user);
    assertThat(exchange.gain(0)).isEqualTo(-5_050);
    assertThat(receipt.bound()).isLessThan(receipt.reductions() * 3 / 2);
    exchange.assertNothingLeftOf(receipt);
  }

  @Test
  void aPayoutWithOneBadRowPaysNoOne() {
    for (Object driver : List.of("Ann", Bytes.ofText("too short"))) {
      var rows = List.of(Invocation.tuple(wallet(1).address(), 5), Invocation.tuple(driver, 5));
      assertThat(exchange.outputOf(payout(rows)))
          .containsExactly("\"a row is not (address, amount)\"");
    }
    assertThat(List.of(exchange.gain(0), exchange.gain(1))).containsOnly(0L);
  }

  private void assertUnauthorized(Invocation invocation) {
    assertThat(Authorized.check(exchange.sign(invocation), Desk.DOMAIN))
        .isInstanceOf(Verdict.Rejected.class);
  }

  private static Invocation transfer(int user, Purse from, long amount) {
    return by(user, Example.TRANSFER).arguments(wallet(9).address(), amount).purse(from);
  }

  private static Invocation settlement(long freight) {
    return by(0, Example.SETTLEMENT)
        .arguments(freight, 100, wallet(2).address())
        .purse(wallet(0))
        .purse(wallet(1))
        .cosigner(DevelopmentPurses.key(2));
  }

  private static Invocation payout(List<?> rows) {
    return by(0, Example.PAYOUT).arguments(rows).purse(wallet(0));
  }
}
