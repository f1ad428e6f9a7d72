package tollgate.cli.network;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.launch.LoopbackPorts;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.VoteMark;
import tollgate.node.genesis.FirstBalances;
import tollgate.protocol.Amount;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;

class FoundingCommandsTest {
  private static final String PURSE = "ab".repeat(32);

  @TempDir Path dir;

  @Test
  void genesisNeedsOnlyCardsAndEachOperatorFormatsOnce() throws IOException {
    Path own = dir.resolve("a");
    Call made = genesis(own, card("a"), card("b"));
    assertThat(made.json().get("supply").nat()).isEqualTo(1_500_000);
    Path file = own.resolve(NetworkFile.NAME);
    NetworkFile network = NetworkFile.read(file);
    assertThat(FirstBalances.read(file, network.funding()).balances())
        .containsExactly(new Amount(Hash.fromHex(PURSE), 1_500_000));

    Object[] format = {"format", "--config", own.resolve("config.json"), "--json"};
    Path away = Files.move(own.resolve(FirstBalances.NAME), dir.resolve("away"));
    assertThat(Call.of(format).errorCode()).isEqualTo("wrong-balances");
    Files.move(away, own.resolve(FirstBalances.NAME));
    assertThat(Call.of(format).exitCode()).isZero();
    assertThat(Call.of(format).errorCode()).isEqualTo("already-formatted");
    assertThat(genesis(own, own.resolve("card.json")).errorCode()).isEqualTo("exists");

    Files.write(own.resolve(FirstBalances.NAME), new byte[1]);
    assertThatThrownBy(() -> FirstBalances.read(file, network.funding()))
        .hasMessageContaining("damaged");
  }

  @Test
  void remoteRegionsAreAgreedOnAndHoldUnderAThird() throws IOException {
    assertThat(inventoryWithRemote(3, "moon").out()).contains("no validator is in");
    assertThat(inventoryWithRemote(2, "far").out()).contains("under a third");
    assertThat(inventoryWithRemote(3, "far").exitCode()).isZero();
    NetworkFile network = NetworkFile.read(dir.resolve("net"));
    assertThat(network.remoteRegions()).containsExactly("far");
    assertThat(network.fingerprint())
        .isNotEqualTo(network.withRemoteRegions(Set.of()).fingerprint());
  }

  @Test
  void aKeyOutsideTheCommitteeCannotRun() throws IOException {
    card("stranger");
    genesis(dir.resolve("stranger"), card("a"));
    assertThat(Call.of("format", "--config", dir.resolve("stranger/config.json"), "--json").out())
        .contains("not-a-member");
  }

  @Test
  void anOperatorDoesNotTakeTheFoundersWordForTheVoteKeys() throws IOException {
    Path own = dir.resolve("a");
    genesis(own, card("a"), card("b"));
    Path file = own.resolve(NetworkFile.NAME);
    String listed = NetworkFile.read(file).members().getLast().voteKey().toString();
    String unproved = Files.readString(card("c")).replaceFirst("(?s).*?([0-9a-f]{192}).*", "$1");
    Files.writeString(file, Files.readString(file).replace(listed, unproved));
    assertThat(Call.of("format", "--config", own.resolve("config.json"), "--json").out())
        .contains("no valid proof");
  }

  @Test
  void genesisRefusesARepeatedCardAndABorrowedProof() throws IOException {
    Path a = card("a");
    Path b = card("b");
    Path out = dir.resolve("out");
    assertThat(genesis(out, a, a).out()).contains("repeats");
    String proof = "\"possession\" : \"[0-9a-f]+\"";
    String borrowed = Files.readString(a).replaceFirst("(?s).*(" + proof + ").*", "$1");
    Files.writeString(b, Files.readString(b).replaceFirst(proof, borrowed));
    assertThat(genesis(out, a, b).out()).contains("no valid proof");
    assertThat(out).doesNotExist();
  }

