package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.cli.network.DevnetCommandTest.ok;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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

@Timeout(1200)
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
    assertIsListed(api, devnet.network(), dir);
    awaitNoSpare(api);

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
    replay("--source", api, "--dir", dir.resolve("audit"), "--to", 1);
    long height = pay(api);

    JsonValue replayed =
        replay("--source", api, "--dir", dir.resolve("audit"), "--to", "" + height);
    assertThat(replayed.get("height").nat()).isEqualTo(height);
    assertThat(replayed.get("receipts").nat()).isEqualTo(2);
    assertThat(followersAfter("down")).containsExactly("stopped");
  }

  @Test
  void aHostListsItsFollowers() throws IOException {
    Path host = newHost(dir);
    String data = "--data=" + dir.resolve("data");
    Path logs = dir.resolve("logs");
    int own = FoundingCommandsTest.freePortPair();
    try {
      ok(
          "host",
          "start",
          "--dir=" + host,
          data,
          "--logs=" + logs,
          "--listen=127.0.0.1",
          "--followers=1",
          "--follower-port=" + own,
          "--ready",
          "--timeout=900");
      assertIsListed("http://127.0.0.1:" + own, NetworkFile.read(host), logs);
    } finally {
      ok("host", "stop", "--dir", host, "--logs", logs);
    }
  }

  @Test
  void aHostsFollowersTakeItsAddressAndMoveWithItsData() throws IOException {
    Path host = newHost(dir);
    Path logs = dir.resolve("logs");
    Path config = logs.resolve("follower-0").resolve(NodeConfig.NAME);
    String port = "--follower-port=" + FoundingCommandsTest.freePortPair();
    Path data = dir.resolve("data");
    Path moved = dir.resolve("moved");
    try {
      ok("host", "start", "--dir", host, "--logs", logs, "--data", data, "--listen=127.0.0.1");
      ok("host", "start", "--dir", host, "--logs", logs, "--data", data, "--followers=1", port);
      String first = NodeConfig.read(config).listen().api().orElseThrow().getHostString();
      ok("host", "stop", "--dir", host, "--logs", logs);
      Files.move(data, moved);
      ok("host", "start", "--dir", host, "--logs", logs, "--data", moved, "--listen=localhost");

      NodeConfig now = NodeConfig.read(config);
      assertThat(List.of(first, now.listen().api().orElseThrow().getHostString(), "" + now.data()))
          .containsExactly("127.0.0.1", "localhost", "" + moved.resolve("follower-0"));
    } finally {
      ok("host", "stop", "--dir", host, "--logs", logs);
    }
  }

  @Test
  void aNewSourceLeavesEveryCutOn() {
    FollowCommand command = new FollowCommand();
    command.sources = List.of("http://127.0.0.1:1");
    NodeConfig kept =
        NodeConfig.beside(dir, NodeConfig.Development.OFF)
            .following(
                new NodeConfig.Follow(List.of(), false, true), Addresses.parse("127.0.0.1:2"));

    assertThat(command.updated(kept).follow().orElseThrow().everyCut()).isTrue();
  }

  @Test
  void aReplayTakesNoHeightFromASourceThatIsBehind() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(2, 8, false));
    devnet.start(0);
    while (!Call.of("status", "--dir", dir).out().contains("catching-up")) {
      Thread.sleep(100);
    }

    JsonValue said =
        replay(
            "--source", devnet.validator(0).api(), "--dir", dir.resolve("audit"), "--timeout", 1);

    assertThat(said.get("error").get("code").text()).isEqualTo("not-ready");
  }

  @Test
  void aReplayLeavesAnAuditingArchivesFolderAlone() throws IOException {
    URI source = Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false)).validator(0).api();
    NodeConfig config =
        NodeConfig.beside(dir.resolve(NetworkFile.NAME), NodeConfig.Development.OFF)
            .following(
                new NodeConfig.Follow(List.of(source), true, true), Addresses.parse("127.0.0.1:2"))
            .asArchive();
    Path file = Followers.prepare(dir.resolve("archive"), config);

    replay("--source", source, "--dir", dir.resolve("archive"), "--to", 1, "--timeout", 1);

    assertThat(file).hasContent(config.toText());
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

  private static void assertIsListed(String api, NetworkFile network, Path folders)
      throws IOException {
    assertThat(textAt(network.validators().getFirst().api() + "/metrics"))
        .containsPattern("\ntollgate_listed_requests_total [1-9]");
    NodeConfig source = NodeConfig.read(folders.resolve("validator-0").resolve(NodeConfig.NAME));
    assertThat(textAt(api + "/v1/status")).doesNotContain(source.listedFollowers());
    for (String own : List.of("validator-0", "follower-0")) {
      assertThat(Files.getPosixFilePermissions(folders.resolve(own).resolve(NodeConfig.NAME)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  static String textAt(String url) {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.sendAsync(
              HttpRequest.newBuilder(URI.create(url)).build(), BodyHandlers.ofString())
          .join()
          .body();
    }
  }

  /** A network of one has none, which a follower hears from its source. */
  private static void awaitNoSpare(String api) throws InterruptedException {
    while (!textAt(api + "/metrics").contains("\ntollgate_validators_spare 0")) {
      Thread.sleep(200);
    }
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

  private JsonValue replay(Object... words) throws IOException {
    return JsonValue.parse(spawn(dir, "replay", words).getInputStream().readAllBytes());
  }

  /** A command that runs a node needs a process of its own. */
  static Process spawn(Path dir, String verb, Object... words) throws IOException {
    Stream<Object> command =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            verb,
            "--json",
            "--network",
            dir);
    return new ProcessBuilder(
            Stream.concat(command, Stream.of(words)).map(Object::toString).toList())
        .redirectError(dir.resolve(verb + ".log").toFile())
        .start();
  }

  static Path newHost(Path dir) throws IOException {
    int port = FoundingCommandsTest.freePortPair();
    Path hosts = Files.writeString(dir.resolve("hosts.csv"), "host,region\nlocalhost,here\n");
    Path net = dir.resolve("net");
    ok("inventory", hosts, "--out", net, "--purses=8", "--base-port", port, "--per-host=1");
    Path host = net.resolve("hosts/localhost");
    ok("host", "format", "--dir", host, "--data", dir.resolve("data"));
    return host;
  }
}
