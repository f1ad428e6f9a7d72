package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.main;
import static tollgate.state.Exchange.wallet;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.Booking;
import tollgate.machine.Budget;
import tollgate.protocol.Receipt;

/**
 * One hog fills the purse table and the room to their real ceilings, with what takes the most heap
 * for what it counts as. Run it with a validator's JVM options.
 */
final class BothFull {
  private static final long RICH = 100_000_000_000L;
  private static final int HOG = 7;
  private static final int TEXT_CHARS = 16_000;

  private static final String OPEN =
      """
      param rows: List, feeMax: Nat, depositMax: Nat
      new pay in {
        pay!(rows, draw(payer, sum(rows, 1))) |
        contract pay(@unpaid, @funds) = {
          match unpaid {
            [] => Nil
            [(to, _) ...rest] => split funds at 1 into one, left { deposit(one, to) | pay!(rest, left) } else { Nil }
          }
        }
      }
      """;

  private static final String KEEP =
      """
      param x: String, n: Nat, roomBytes: Nat, depositMax: Nat
      new loop in {
        for (<- @"never") { Nil } |
        contract loop(@i) = { if (i > 0) { @"kept"!(x.slice(0, %d - i)) | loop!(i - 1) } } | loop!(n)
      }
      """
          .formatted(TEXT_CHARS);

  private final Exchange exchange = new Exchange(Budget.DEFAULT, RICH).withoutChecks();
  private long addresses;

  private BothFull() {}

  static void measure() {
    new BothFull().fillAndTrade();
  }

  private void fillAndTrade() {
    Cut.Entry auction = exchange.auction("lot", 1L << 40, wallet(Exchange.USERS));
    exchange.cut(auction);
    for (int rows = 800; rows > 0; ) {
      rows = isRefused(open(rows)) ? rows / 2 : rows;
    }
    report("purses full");
    for (int texts = 64; texts > 0; ) {
      texts = isRefused(keep(texts)) ? texts / 2 : texts;
    }
    report("both full");
    try (LedgerView snapshot = exchange.ledger.view()) {
      // Whatever changes while a snapshot is written is kept twice.
      for (int cut = 0; cut < 300; cut++) {
        addresses = (cut * 10_007L) % 2_900_000;
        exchange.cutOf(List.of(IntStream.range(0, 400).mapToObj(_ -> payOne()).toList()));
      }
      report("with a snapshot of " + snapshot.chunkCount() + " chunks open");
    }
    exchange.cut(exchange.bid(1, "lot", auction, MONEY));
    exchange.nowMs += 1L << 40;
    exchange.cut();
    assertThat(exchange.money(Exchange.USERS)).isEqualTo(MONEY);
    System.out.println("the auction closed and paid a purse that did not exist");
  }

  private Data nextAddress() {
    return new Data.Blob(Bytes.wrap(Hash.ofText("payee " + addresses++).toBytes()));
  }

  private Cut.Entry open(int count) {
    List<Data> rows = new ArrayList<>();
    IntStream.range(0, count)
        .forEach(_ -> rows.add(new Data.Tuple(List.of(nextAddress(), new Data.Int(1)))));
    return exchange.deploy(HOG, OPEN, new Data.ListOf(rows), new Data.Int(RICH));
  }

  private Cut.Entry payOne() {
    return exchange.deploy(2, "param to: Address\ndeposit(draw(payer, 1), to)", nextAddress());
  }

  private Cut.Entry keep(int texts) {
    Data text = new Data.Text("я" + addresses++ + "x".repeat(TEXT_CHARS));
    return exchange.deploy(HOG, KEEP, text, new Data.Int(texts), new Data.Int(texts * 52_000L));
  }

  private boolean isRefused(Cut.Entry entry) {
    List<Receipt> receipts = exchange.cut(entry).receipts();
    exchange.settle();
    return receipts.stream().anyMatch(receipt -> receipt.refusal() != null);
  }

  private void report(String when) {
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        "%s: %d MiB of heap; the tree %d MiB, %d MiB counted; the hog paid %,d and has %,d held%n",
        when,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        exchange.ledger.sizes().treeBytes() >> 20,
        exchange.ledger.keptBytes() >> 20,
        exchange.ledger.balance(Booking.NO_ONE),
        exchange.ledger.held(main(HOG).address()));
  }
}
