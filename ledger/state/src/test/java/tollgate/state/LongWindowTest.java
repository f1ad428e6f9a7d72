package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.main;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;

/** An id that is valid for days is judged once, and its payer has a deposit held meanwhile. */
class LongWindowTest {
  private static final long PRICE = 1000;
  private static final long FUEL = 2_500;
  private static final long DAY_MS = 24 * 60 * 60_000L;

  private final Exchange exchange = new Exchange(Budget.DEFAULT, FUEL, new Tariff(PRICE, 1 << 30));

  LongWindowTest() {
    exchange.lifetimeMs = 7 * DAY_MS;
  }

  @Test
  void itRunsDaysAfterItWasSignedAndNoCopyEverRunsAgain() {
    CheckedCut.Entry payment = exchange.transfer(1, 2, 5);
    long untilMs = payment.authorized().deployment().window().untilMs();
    exchange.nowMs += 3 * DAY_MS;
    Receipt foretold = exchange.dryRun(payment);
    exchange.cut(payment, payment);
    Receipt receipt = exchange.answer(payment);
    assertThat(receipt.surcharge().deposit()).isEqualTo(PRICE);
    assertThat(receipt.charge().held()).isEqualTo(PRICE);
    assertThat(foretold.charge()).isEqualTo(receipt.charge());
    assertThat(exchange.ledger.sizes().judgedIds()).isZero();

    for (long early : List.of(3 * DAY_MS, Window.BRIEF_MS_MAX, 0L, -Window.GRACE_MS)) {
      exchange.nowMs = untilMs - early - Exchange.CUT_MS;
      assertThat(reasons(exchange.cut(payment))).containsExactly(Dropped.Reason.DUPLICATE);
      assertThat(exchange.ledger.isJudged(payment.authorized().deployment())).isTrue();
      assertThat(held(1)).isEqualTo(PRICE);
    }
    Applied after = exchange.cut(payment);
    assertThat(reasons(after)).containsExactly(Dropped.Reason.STALE);
    assertThat(after.receipts().getFirst().movements().credits())
        .containsExactly(new Amount(main(1).address(), PRICE));
    assertThat(exchange.ledger.balance(main(1).address())).isEqualTo(FUEL - receipt.reductions());
    assertThat(exchange.money(2)).isEqualTo(Exchange.MONEY + 5);
  }

  @Test
  void aCallThatPinsOneWhichHasEndedIsRefusedAtOnce() {
    Exchange rich = new Exchange(Budget.DEFAULT);
    rich.lifetimeMs = 7 * DAY_MS;
    CheckedCut.Entry second = rich.auction("lot", DAY_MS);
    rich.cut(rich.auction("lot", DAY_MS), second);
    assertThat(Exchange.faults(rich.answer(second))).containsExactly("label-taken");
    CheckedCut.Entry bid = rich.bid(1, "lot", second, 7);
    rich.cut(bid);

    assertThat(rich.fate(bid)).isEqualTo("import-retired");
  }

  @Test
  void oneThatComesInItsLastTenMinutesTakesNoDeposit() {
    CheckedCut.Entry payment = exchange.transfer(1, 2, 5);
    exchange.nowMs += exchange.lifetimeMs - Window.BRIEF_MS_MAX;
    exchange.cut(payment);

    assertThat(exchange.answer(payment).surcharge().deposit()).isZero();
    assertThat(reasons(exchange.cut(payment))).containsExactly(Dropped.Reason.DUPLICATE);
  }

  @Test
  void aRefusalIsFinalTooAndItsDepositComesBack() {
    CheckedCut.Entry tooMuch = exchange.transfer(1, 2, Exchange.MONEY + 1);
    assertThat(exchange.cut(tooMuch).receipts()).hasSize(1);
    assertThat(exchange.fate(tooMuch)).isEqualTo("short-of-funds");
    assertThat(exchange.answer(tooMuch).movements().debits())
        .containsExactly(new Amount(main(1).address(), PRICE));

    exchange.cut(exchange.transfer(3, 1, 500));
    exchange.nowMs += DAY_MS;
    assertThat(reasons(exchange.cut(tooMuch))).containsExactly(Dropped.Reason.DUPLICATE);
    exchange.nowMs += exchange.lifetimeMs;
    exchange.cut();
    assertThat(exchange.ledger.balance(main(1).address())).isEqualTo(FUEL);
    assertThat(exchange.ledger.checkpoint().supply().held()).isZero();
  }

  @Test
  void noIdIsKeptThatItsPayerCannotPayFor() {
    long empty = exchange.ledger.keptBytes();
    CheckedCut.Entry good = exchange.transfer(1, 2, 5);
    List<CheckedCut.Entry> doomed =
        Stream.generate(() -> exchange.transfer(1, 2, 5 * Exchange.MONEY)).limit(20).toList();
    Applied applied = exchange.cutOf(List.of(doomed, List.of(good)));

    assertThat(exchange.fate(good)).isEqualTo("EXECUTED");
    assertThat(doomed).filteredOn(exchange::isAnswered).hasSize(1);
    assertThat(reasons(applied)).hasSize(19).containsOnly(Dropped.Reason.UNFUNDED);
    assertThat(exchange.ledger.keptBytes() - empty).isEqualTo(2 * Tariff.UNIT_BYTES);
    assertThat(held(1)).isEqualTo(2 * PRICE);
  }

  @Test
  void oneThatWasNeverSentExpires() {
    CheckedCut.Entry payment = exchange.transfer(1, 2, 5);
    exchange.nowMs += exchange.lifetimeMs;
    exchange.cut(payment);

    assertThat(exchange.fate(payment)).isEqualTo("expired");
    assertThat(exchange.ledger.balance(main(1).address())).isEqualTo(FUEL);
  }

  private long held(int user) {
    return exchange.ledger.held(main(user).address());
  }

  private static List<Dropped.Reason> reasons(Applied applied) {
    return applied.dropped().stream().map(Dropped::reason).toList();
  }
}
