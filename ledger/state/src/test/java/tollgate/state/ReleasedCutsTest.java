package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.machine.Budget;
import tollgate.machine.Rules;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Receipt;

/**
 * Replays cuts that release 0.1.0 ran, with both ceilings set low and reached. A validator replays
 * its stored cuts at each start, so {@code vectors/cuts-0.1.0.txt} must never be written again.
 */
class ReleasedCutsTest {
  private static final Budget BUDGET =
      Budget.DEFAULT.withRoom(64 << 20).withPursesMax(2 * Exchange.USERS + 12);

  private final Exchange exchange = new Exchange(BUDGET).under(Rules.V1);

  @Test
  void everyCheckpointIsTheReleasedOne() throws IOException {
    Path vectors = Path.of(System.getProperty("tollgate.root"), "vectors", "cuts-0.1.0.txt");
    List<Cut.Entry> entries = new ArrayList<>();
    for (String line : Files.readAllLines(vectors)) {
      String[] words = line.split(" ", -1);
      if (words[0].equals("entry")) {
        entries.add(entry(HexFormat.of().parseHex(words[1])));
      } else {
        exchange.nowMs = Long.parseLong(words[1]) - Exchange.CUT_MS;
        assertThat(exchange.cutOf(List.of(entries)).checkpoint().hash()).hasToString(words[2]);
        entries = new ArrayList<>();
      }
    }
    assertThat(exchange.receipts).extracting(Receipt::status).contains(Receipt.Status.values());
  }

  private static Cut.Entry entry(byte[] bytes) {
    Deployment deployment = Deployment.read(bytes).orThrow();
    return new Cut.Entry(
        Authorized.check(deployment, deployment.intent().domain()).orThrow(),
        deployment.programBytes().isPresent() ? Admitted.program(deployment).orThrow() : null);
  }
}
