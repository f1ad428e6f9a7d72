package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tollgate.codec.Bytes;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.state.CheckedCut.Entry;

/** Where the queue meets heavy entries and long windows. */
class QueueAtItsLimitsTest {
  private static final String LOOP =
      "param k: Nat\nnew go in { go!(k) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";

  private static final long LONG_MS = Window.BRIEF_MS_MAX + 30_000;

  @ParameterizedTest
  @EnumSource(from = "RULES_8")
  void entriesThatOutweighWhatTheQueueLeavesOfACutRunLater(Edition rules) {
    Exchange exchange = exchangeUnder(rules);
    exchange.cutOf(List.of(crowd(exchange, 4_500)));
    Data large = new Data.Blob(Bytes.wrap(new byte[8_000]));
    List<Entry> heavy =
        List.of(
            exchange.deploy(2, "param x: ByteArray\nNil", large),
            exchange.deploy(3, "param x: ByteArray\nNil", large));

    exchange.cutOf(List.of(heavy));
    exchange.settle();

    assertThat(heavy).extracting(exchange::fate).containsOnly("EXECUTED");
  }

  /** Release 0.8.0 ran this cut, so no mending of the halt may take other entries from it. */
  @Test
  void aPayersLightEntryStillPassesItsHeavyOneInALane() {
    Exchange exchange = exchangeUnder(Edition.RULES_8);
    List<Entry> entries = crowd(exchange, 3);
    BitSet out = new BitSet();
    out.set(0, 3);

    new Shares(entries, new int[] {1, 50, 1}, 6, 1).giveToLanes(new int[] {0, 1, 1}, 3, out);

    assertThat(out.stream()).containsExactly(1);
  }

  @ParameterizedTest
  @EnumSource(from = "RULES_8")
  void aQueuedRunOutlivesItsLongWindow(Edition rules) {
    Exchange exchange = exchangeUnder(rules);
    List<Entry> entries = crowd(exchange, 2_200);
    exchange.lifetimeMs = LONG_MS;
    Entry job = exchange.deploy(1, LOOP, new Data.Int(400_000));
    entries.add(job);
    assertThat(exchange.cutOf(List.of(entries)).receipts().getLast().isQueued()).isTrue();
    exchange.cut();
    assertThat(exchange.ledger.sizes().running()).isEqualTo(1);

    exchange.nowMs += 2 * LONG_MS;
    exchange.settle();

    assertPaidForStepsAlone(exchange, job);
  }

  @ParameterizedTest
  @EnumSource(from = "RULES_8")
  void aQueuedPaymentRunsInTheCutThatRefundsItsId(Edition rules) {
    Exchange exchange = exchangeUnder(rules);
    List<Entry> entries = crowd(exchange, 2_200);
    exchange.lifetimeMs = LONG_MS;
    Entry payment = exchange.transfer(1, 2, 5);
    entries.add(payment);
    assertThat(exchange.cutOf(List.of(entries)).receipts().getLast().isQueued()).isTrue();

    exchange.nowMs += 2 * LONG_MS;
    exchange.settle();

    assertPaidForStepsAlone(exchange, payment);
    assertThat(exchange.money(2)).isEqualTo(Exchange.MONEY + 5);
  }

  private static void assertPaidForStepsAlone(Exchange exchange, Entry entry) {
    exchange.nowMs += 10_000;
    exchange.cut();
    Receipt receipt = exchange.answer(entry);
    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(receipt.charge().held()).isZero();
    assertThat(exchange.ledger.checkpoint().supply().held()).isZero();
    assertThat(exchange.ledger.balance(Exchange.main(1).address()))
        .isEqualTo(Exchange.FUEL - exchange.ledger.checkpoint().supply().spent());
  }

  private static Exchange exchangeUnder(Edition rules) {
    return new Exchange(rules, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
  }

  private static List<Entry> crowd(Exchange exchange, int count) {
    return new ArrayList<>(Stream.generate(() -> exchange.deploy(1, "Nil")).limit(count).toList());
  }
}
