package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.machine.state.Cost;
import tollgate.protocol.Receipt;
import tollgate.state.ServiceStory.Published;

/** A cut counts a table by the leaves that it uses, and the disk by the time that has passed. */
class StorageMeterTest {
  private static final int ROWS = 5_000;
  private static final int ROWS_A_CALL = 4;

  /** Each of the rows fills a leaf. The ballast is small, but has deposits as if it were large. */
  private static final String TABLE =
      """
      ends never {
        cell last: Nat
        cell weight: Nat
        table rows: Nat -> String<500>
        table ballast: Nat -> String<4000>
        method grow() {
          each _ in [0,1,2,3,4,5,6,7,8,9] { each _ in [0,1,2,3,4] { weight += 1; ballast.put(weight, "") } }
        }
        method fill(text: String<500>) {
          each _ in [0,1,2,3,4,5,6,7,8,9] { each _ in [0,1,2,3,4] { rows.put(last, text); last += 1 } }
        }
        view look(first: Nat): Bool {
          rows.has(first) and rows.has(first + 1) and rows.has(first + 2) and rows.has(first + 3)
        }
      }""";

  private static final class Shop {
    final Exchange exchange;
    final ServiceStory story;
    final Published table;

    Shop(Edition edition) {
      exchange = new Exchange(edition, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT);
      story = new ServiceStory(exchange);
      table = story.deploy("shop", TABLE);
      exchange.withoutChecks();
      String fill = "shop.fill(\"%s\")".formatted("x".repeat(500));
      for (int rows = 0; rows < ROWS; rows += 50) {
        exchange.cut(story.block(1, fill, table));
      }
    }

    /** So many calls, each for rows so far past the last one's, in a cut that comes so late. */
    Applied look(int calls, int stride, long elapsedMs) {
      String source =
          "param first: Nat\nimport service shop from \"shop.rho\"\natomic { shop.look(first) }";
      List<CheckedCut.Entry> entries =
          IntStream.range(0, calls)
              .mapToObj(
                  i -> story.entry(i % 8, source, List.of(new Data.Int((long) i * stride)), table))
              .toList();
      exchange.nowMs += elapsedMs - Exchange.CUT_MS;
      return exchange.cutOf(List.of(entries));
    }

    long fitIn(long elapsedMs) {
      Applied full = look(1200, ROWS_A_CALL, elapsedMs);
      exchange.runOut();
      return full.receipts().stream().filter(it -> it.status() == Receipt.Status.EXECUTED).count();
    }
  }

  @Test
  void rowsCountLessOnlyWhereTheyShareLeaves() {
    Shop before = new Shop(Edition.RULES_7);
    Shop after = new Shop(Edition.NEWEST);

    assertThat(after.look(200, ROWS_A_CALL, 50).workTicks())
        .isGreaterThanOrEqualTo(before.look(200, ROWS_A_CALL, 50).workTicks());
    assertThat(after.look(200, 0, 50).workTicks())
        .isLessThan(before.look(200, 0, 50).workTicks() - 199 * ROWS_A_CALL * 750L);
  }

  @Test
  void aLateCutReadsTheDiskForUpToThreeAndNoFaster() {
    Shop large = new Shop(Edition.NEWEST);
    while (large.exchange.ledger.keptBytes() <= Cost.WARM_BYTES_MAX) {
      large.exchange.cut(large.story.block(1, "shop.grow()", large.table));
    }
    long onTime = large.fitIn(50);

    assertThat(onTime * ROWS_A_CALL).isBetween(900L, 1250L);
    assertThat(large.fitIn(100)).isBetween(onTime * 19 / 10, onTime * 22 / 10);
    assertThat(large.fitIn(60_000)).isEqualTo(large.fitIn(150)).isLessThan(onTime * 33 / 10);
  }
}
