package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.cli.network.DevnetCommandTest.ok;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.cli.Main;
import tollgate.launch.Devnet;
import tollgate.launch.Followers;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.ValidatorKeyFile;
import tollgate.node.genesis.Card;
import tollgate.schema.JsonValue;
import tollgate.schema.NetworkFile;

@Timeout(300)
class FollowCommandTest {
  @TempDir Path dir;

  @AfterEach
  void stop() {
    Call.of("devnet", "down", "--dir", dir);
  }

  @Test
  void anArchiveTakesAPaymentFollowsAHandoverAndIsReplayedFromTheGenesis() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(1, 100, false));
    int port = FoundingCommandsTest.freePortPair();
    String api = "http://127.0.0.1:" + port;
    Followers.prepare(
        dir.resolve("follower-0"),
        NodeConfig.beside(dir.resolve(NetworkFile.NAME), NodeConfig.Development.OFF)
            .following(NodeConfig.Follow.VALIDATORS, Addresses.parse("127.0.0.1:" + port))
            .asArchive());
    assertThat(followersAfter("up")).containsExactly("ready");
    pay(api);

    Path change = dir.resolve("change.json");
    Path card = dir.resolve("card.json");
    NetworkFile.Seat seat = devnet.network().validators().getFirst();
    Path key = dir.resolve("validator-0/validator.key");
    Files.writeString(
        card,
        Card.toText(
            new NetworkFile.Seat(
                ValidatorKeyFile.read(key).toMember("moved"), seat.peer(), seat.api())));
    ok("committee", "propose", "--network", dir, "--add", card, "--out", change);
    ok("committee", "approve", change, "--network", dir, "--key", key);
    ok("committee", "submit", change, "--network", dir);
    long height = pay(api);

    JsonValue replayed =
        replay("--source", api, "--dir", dir.resolve("audit"), "--to", "" + height);
    assertThat(replayed.get("height").nat()).isEqualTo(height);
    assertThat(replayed.get("receipts").nat()).isEqualTo(2);
    assertThat(followersAfter("down")).containsExactly("stopped");
  }

  @Test
  void wrongCallsChangeNothing() throws IOException {
    Devnet.openOrCreate(dir, new Devnet.Shape(1, 100, false));
    Path own = dir.resolve("validator-0");
    String config = Files.readString(own.resolve(NodeConfig.NAME));

    assertThat(Call.of("follow", "--dir", own, "--json").errorCode()).isEqualTo("is-validator");
    assertThat(
            Call.of(
                    "replay",
                    "--network",
                    dir,
                    "--source",
                    "http://127.0.0.1:1",
                    "--dir",
                    own,
                    "--json")
                .errorCode())
        .isEqualTo("foreign-data");
    assertThat(Call.of("follow", "--dir", dir.resolve("new")).exitCode()).isEqualTo(2);
    assertThat(
            Call.of("follow", "--dir", dir.resolve("new"), "--network", dir, "--source", "nonsense")
                .exitCode())
        .isEqualTo(1);

    assertThat(own.resolve(NodeConfig.NAME)).hasContent(config);
    assertThat(dir.resolve("new")).doesNotExist();
  }

  private List<String> followersAfter(String verb) {
    Call call = Call.of("devnet", verb, "--dir", dir, "--json");
    assertThat(call.exitCode()).as(call.out()).isZero();
    return call.json().get("followers").list(row -> row.get("state").text());
  }

  /** Returns the height of its receipt. */
  private long pay(String api) {
    Call call =
        Call.of(
            "transfer",
            5,
            "--to",
            "dev:1",
            "--dir",
            dir,
            "--follower",
            api,
            "--only-followers",
            "--timeout",
            120,
            "--json");
    assertThat(call.exitCode()).as(call.toString()).isZero();
    return call.json().get("height").nat();
  }

  /** In a process of its own, since it runs a node. */
  private JsonValue replay(Object... words) throws IOException {
    Stream<Object> command =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "replay",
            "--json",
            "--network",
            dir);
    Process process =
        new ProcessBuilder(Stream.concat(command, Stream.of(words)).map(Object::toString).toList())
            .redirectError(dir.resolve("replay.log").toFile())
            .start();
    return JsonValue.parse(process.getInputStream().readAllBytes());
  }
}
