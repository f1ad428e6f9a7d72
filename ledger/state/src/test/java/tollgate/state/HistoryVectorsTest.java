package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.kernel.check.Checker;
import tollgate.machine.Budget;
import tollgate.machine.Rules;
import tollgate.protocol.Checkpoint;

/**
 * Pins the roots after real programs have run. The programs are pinned as bytes, so the prover and
 * the examples may change. After a deliberate change, copy {@code target/history.txt} to {@code
 * vectors/}.
 */
class HistoryVectorsTest {
  private static final Budget CROWDED =
      Budget.DEFAULT.withRoom(256 << 10).withPursesMax(2 * Exchange.USERS + 3);

  private static final String SECOND_RULES = "rules 2, with room and purses crowded";

  private Exchange exchange;
  private final List<String> lines = new ArrayList<>();

  @Test
  void anAuctionGivesTheCommittedRootsUnderEachVersionOfTheRules() throws IOException {
    Path vectors = Path.of(System.getProperty("tollgate.root"), "vectors", "history.txt");
    List<String> committed = Files.readAllLines(vectors);
    int second = committed.indexOf(SECOND_RULES);
    lines.addAll(programs(committed.subList(0, second)));
    play(new Exchange(Budget.DEFAULT).under(Rules.V1), programs(lines));
    // A later program of the same name replaces the earlier: this auction agrees to a deposit.
    lines.add(SECOND_RULES);
    lines.addAll(programs(committed.subList(second, committed.size())));
    play(new Exchange(CROWDED).under(Rules.V2), programs(lines));
    assertThat(exchange.receipts)
        .anyMatch(it -> it.surcharge().deposit() > 0)
        .anyMatch(it -> it.surcharge().fee() > 0);

    Files.write(Path.of("target", "history.txt"), lines);
    assertThat(lines).isEqualTo(committed);
  }

  private static List<String> programs(List<String> lines) {
    return lines.stream().filter(line -> line.startsWith("program ")).toList();
  }

  private void play(Exchange fresh, List<String> programs) {
    exchange = fresh;
    programs.forEach(this::usePinned);
    if (exchange.rules != Rules.V1) {
      cut(exchange.auction("first", 60_000), exchange.openPurse(7, Exchange.USERS, Exchange.FUEL));
      for (int i = 0; i < 3; i++) {
        cut(exchange.auction("more " + i, 60_000));
      }
    }
    Cut.Entry auction = exchange.auction("lot", 4 * Exchange.CUT_MS);
    cut(auction, exchange.bid(1, "lot", auction, 30));
    cut(exchange.bid(2, "lot", auction, 50), exchange.transfer(3, 4, 600));
    cut(exchange.transfer(4, 3, 900), exchange.transfer(4, 5, 900));
    cut();
    cut(exchange.bid(3, "lot", auction, 70));

    assertThat(exchange.money(0)).isEqualTo(Exchange.MONEY + 50);
  }

  private void usePinned(String line) {
    String[] words = line.split(" ", -1);
    exchange.pin(words[1], Checker.check(HexFormat.of().parseHex(words[2])).orThrow());
  }

  private void cut(Cut.Entry... entries) {
    Checkpoint after = exchange.cut(entries).checkpoint();
    lines.add(
        "height %s state %s receipts %s pairings %s"
            .formatted(
                after.height(), after.stateRoot(), after.receiptsRoot(), after.pairingHash()));
  }
}
