package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import tollgate.codec.Workers;
import tollgate.state.store.ClaimedChanges;
import tollgate.state.store.MemoryLog;
import tollgate.state.store.Storage;

/**
 * Three more ledgers, which must agree with an {@link Exchange}'s: one that is reopened or restored
 * and has threads, one that leaps, and one that runs cuts in a row.
 */
final class Twins {
  private final Exchange exchange;
  private final Random random;
  private final List<CheckedCut> row = new ArrayList<>();
  private final List<Applied> ofRow = new ArrayList<>();
  private Storage storage;
  private Ledger reopened;
  private Ledger leaper;
  private Ledger batcher;

  Twins(Exchange exchange, Random random) {
    this.exchange = exchange;
    this.random = random;
    restoreAll();
  }

  /** For a cut that the exchange's ledger has just run. */
  void follow(CheckedCut cut, boolean switches, Applied expected) {
    Workers workers = random.nextInt(5) == 0 ? Schedules.any(cut.height()) : Workers.NONE;
    if (switches) {
      assertSame("reopened", reopened.switchRulesAndApply(cut, workers), expected);
      restoreAll();
      return;
    }
    assertSame("reopened", reopened.apply(cut, workers), expected);
    int next = random.nextInt(12);
    if (next == 0) {
      storage = storage();
      reopened = exchange.restored(storage);
    } else if (next < 4) {
      reopened = Ledger.open(storage, reopened.save(), reopened.checkpoint(), exchange.rulebook);
    }
    runOrLeap(cut, expected);
    row.add(cut);
    ofRow.add(expected);
    if (random.nextInt(4) == 0) {
      runRow();
    }
  }

  private void runOrLeap(CheckedCut cut, Applied expected) {
    long height = leaper.checkpoint().height();
    if (height == cut.height() - 1 && random.nextInt(5) < 3) {
      assertSame("leapt", leaper.apply(cut), expected);
    } else if (random.nextBoolean()) {
      var changes = exchange.ledger.recentChanges().merged(height, cut.height(), Integer.MAX_VALUE);
      if (changes.isEmpty()) {
        leaper = exchange.restored();
      } else {
        ClaimedChanges claimed = ClaimedChanges.decode(changes.get());
        assertThat(leaper.leap(expected.checkpoint(), claimed, Workers.NONE)).as("lands").isTrue();
      }
    }
  }

  private void runRow() {
    List<Applied> sealed = Collections.synchronizedList(new ArrayList<>());
    batcher.applyAll(row, Schedules.any(row.getLast().height()), sealed::add);
    for (int i = 0; i < row.size(); i++) {
      assertSame("in a row", sealed.get(i), ofRow.get(i));
    }
    row.clear();
    ofRow.clear();
  }

  private void restoreAll() {
    storage = storage();
    reopened = exchange.restored(storage);
    leaper = exchange.restored();
    batcher = exchange.restored(storage());
    row.clear();
    ofRow.clear();
  }

  private Storage storage() {
    long[] cacheBytes = {0, 40_000, 100_000_000};
    return new Storage(new MemoryLog(), cacheBytes[random.nextInt(cacheBytes.length)], 1 << 20);
  }

  private static void assertSame(String twin, Applied actual, Applied expected) {
    assertThat(actual.receipts()).as(twin).isEqualTo(expected.receipts());
    assertThat(actual.dropped()).as(twin).isEqualTo(expected.dropped());
    assertThat(actual.checkpoint()).as(twin).isEqualTo(expected.checkpoint());
    assertThat(actual.workTicks()).as(twin).isEqualTo(expected.workTicks());
    assertThat(actual.queue().bytesByLane()).as(twin).isEqualTo(expected.queue().bytesByLane());
  }
}
