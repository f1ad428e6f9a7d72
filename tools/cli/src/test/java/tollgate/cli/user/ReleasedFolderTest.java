package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.client.Client;
import tollgate.launch.Devnet;
import tollgate.launch.LoopbackPorts;
import tollgate.node.host.SharedName;
import tollgate.schema.FirstRules;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;

/**
 * The archive holds a development network of one validator, which release 0.7.0 ran until it was
 * killed. Its snapshot has an auction service and a plain escrow. A bid of 100 and the payment in
 * {@code last.json} came after that.
 */
class ReleasedFolderTest {
  private static final Path ARCHIVE =
      Desk.ROOT.resolve("tools/cli/src/test/resources/crashed-network-of-0.7.0.tar.gz");
  private static final int LOOKS_MAX = 600;

  private final Desk desk;

  ReleasedFolderTest(@TempDir Path folder) {
    desk = new Desk(folder);
  }

  @Test
  void aCrashedFolderOpensAndItsContractsEndUnderTheNewestRules() throws Exception {
    Devnet devnet = unpack();
    try (var _ = devnet.lease()) {
      devnet.start(0);
      // The folder is a copy, so its validator waits for an operator.
      await(() -> Files.readString(devnet.validator(0).logFile()).contains("WAITING"));
      Call resume = Call.of("resume", "--config", devnet.validator(0).configFile());
      assertThat(resume.exitCode()).as(resume.err()).isZero();
      devnet.up(_ -> {});
      await(() -> rules() == FirstRules.CURRENT.version());

      JsonValue last = JsonValue.parse(Files.readString(desk.folder().resolve("last.json")));
      assertThat(type("receipt " + last.get("id").text()).get("height").nat())
          .isEqualTo(last.get("height").nat());
      // The bid, and the auction's deposit.
      assertPays("dev:0", 100 + 13, "call dev:0 lot/7 close --from dev:0 --payer dev:2");
      assertPays(
          "dev:3",
          200,
          "deploy examples/confirm.rho --key dev:1 --import confirm=dev:2 --arg shipment=crate");
      assertThat(devnet.validator(0).logFile()).content().doesNotContain("DRIFT", "SEVERE");
    }
  }

  private Devnet unpack() throws IOException, InterruptedException {
    Process tar =
        new ProcessBuilder("tar", "-xzf", ARCHIVE.toString(), "-C", desk.folder().toString())
            .start();
    assertThat(tar.waitFor()).isZero();
    NetworkFile network = NetworkFile.read(desk.net());
    // The votes of an earlier run that was killed would show this disk to be old.
    SharedName.deleteAllOf(network.fingerprint());
    LoopbackPorts ports = new LoopbackPorts();
    Seat moved =
        new Seat(
            network.founders().getFirst().member(),
            "127.0.0.1:" + ports.take(1),
            URI.create("http://127.0.0.1:" + ports.take(1)));
    Files.writeString(
        desk.net().resolve(NetworkFile.NAME), network.withValidators(List.of(moved)).toText());
    return Devnet.open(desk.net());
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (int look = 0; !condition.call(); look++) {
      assertThat(look).isLessThan(LOOKS_MAX);
      Thread.sleep(200);
    }
  }

  private long rules() throws IOException {
    try (Client client = Client.open(NetworkFile.read(desk.net()))) {
      return client.validator(0).status().join().rules();
    }
  }

  /** A service's end is a turn of its own, which may come in a later cut than the call. */
  private void assertPays(String payee, long amount, String line) throws Exception {
    long before = balanceOf(payee);
    type(line);
    await(() -> balanceOf(payee) == before + amount);
  }

  private long balanceOf(String payee) throws IOException {
    return type("balance " + payee).get("balance").nat();
  }

  private JsonValue type(String line) throws IOException {
    return JsonValue.parse(desk.type("tollgate " + line + " --json", /* isRefused= */ false));
  }
}
