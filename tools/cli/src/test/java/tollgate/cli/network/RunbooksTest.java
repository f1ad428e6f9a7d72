package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.cli.network.DevnetCommandTest.ok;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.launch.Devnet;
import tollgate.launch.ValidatorProcess;
import tollgate.node.config.Addresses;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.host.DataFolder;
import tollgate.node.host.SharedName;
import tollgate.schema.NetworkFile;

/** The manual's steps for changing a committee, on real processes. */
@Timeout(300)
class RunbooksTest {
  @TempDir Path dir;

  @AfterEach
  void stopValidators() throws Exception {
    Devnet.open(dir).down();
  }

  @Test
  void aDevnetGrowsPastWhatItsMembersCanCarryAndOneThenMoves() throws Exception {
    Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false)).up(_ -> {});
    int port = FoundingCommandsTest.freePortPair();
    Path joiner = dir.resolve("joiner");
    String peer = "127.0.0.1:" + port;
    String api = "http://127.0.0.1:" + (port + 1);
    ok("validator-key", "--dir", joiner, "--region", "local", "--peer", peer, "--api", api);
    Path change = approved(1, "--add", joiner.resolve("card.json"));
    ok("committee", "submit", change, "--network", dir);
    Devnet grown = Devnet.open(dir);
    grown.up(_ -> {});
    grown.down();

    Path file = dir.resolve(NetworkFile.NAME);
    String text = Files.readString(file);
    String founderApi = grown.validator(0).api().toString();
    Files.writeString(file, text.replaceFirst(founderApi, "http://elsewhere:1"));
    assertThat(NetworkFile.read(file).validators().getFirst().api()).hasHost("elsewhere");

    int moved = FoundingCommandsTest.freePortPair();
    Files.writeString(
        file,
        text.replace(api, "http://127.0.0.1:" + (moved + 1))
            .replace('"' + peer + '"', "\"127.0.0.1:" + moved + '"'));
    Devnet after = Devnet.open(dir);
    assertThat(after.validator(1).api().getPort()).isEqualTo(moved + 1);
    after.up(_ -> {});

    Path back = dir.resolve("back.json");
    Call refused =
        Call.of(
            "committee",
            "propose",
            "--network",
            dir,
            "--add",
            joiner.resolve("card.json"),
            "--out",
            back,
            "--json");
    assertThat(refused.errorCode()).isEqualTo("moved-by-edit");
  }

  @Test
  void aFirstChangeThatWouldUndoALaterMoveIsRefused() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(2, 8, false));
    devnet.up(_ -> {});
    Path change = approved(2, "--survivors", "0,1");
    Path file = dir.resolve(NetworkFile.NAME);
    String peer = '"' + NetworkFile.read(file).validators().getLast().peer() + '"';
    Files.writeString(file, Files.readString(file).replace(peer, "\"127.0.0.1:1\""));

    assertThat(Call.of("committee", "submit", change, "--network", dir, "--json").errorCode())
        .isEqualTo("moved-since");
    assertThat(recover(change, devnet, 0).errorCode()).isEqualTo("moved-since");
    assertThat(recover(change, devnet, 0).out()).contains("edit the file to match the change");
  }

  @Test
  void soIsOneThatWouldUndoTheMoveOfAnApiAlone() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(2, 8, false));
    devnet.up(_ -> {});
    Path change = approved(2, "--survivors", "0,1");
    devnet.validator(1).kill();
    Path file = dir.resolve(NetworkFile.NAME);
    String moved = "http://127.0.0.1:" + FoundingCommandsTest.freePortPair();
    Files.writeString(
        file, Files.readString(file).replace(devnet.validator(1).api().toString(), moved));
    Object[] submit = {"committee", "submit", change, "--network", dir, "--json"};

    assertThat(Call.of(submit).errorCode()).as("while it is down").isEqualTo("moved-since");
    assertThat(recover(change, devnet, 1).errorCode()).isEqualTo("moved-since");
    Devnet.open(dir).up(_ -> {});
    assertThat(Call.of(submit).errorCode()).isEqualTo("moved-since");
  }

  @Test
  void aChangeIsNotProposedWithTheProposersOwnRouteToAValidator() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(2, 8, false));
    devnet.up(_ -> {});
    String api = devnet.validator(1).api().toString();
    Path routed = dir.resolve("routed.json");
    Files.writeString(
        routed,
        Files.readString(dir.resolve(NetworkFile.NAME))
            .replace(api, api.replace("127.0.0.1", "localhost")));

    Path change = dir.resolve("change.json");
    Call refused =
        Call.of(
            "committee", "propose", "--network", routed, "--remove", 0, "--out", change, "--json");
    assertThat(refused.errorCode()).isEqualTo("listed-elsewhere");
  }

  @Test
  void recoverTakesNeitherALostDiskNorAnOldOneForASurvivor() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(4, 8, false));
    devnet.saveDisk(2);
    devnet.up(_ -> {});
    Path change = approved(3, "--survivors", "0,1,2");
    NodeFiles restored = NodeFiles.read(NodeConfig.read(devnet.validator(2).configFile()));
    while (restored.voteMark().read() == 0) {
      Thread.sleep(50);
    }
    devnet.down();
    devnet.rollBack(2);
    devnet.wipe(1);
    devnet.start(0);
    devnet.start(1);
    while (DataFolder.isUnused(devnet.validator(1).dataFolder())) {
      Thread.sleep(50);
    }
    devnet.down();

    assertThat(recover(change, devnet, 1).errorCode()).isEqualTo("not-a-survivor");
    assertThat(recover(change, devnet, 2).errorCode()).isEqualTo("not-a-survivor");
    ok("committee", "recover", change, "--config", devnet.validator(0).configFile());
  }

  @Test
  void aRunningValidatorsBackupThatIsLaidOverItsFolderIsKnownToBeOld() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(4, 8, false));
    ResumeTest.outwaitSilence(devnet);
    devnet.up(_ -> {});
    Path change = approved(3, "--survivors", "0,1,2");
    ValidatorProcess restored = devnet.validator(2);
    NodeFiles files = NodeFiles.read(NodeConfig.read(restored.configFile()));
    awaitMarks(files, 3);
    restored.pause();
    shellIn(restored.folder(), "cp -a data backup || test -d backup; cp *.voted backup");
    restored.resume();
    awaitMarks(files, 5);
    devnet.down();
    shellIn(restored.folder(), "mv backup/*.voted .; cp -a backup/. data");

    assertThat(recover(change, devnet, 2).errorCode()).isEqualTo("not-a-survivor");
    devnet.up(_ -> {});
    assertThat(restored.logFile()).content().contains("which the disk does not reach");
  }

  @Test
  void aFolderFromBeforeTheMarksIsNoSurvivorUntilItsOperatorVouchesForIt() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false));
    devnet.up(_ -> {});
    Path change = approved(1, "--survivors", "0");
    devnet.down();
    shellIn(devnet.validator(0).folder(), "rm -f data/store/born-* data/store/votes-reach-*");

    assertThat(recover(change, devnet, 0).errorCode()).isEqualTo("not-a-survivor");
    assertThat(recover(change, devnet, 0).errorCode()).isEqualTo("not-a-survivor");
    Files.delete(devnet.validator(0).dataFolder().resolve("copied"));
    ok("committee", "recover", change, "--config", devnet.validator(0).configFile());
  }

  private static void awaitMarks(NodeFiles files, int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      long view = files.voteMark().read();
      while (files.voteMark().read() == view) {
        Thread.sleep(50);
      }
    }
  }

  static void shellIn(Path folder, String script) throws Exception {
    Process shell = new ProcessBuilder("sh", "-ec", script).directory(folder.toFile()).start();
    assertThat(shell.waitFor()).isZero();
  }

  @Test
  void aLeaverThatMissedItsHandoverLetsGoOfItsPeerPort() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(4, 8, false));
    devnet.up(_ -> {});
    ValidatorProcess leaver = devnet.validator(3);
    int port = Addresses.parse(devnet.network().validators().get(3).peer()).getPort();
    Path change = approved(3, "--remove", 3);
    leaver.kill();
    ok("committee", "submit", change, "--network", dir);
    devnet.start(3);

    while (!Files.readString(leaver.logFile()).contains("has left the committee")) {
      Thread.sleep(100);
    }
    assertThatThrownBy(
            () -> {
              for (int tries = 0; tries < 60; tries++) {
                new Socket(InetAddress.getLoopbackAddress(), port).close();
                Thread.sleep(500);
              }
            })
        .isInstanceOf(ConnectException.class);
    assertThat(leaver.isRunning()).isTrue();

    leaver.kill();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      devnet.start(3);
      awaitApi(leaver);
    }
  }

  @Test
  void aSuccessorStartsWhileItsLeaverStillHoldsThePeerPort() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(4, 8, false));
    devnet.up(_ -> {});
    String peer = devnet.network().validators().get(3).peer();
    Path heir = dir.resolve("joiner");
    String api = "http://127.0.0.1:" + FoundingCommandsTest.freePortPair();
    ok("validator-key", "--dir", heir, "--region", "local", "--peer", peer, "--api", api);
    Path change = approved(3, "--remove=3", "--add=" + heir.resolve("card.json"));
    devnet.validator(3).pause();
    ok("committee", "submit", change, "--network", dir);

    String listen = URI.create(api).getAuthority();
    Process follow = FollowCommandTest.spawn(dir, "follow", "--dir", heir, "--listen", listen);
    try {
      while (!Files.readString(dir.resolve("follow.log")).contains("cannot listen")
          && follow.isAlive()) {
        Thread.sleep(100);
      }
      devnet.validator(3).kill();
      while (!Call.of("status", "--network", dir).out().startsWith("4 of 4")) {
        assertThat(follow.isAlive()).isTrue();
        Thread.sleep(200);
      }
    } finally {
      follow.destroyForcibly().waitFor();
    }
  }

  private static void awaitApi(ValidatorProcess process) throws InterruptedException {
    while (true) {
      assertThat(process.isRunning()).isTrue();
      try (var _ = new Socket(InetAddress.getLoopbackAddress(), process.api().getPort())) {
        return;
      } catch (IOException _) {
        Thread.sleep(100);
      }
    }
  }

  @Test
  void aKeyWhoseMachineSawItVoteDoesNotSeemNew() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false));
    devnet.up(_ -> {});
    devnet.wipe(0);
    shellIn(devnet.validator(0).folder(), "rm -f *.voted");
    NodeFiles files = NodeFiles.read(NodeConfig.read(devnet.validator(0).configFile()));
    assertThat(files.seemsNew()).isFalse();

    SharedName.deleteAllOf(devnet.network().fingerprint());
    assertThat(files.seemsNew()).isTrue();
  }

  @Test
  void aFollowerThatFormatsItselfIsNeverPresumedNew() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false));
    Path joiner = newJoiner();
    String api = "127.0.0.1:" + FoundingCommandsTest.freePortPair();
    Process follow = FollowCommandTest.spawn(dir, "follow", "--dir", joiner, "--listen", api);
    try {
      while (!Files.exists(joiner.resolve("data/store/votes-intact"))) {
        assertThat(follow.isAlive()).isTrue();
        Thread.sleep(100);
      }
      Thread.sleep(1_000);
      var token = NodeFiles.read(NodeConfig.read(joiner.resolve(NodeConfig.NAME))).launchToken();
      assertThat(token.exists()).isFalse();

      devnet.up(_ -> {});
      while (!FollowCommandTest.textAt("http://" + api + "/v1/ready").contains("\"ok\":true")) {
        assertThat(follow.isAlive()).isTrue();
        Thread.sleep(100);
      }
      while (!Files.readString(dir.resolve("follow.log")).contains("can join at once")) {
        Thread.sleep(100);
      }
      Thread.sleep(1_000);
      assertThat(token.exists()).as("once it is ready").isFalse();
    } finally {
      follow.destroyForcibly().waitFor();
    }
  }

  @Test
  void oneWhoJoinedAfterTheFoundersCanRecover() throws Exception {
    Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false)).up(_ -> {});
    Path joiner = newJoiner();
    ok("committee", "submit", approved(1, "--add", joiner.resolve("card.json")), "--network", dir);
    Devnet grown = Devnet.open(dir);
    grown.up(_ -> {});
    Files.delete(dir.resolve("change.json"));
    Path change = approved(1, "--survivors", "0,1");
    ok("committee", "approve", change, "--network", dir, "--key", joiner.resolve("validator.key"));
    grown.down();

    ok("committee", "recover", change, "--config", grown.validator(1).configFile());
  }

  @Test
  void aFileFromBeforeAChangeStillShowsWhoIsMissing() throws Exception {
    Devnet.openOrCreate(dir, new Devnet.Shape(3, 8, false)).up(_ -> {});
    Path old = Files.copy(dir.resolve(NetworkFile.NAME), dir.resolve("old.json"));
    Path change = approved(3, "--add", newJoiner().resolve("card.json"));
    ok("committee", "submit", change, "--network", dir);

    String said;
    do {
      said = Call.of("status", "--network", old).out();
    } while (!said.startsWith("3 of"));

    assertThat(said).startsWith("3 of 4 ready");
  }

  @Test
  void soItDoesWhileOneIsPausedAndInAnAudit() throws Exception {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(3, 2_000, false));
    devnet.up(_ -> {});
    Path old = Files.copy(dir.resolve(NetworkFile.NAME), dir.resolve("old.json"));
    Path record = dir.resolve("record");
    ok("load", "--dir", dir, "--rate", 5, "--seconds", 1, "--seed", 1, "--history", record);
    Path change = approved(3, "--add", newJoiner().resolve("card.json"));
    ok("committee", "submit", change, "--network", dir);
    Devnet grown = Devnet.open(dir);
    grown.up(_ -> {});

    grown.validator(0).pause();
    String status = Call.of("status", "--network", old).out();
    grown.validator(0).resume();
    grown.validator(3).kill();
    String audit = Call.of("audit", "--network", old, "--history", record).out();

    assertThat(status + audit).contains("of 4 ready", "validator 3 is unreachable");
  }

  @Test
  void aChangeIsTriedForAsLongAsItsTimeoutWhileAllAreDown() throws Exception {
    Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false)).up(_ -> {});
    Path change = approved(1, "--add", newJoiner().resolve("card.json"));
    ok("devnet", "down", "--dir", dir);

    long startNanos = System.nanoTime();
    Call.of("committee", "submit", change, "--network", dir, "--timeout", 12);

    assertThat(System.nanoTime() - startNanos).isGreaterThan(12_000_000_000L);
  }

  @Test
  void aJoinerThatFirstFollowsAfterItsHandoverVotes() throws Exception {
    Devnet.openOrCreate(dir, new Devnet.Shape(1, 8, false)).up(_ -> {});
    Path joiner = newJoiner();
    ok("committee", "submit", approved(1, "--add", joiner.resolve("card.json")), "--network", dir);
    String api = NetworkFile.read(dir).validators().getLast().api().getAuthority();

    Process follow = FollowCommandTest.spawn(dir, "follow", "--dir", joiner, "--listen", api);
    try {
      while (!Call.of("status", "--dir", dir).out().startsWith("2 of 2")) {
        assertThat(follow.isAlive()).isTrue();
        Thread.sleep(200);
      }
    } finally {
      follow.destroyForcibly().waitFor();
    }
  }

  private Path newJoiner() throws IOException {
    int port = FoundingCommandsTest.freePortPair();
    Path joiner = dir.resolve("joiner");
    String peer = "127.0.0.1:" + port;
    String api = "http://127.0.0.1:" + (port + 1);
    ok("validator-key", "--dir", joiner, "--region", "local", "--peer", peer, "--api", api);
    return joiner;
  }

  private static Call recover(Path change, Devnet devnet, int validator) {
    Path config = devnet.validator(validator).configFile();
    return Call.of("committee", "recover", change, "--config", config, "--json");
  }

  private Path approved(int approvals, String option, Object value) {
    Path change = dir.resolve("change.json");
    ok("committee", "propose", "--network", dir, option, value, "--out", change);
    for (int each = 0; each < approvals; each++) {
      Path key = dir.resolve("validator-" + each + "/validator.key");
      ok("committee", "approve", change, "--network", dir, "--key", key);
    }
    return change;
  }
}