  @Test
  void anInventoryGivesEachHostItsOwnKeysAndPorts() throws IOException {
    inventory("host,region,validators\r\nalpha,us-east,\r\nbravo,asia,1\r\n", 7400, 2);
    assertThat(NetworkFile.read(dir.resolve("net")).validators())
        .extracting(Seat::peer)
        .containsExactly("alpha:7400", "alpha:7402", "bravo:7400");
    try (Stream<Path> files = Files.list(dir.resolve("net/hosts/bravo"))) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .containsExactlyInAnyOrder("network.json", "validator-2.key");
    }
    assertThat(inventory("host,region\nalpha,asia\n", 7400, 1).errorCode()).isEqualTo("exists");
    assertThat(inventory("host,region\n../up,asia\n", 7400, 1).out()).contains("line 2");
  }

  @Test
  void aHostFormatsStartsAndStopsItsValidators() throws IOException {
    inventory("host,region\nlocalhost,here\n", freePortPair(), 1);
    Path data = dir.resolve("data");
    Path logs = dir.resolve("logs");
    assertThat(host("format", "--data", data).exitCode()).isZero();
    try {
      Call start =
          host("start", "--data", data, "--logs", logs, "--listen", "127.0.0.1", "--ready");
      assertThat(DevnetCommandTest.states(start)).containsExactly("ready");

      addToTheHost("joiner", 1);
      assertThat(host("format", "--data", data, "--only", "other").errorCode())
          .isEqualTo("not-a-member");
      assertThat(host("format", "--data", data, "--only", "joiner").exitCode()).isZero();
      start = host("start", "--data", data, "--logs", logs, "--listen", "127.0.0.1", "--ready");
      assertThat(DevnetCommandTest.states(start)).containsExactly("ready", "ready");
    } finally {
      host("stop", "--logs", logs);
    }
    assertThat(DevnetCommandTest.states(host("status", "--logs", logs)))
        .containsExactly("stopped", "stopped");
    assertThat(host("format", "--data", data).errorCode()).isEqualTo("already-formatted");
  }

  @Test
  void aHostStartsAnArchiveThatHasLeft() throws IOException {
    inventory("host,region\nlocalhost,here\n", new LoopbackPorts().take(4), 2);
    Path data = dir.resolve("data");
    Path logs = dir.resolve("logs");
    host("format", "--data", data);
    try {
      host(
          "start", "--data", data, "--logs", logs, "--listen", "127.0.0.1", "--archive", "--ready");
      change(2, "--remove", 0);
      host("stop", "--logs", logs);
      host("start", "--data", Files.move(data, dir.resolve("moved")), "--logs", logs, "--ready");
      assertThat(DevnetCommandTest.states(host("status", "--logs", logs)))
          .containsExactly("ready", "left");

      host("stop", "--logs", logs);
      int port = NetworkFile.read(dir.resolve("net")).founders().getFirst().api().getPort();
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        assertThat(host("start", "--data", dir.resolve("moved"), "--logs", logs).errorCode())
            .isEqualTo("validator-exited");
      }
    } finally {
      host("stop", "--logs", logs);
    }
  }

  @Test
  void aHostKeepsItsOperatorsSettingsAndNeverFormatsAKeyThatHasVoted() throws IOException {
    inventory("host,region\nlocalhost,here\n", freePortPair(), 1);
    Path data = dir.resolve("data");
    Path logs = dir.resolve("logs");
    Path config = logs.resolve("validator-0/config.json");
    host("format", "--data", data);
    try {
      host("start", "--data", data, "--logs", logs, "--listen", "127.0.0.1", "--archive");
      host("stop", "--logs", logs);
      Files.writeString(
          config, Files.readString(config).replaceFirst("\\{", "{\"switchWaitSeconds\": 60,"));
      NodeConfig edited = NodeConfig.read(config);
      assertThat(edited.listen().api()).as("the port, which a handover may change").isEmpty();

      assertThat(host("start", "--data", data, "--logs", logs, "--ready").exitCode()).isZero();
      assertThat(NodeConfig.read(config)).isEqualTo(edited);
      assertThat(edited.retention().isArchive()).isTrue();
    } finally {
      host("stop", "--logs", logs);
    }
    Path unmounted = dir.resolve("unmounted");
    assertThat(host("start", "--data", unmounted, "--logs", logs).errorCode())
        .isEqualTo("data-elsewhere");
    assertThat(host("format", "--data", unmounted).errorCode()).isEqualTo("already-voted");
    assertThat(unmounted).doesNotExist();
  }

  @Test
  void aNewKeyIsFormattedAtThePathOfOneThatHasLeft() throws IOException {
    inventory("host,region\nlocalhost,here\n", new LoopbackPorts().take(4), 2);
    Path host = dir.resolve("net/hosts/localhost");
    Path data = dir.resolve("data");
    Path logs = dir.resolve("logs");
    host("format", "--data", data);
    try {
      host("start", "--data", data, "--logs", logs, "--listen", "127.0.0.1", "--ready");
      addToTheHost("heir", 2, "--remove", 0);
    } finally {
      host("stop", "--logs", logs);
    }
    NetworkFile network = NetworkFile.read(host);
    Path key = host.resolve("validator-0.key");
    new VoteMark(key, network.fingerprint(), 0).write(5);
    Files.move(host.resolve("heir.key"), key, REPLACE_EXISTING);
    assertThat(host("format", "--data", dir.resolve("a"), "--only", "validator-0").exitCode())
        .isZero();

    new VoteMark(key, network.fingerprint(), 1).write(5);
    assertThat(host("format", "--data", dir.resolve("b"), "--only", "validator-0").errorCode())
        .isEqualTo("already-voted");
  }

  @Test
  void aHostFindsItsValidatorWhateverBecameOfItsLogs() throws IOException {
    inventory("host,region\nlocalhost,here\n", new LoopbackPorts().take(4), 2);
    Path data = dir.resolve("data");
    Path logs = dir.resolve("logs");
    host("format", "--data", data);
    List<ProcessHandle> started =
        pidsIn(host("start", "--data", data, "--logs", logs, "--listen", "127.0.0.1", "--ready"))
            .stream()
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .toList();
    try {
      Path moved = Files.move(logs, dir.resolve("moved"));
      Files.delete(moved.resolve("validator-0/pid"));
      assertThat(pidsIn(host("status", "--logs", moved)))
          .isEqualTo(started.stream().map(it -> "" + it.pid()).toList());

      Files.delete(moved.resolve("validator-1/config.json"));
      assertThat(host("stop", "--logs", moved).errorCode()).isEqualTo("config-lost");

      assertThat(host("start", "--data", data, "--logs", logs, "--listen", "127.0.0.1").errorCode())
          .isEqualTo("validator-exited");
      assertThat(host("stop", "--logs", logs).exitCode()).isZero();
      assertThat(started).allSatisfy(it -> assertThat(it.onExit()).succeedsWithin(1, MINUTES));
    } finally {
      started.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void aHostDoesNotStopAnotherKeysValidatorThatHasItsDataFolder() throws IOException {
    Path other = dir.resolve("other");
    Path data = dir.resolve("data");
    inventory("host,region\nlocalhost,here\n", freePortPair(), 1);
    Files.move(dir.resolve("net"), other);
    inventory("host,region\nlocalhost,here\n", freePortPair(), 1);
    Object[] mistaken = {
      "--dir", other.resolve("hosts/localhost"), "--logs", other.resolve("logs")
    };
    Path logs = dir.resolve("logs");
    host("format", "--data", data);
    try {
      List<String> pids =
          pidsIn(host("start", "--data", data, "--logs", logs, "--listen", "127.0.0.1"));
      Call start =
          call(List.of("host", "start", "--data", data, "--listen", "127.0.0.1"), mistaken);
      assertThat(start.errorCode()).isEqualTo("validator-exited");
      assertThat(call(List.of("host", "stop"), mistaken).exitCode()).isZero();
      assertThat(pidsIn(host("status", "--logs", logs))).isEqualTo(pids);
    } finally {
      host("stop", "--logs", logs);
    }
  }

  private static List<String> pidsIn(Call report) {
    return report.json().get("validators").list(row -> "" + row.get("pid").plain());
  }

  @Test
  void anArchiveStaysOneWithoutItsConfigUntilItIsToldToPrune() throws IOException {
    inventory("host,region\nlocalhost,here\n", freePortPair(), 1);
    Path data = dir.resolve("data");
    Path mark = data.resolve("validator-0/history-is-archived");
    host("format", "--data", data);
    assertThat(runOnce("first", "--archive").retention().isArchive()).isTrue();
    assertThat(runOnce("second").retention().isArchive()).isTrue();

    Path config = dir.resolve("second/validator-0/config.json");
    Files.writeString(config, Files.readString(config).replace("true", "false"));
    runOnce("second");
    assertThat(config.resolveSibling("node.log")).content().contains("all history is kept");

    assertThat(runOnce("first", "--prune-archive").retention().isArchive()).isFalse();
    assertThat(mark).doesNotExist();
    assertThat(runOnce("third").retention().isArchive()).isFalse();

    Files.delete(mark.resolveSibling("history-is-pruned"));
    assertThat(host("start", "--data", data, "--logs", dir.resolve("fourth")).errorCode())
        .as("as an earlier release left it")
        .isEqualTo("maybe-an-archive");
  }

  @Test
  void aHostRefusesNewSettingsForThoseThatRunAndMakesAnArchivesSuccessorOne() throws IOException {
    inventory("host,region\nlocalhost,here\n", new LoopbackPorts().take(4), 2);
    Path data = dir.resolve("data");
    Path logs = dir.resolve("logs");
    List<Object> start =
        List.of("host", "start", "--dir", dir.resolve("net/hosts/localhost"), "--data", data);
    host("format", "--data", data);
    try {
      call(start, "--logs", logs, "--listen", "127.0.0.1");
      assertThat(call(start, "--logs", logs, "--archive").errorCode()).isEqualTo("already-running");
      assertThat(call(start, "--logs", logs, "--listen", "127.0.0.2").errorCode())
          .isEqualTo("already-running");
      host("stop", "--logs", logs);
      call(start, "--logs", logs, "--archive", "--ready");
      assertThat(call(start, "--logs", logs, "--archive").exitCode()).isZero();

      addToTheHost("heir", 2, "--remove", 0);
      host("format", "--data", data, "--only", "heir");
      call(start, "--logs", logs, "--listen", "127.0.0.1");
      assertThat(NodeConfig.read(logs.resolve("heir/config.json")).retention().isArchive())
          .isTrue();
    } finally {
      host("stop", "--logs", logs);
    }
  }

  @Test
  void aSuccessorThatJoinsBeforeTheArchiveLeavesIsOneToo() throws IOException {
    inventory("host,region\nlocalhost,here\n", new LoopbackPorts().take(4), 2);
    Path data = dir.resolve("data");
    Path logs = dir.resolve("logs");
    host("format", "--data", data);
    try {
      host(
          "start", "--data", data, "--logs", logs, "--listen", "127.0.0.1", "--archive", "--ready");
      addToTheHost("heir", 2);
      host("format", "--data", data, "--only", "heir");
      host("start", "--data", data, "--logs", logs, "--listen", "127.0.0.1");
      assertThat(NodeConfig.read(logs.resolve("heir/config.json")).retention().isArchive())
          .isTrue();
    } finally {
      host("stop", "--logs", logs);
    }
  }

  /** Starts and stops the host's validator with the logs folder of this name. */
  private NodeConfig runOnce(String name, Object... options) throws IOException {
    Path logs = dir.resolve(name);
    Object[] usual = {"--data", dir.resolve("data"), "--logs", logs, "--listen", "127.0.0.1"};
    try {
      Object[] all =
          Stream.of(usual, options, new Object[] {"--ready"}).flatMap(Stream::of).toArray();
      assertThat(host("start", all).exitCode()).isZero();
    } finally {
      host("stop", "--logs", logs);
    }
    return NodeConfig.read(logs.resolve("validator-0/config.json"));
  }

  @Test
  void aHostDoesNotTakeAnotherProcessAtItsPortForItsValidator() throws IOException {
    int port = freePortPair();
    inventory("host,region\nlocalhost,here\n", port, 1);
    HttpServer other =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port + 1), 0);
    other.start();
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      Call start =
          host(
              "start",
              "--data",
              dir.resolve("data"),
              "--logs",
              dir.resolve("logs"),
              "--listen",
              "127.0.0.1");
      assertThat(start.errorCode()).isEqualTo("validator-exited");
    } finally {
      other.stop(0);
      host("stop", "--logs", dir.resolve("logs"));
    }
  }

  private Path card(String name) {
    Path own = dir.resolve(name);
    call(
        List.of("validator-key", "--dir", own, "--region", "europe"),
        "--peer",
        name + ":1",
        "--api",
        "https://" + name);
    return own.resolve("card.json");
  }

  private Call genesis(Path out, Path... cards) throws IOException {
    Path sheet =
        Files.writeString(
            dir.resolve("b.csv"),
            "purse;balance\n" + TextForm.ADDRESS.format(Hash.fromHex(PURSE)) + ";1.500.000");
    return call(List.of("genesis", "--balances", sheet, "--out", out), (Object[]) cards);
  }

  private void addToTheHost(String name, int approvals, Object... more) throws IOException {
    Path host = dir.resolve("net/hosts/localhost");
    Path own = dir.resolve(name);
    int port = freePortPair();
    DevnetCommandTest.ok(
        "validator-key",
        "--dir",
        own,
        "--region",
        "here",
        "--peer",
        "localhost:" + port,
        "--api",
        "http://localhost:" + (port + 1));
    Files.move(own.resolve("validator.key"), host.resolve(name + ".key"));
    change(
        approvals,
        Stream.concat(Stream.of("--add", own.resolve("card.json")), Stream.of(more)).toArray());
  }

  private void change(int approvals, Object... options) {
    Path host = dir.resolve("net/hosts/localhost");
    Path change = dir.resolve("change.json");
    Call proposed =
        call(List.of("committee", "propose", "--network", host, "--out", change), options);
    assertThat(proposed.exitCode()).as(proposed.out()).isZero();
    for (int each = 0; each < approvals; each++) {
      Path key = host.resolve("validator-" + each + ".key");
      DevnetCommandTest.ok("committee", "approve", change, "--network", host, "--key", key);
    }
    DevnetCommandTest.ok("committee", "submit", change, "--network", host);
  }

  private Call inventory(String table, int basePort, int perHost) throws IOException {
    Path file = Files.writeString(dir.resolve("hosts.csv"), table);
    return call(
        List.of("inventory", file, "--out", dir.resolve("net"), "--purses", 8),
        "--base-port",
        basePort,
        "--per-host",
        perHost);
  }

  private Call inventoryWithRemote(int nearValidators, String remote) throws IOException {
    String table = "host,region,validators\na,near," + nearValidators + "\nb,far,1\n";
    Path file = Files.writeString(dir.resolve("hosts.csv"), table);
    return call(
        List.of("inventory", file, "--out", dir.resolve("net"), "--purses", 8), "--remote", remote);
  }

  private Call host(String verb, Object... options) {
    return call(List.of("host", verb, "--dir", dir.resolve("net/hosts/localhost")), options);
  }

  private static Call call(List<Object> command, Object... more) {
    return Call.of(
        Stream.of(command, List.of(more), List.of("--json")).flatMap(List::stream).toArray());
  }

  static int freePortPair() {
    return new LoopbackPorts().take(2);
  }
}
