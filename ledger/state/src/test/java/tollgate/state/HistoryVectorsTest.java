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
import tollgate.protocol.Checkpoint;

/**
 * Pins the roots after real programs have run. The programs are pinned as bytes, so the prover and
 * the examples may change. After a deliberate change, copy {@code target/history.txt} to {@code
 * vectors/}.
 */
class HistoryVectorsTest {
  private final Exchange exchange = new Exchange(Budget.DEFAULT);
  private final List<String> lines = new ArrayList<>();

  @Test
  void anAuctionGivesTheCommittedRoots() throws IOException {
    Path vectors = Path.of(System.getProperty("tollgate.root"), "vectors", "history.txt");
    List<String> committed = Files.readAllLines(vectors);
    committed.stream().filter(line -> line.startsWith("program ")).forEach(this::usePinned);

    Cut.Entry auction = exchange.auction("lot", 4 * Exchange.CUT_MS);
    cut(auction, exchange.bid(1, "lot", auction, 30));
    cut(exchange.bid(2, "lot", auction, 50), exchange.transfer(3, 4, 600));
    cut(exchange.transfer(4, 3, 900), exchange.transfer(4, 5, 900));
    cut();
    cut(exchange.bid(3, "lot", auction, 70));

    assertThat(exchange.money(0)).isEqualTo(Exchange.MONEY + 50);
    Files.write(Path.of("target", "history.txt"), lines);
    assertThat(lines).isEqualTo(committed);
  }

  private void usePinned(String line) {
    String[] words = line.split(" ", -1);
    exchange.pin(words[1], Checker.check(HexFormat.of().parseHex(words[2])).orThrow());
    lines.add(line);
  }

  private void cut(Cut.Entry... entries) {
    Checkpoint after = exchange.cut(entries).checkpoint();
    lines.add(
        "height %s state %s receipts %s pairings %s"
            .formatted(
                after.height(), after.stateRoot(), after.receiptsRoot(), after.pairingHash()));
  }
}
