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
 * Replays cuts that each release ran, with both ceilings set low and reached. A validator replays
 * its stored cuts at each start, so {@code vectors/cuts-*.txt} must never be written again.
 */
class ReleasedCutsTest {
  private static final Budget FIRST =
      Budget.DEFAULT.withRoom(64 << 20).withPursesMax(2 * Exchange.USERS + 12);
  private static final Budget SECOND =
      Budget.DEFAULT.withRoom(512 << 10).withPursesMax(2 * Exchange.USERS + 26);

  private final List<String> released = new ArrayList<>();

  @Test
  void everyCheckpointOfTheFirstReleaseIsTheSame() throws IOException {
    Exchange exchange = new Exchange(FIRST).under(Rules.V1);
    assertReplays("0.1.0", exchange);
    assertThat(exchange.receipts).extracting(Receipt::status).contains(Receipt.Status.values());
  }

  @Test
  void soIsEveryOneOfTheSecond() throws IOException {
    assertReplays("0.2.0", new Exchange(SECOND).under(Rules.V2));
  }

  /** This pins the third rules, and their record of a lodging. */
  @Test
  void theThirdRulesPayWhatTheSecondReleaseLeftUnpaid() throws IOException {
    Exchange exchange = new Exchange(SECOND).under(Rules.V3);
    assertThat(replay("0.2.0", exchange))
        .last()
        .isEqualTo("bb1782e050919d0f582b9d8f16a6db9bf4b5aed46a06028831865043feb8085d");
    assertThat(exchange.receipts).flatMap(Exchange::faults).isEmpty();
    assertThat(exchange.ledger.held(Exchange.wallet(2).address())).isZero();
  }

  private void assertReplays(String release, Exchange exchange) throws IOException {
    assertThat(replay(release, exchange)).isEqualTo(released);
    assertThat(exchange.receipts).flatMap(Exchange::faults).contains("no-room");
  }

  private List<String> replay(String release, Exchange exchange) throws IOException {
    Path vectors =
        Path.of(System.getProperty("tollgate.root"), "vectors", "cuts-" + release + ".txt");
    List<String> checkpoints = new ArrayList<>();
    List<Cut.Entry> entries = new ArrayList<>();
    for (String line : Files.readAllLines(vectors)) {
      String[] words = line.split(" ", -1);
      if (words[0].equals("entry")) {
        entries.add(entry(HexFormat.of().parseHex(words[1])));
      } else {
        exchange.nowMs = Long.parseLong(words[1]) - Exchange.CUT_MS;
        checkpoints.add(exchange.cutOf(List.of(entries)).checkpoint().hash().toString());
        released.add(words[2]);
        entries = new ArrayList<>();
      }
    }
    return checkpoints;
  }

  private static Cut.Entry entry(byte[] bytes) {
    Deployment deployment = Deployment.read(bytes).orThrow();
    return new Cut.Entry(
        Authorized.check(deployment, deployment.intent().domain()).orThrow(),
        deployment.programBytes().isPresent() ? Admitted.program(deployment).orThrow() : null);
  }
}
