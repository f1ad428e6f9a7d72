package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.launch.Cores;
import tollgate.launch.Devnet;

/** Real validator processes, on real sockets and disks. */
class DevnetCommandTest {
  @TempDir Path dir;

  @AfterEach
  void stopValidators() {
    devnet("down");
  }

  @Test
  void upStartsOnlyWhatIsMissingAndBringsBackALostDisk() throws Exception {
    List<Object> before = pids(devnet("up"));
    assertThat(before).hasSize(4).doesNotContainNull();
    Devnet devnet = Devnet.open(dir);
    assertThat(
            Call.of("format", "--config", devnet.validator(0).configFile(), "--json").errorCode())
        .isEqualTo("data-locked");

    devnet.wipe(3);
    List<Object> after;
    try (ServerSocket _ = occupy(devnet.validator(3).api().getPort())) {
      after = pids(devnet("up"));
    }
    assertThat(after.subList(0, 3)).isEqualTo(before.subList(0, 3));
    assertThat(after.get(3)).isNotEqualTo(before.get(3));
    assertThat(states(devnet("status"))).containsOnly("ready");

    devnet.validator(1).pause();
    assertThat(states(devnet("down"))).containsOnly("stopped");
    assertThat(Files.readString(devnet.validator(1).logFile())).endsWith("INFO stopped\n");
  }

  @Test
  void aValidatorThatJoinsLaterIsStartedAndShownAndOneThatLeftIsOnlyStopped() throws IOException {
    Object leaver = pids(devnet("up")).getFirst();
    Path joiner = dir.resolve("validator-4");
    int port = FoundingCommandsTest.freePortPair();
    ok(
        "validator-key",
        "--dir",
        joiner,
        "--region",
        "local",
        "--peer",
        "127.0.0.1:" + port,
        "--api",
        "http://127.0.0.1:" + (port + 1));
    Path change = dir.resolve("change.json");
    ok(
        "committee",
        "propose",
        "--network",
        dir,
        "--add",
        joiner.resolve("card.json"),
        "--remove",
        0,
        "--out",
        change);
    for (int each = 0; each < 3; each++) {
      ok(
          "committee",
          "approve",
          change,
          "--network",
          dir,
          "--key",
          dir.resolve("validator-" + each + "/validator.key"));
    }
    ok("committee", "submit", change, "--network", dir);

    Call up = devnet("up");
    assertThat(states(up)).containsExactly("ready", "ready", "ready", "ready", "left");
    assertThat(pids(up).getLast()).isEqualTo(leaver);
    assertThat(Devnet.open(dir).validator(3).folder()).isEqualTo(joiner.toRealPath());
    assertThat(states(devnet("down"))).hasSize(5).containsOnly("stopped");
    assertThat(states(devnet("status"))).hasSize(4);
  }

  @Test
  void aValidatorThatCannotStartIsReportedWithItsReason() throws IOException {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false));
    Files.delete(devnet.validator(0).folder().resolve("validator.key"));
    Call up = devnet("up");
    assertThat(up.errorCode()).isEqualTo("validator-exited");
    assertThat(up.out()).contains("validator.key");
  }

  @Test
  void badCallsLeaveNothingBehind() throws IOException {
    assertThat(devnet("status").errorCode()).isEqualTo("no-network");
    for (int size : List.of(0, Devnet.VALIDATORS_MAX + 1)) {
      assertThat(Call.of("devnet", "up", "--dir", dir, "--validators", size).exitCode())
          .isEqualTo(2);
    }
    assertThat(upOnCores(Cores.allowed().count()).errorCode()).isEqualTo("too-few-cores");
    assertThat(upOnCores(-1).exitCode()).isEqualTo(2);
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void eachValidatorKeepsCoresOfItsOwnAcrossRestarts() throws Exception {
    List<Integer> allowed = Cores.allowed().numbers();
    List<String> lowest = List.of("" + allowed.get(0), "" + allowed.get(1));
    assertThat(pids(upOnCores(1))).map(DevnetCommandTest::coresOf).isEqualTo(lowest);
    Devnet.open(dir).validator(1).kill();
    assertThat(upOnCores(0).errorCode()).isEqualTo("cores-in-use");
    assertThat(pids(devnet("up"))).map(DevnetCommandTest::coresOf).isEqualTo(lowest);
    devnet("down");
    assertThat(pids(upOnCores(0))).map(DevnetCommandTest::coresOf).containsOnly(coresOf("self"));
  }

  private Call upOnCores(int each) {
    return Call.of("devnet", "up", "--dir", dir, "--validators", 2, "--cores", each, "--json");
  }

  private static String coresOf(Object pid) throws IOException {
    return Files.readString(Path.of("/proc/" + pid + "/status"))
        .replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
  }

  static void ok(Object... words) {
    Call call = Call.of(words);
    assertThat(call.exitCode()).as(call.toString()).isZero();
  }

  private Call devnet(String verb) {
    return Call.of("devnet", verb, "--dir", dir, "--json");
  }

  private static ServerSocket occupy(int port) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 100; attempt++) {
      try {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
      } catch (IOException stillHeld) {
        Thread.sleep(50);
      }
    }
    throw new IOException("port " + port + " was never released");
  }

  private static List<Object> pids(Call call) {
    assertThat(call.exitCode()).as(call.out()).isZero();
    return call.json().get("validators").list(row -> row.get("pid").plain());
  }

  static List<String> states(Call call) {
    assertThat(call.exitCode()).as(call.out()).isZero();
    return call.json().get("validators").list(row -> row.get("state").text());
  }
}
