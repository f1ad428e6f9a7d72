package tollgate.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.cli.Call;
import tollgate.launch.Devnet;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.node.host.DataFolder;
import tollgate.protocol.CommitteeChange;
import tollgate.schema.NetworkFile;
import tollgate.schema.NetworkFile.Seat;

/** Which recoveries the commands take. No validator runs. */
class RecoveryRefusalsTest {
  @TempDir Path dir;
  private final List<NodeFiles> validators = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    // size, survivors, first leaver, leavers, whether it is refused
    "4, 2, 2, 1, true",
    "4, 2, 0, 1, true",
    "4, 3, 0, 1, true",
    "7, 4, 4, 1, true",
    "7, 3, 5, 2, true",
    "4, 2, 0, 0, false",
    "4, 3, 3, 1, false",
    "5, 2, 0, 1, false",
    "7, 4, 4, 2, false"
  })
  void aRecoveryMustLeaveAQuorumWhoeverStartsLate(
      int size, int survivors, int firstLeaver, int leavers, boolean isRefused) throws IOException {
    Path change = approved(size, survivors, firstLeaver, leavers);
    Path key = validators.getFirst().config().key();
    Call approve =
        Call.of("committee", "approve", change, "--network", dir, "--key", key, "--json");

    for (Call call : List.of(approve, recover(change, 0), recover(change, size - 1))) {
      assertThat(call.exitCode() != 0).as(call.out()).isEqualTo(isRefused);
      if (isRefused) {
        assertThat(call.errorCode()).isEqualTo("recover-first");
      }
    }
  }

  @Test
  void aCopyIsNoSurvivorUntilItsOperatorVouchesForIt() throws IOException {
    Path change = approved(4, 2, 0, 0);
    Path data = makeACopyOf(1);

    for (int tries = 0; tries < 2; tries++) {
      Call refused = recover(change, 1);
      assertThat(refused.exitCode()).isNotZero();
      assertThat(refused.errorCode()).isEqualTo("not-a-survivor");
      assertThat(refused.out()).contains("delete " + data.resolve("copied"));
      assertThat(data.resolve("recovery-1.json")).doesNotExist();
    }
    Files.delete(data.resolve("copied"));
    assertThat(recover(change, 1).exitCode()).isZero();
  }

  @Test
  void aCopyMayRecoverIfItHasVotedSinceOrIsNotNamed() throws IOException {
    Path change = approved(4, 2, 0, 0);
    makeACopyOf(1);
    makeACopyOf(2);
    try (DataFolder data = validators.get(1).openData()) {
      assertThat(data.copyWatch().isCopy()).isTrue();
      data.copyWatch().onTrusted();
    }

    assertThat(recover(change, 1).exitCode()).isZero();
    assertThat(recover(change, 2).exitCode()).isZero();
  }

  /** Reading a vote log cuts off the zeros that it has in reserve, and so dates it anew. */
  @Test
  void aBackupOfAnEarlierReleaseIsNoSurvivorEither() throws Exception {
    Path change = approved(4, 2, 0, 0);
    Path store = validators.get(1).config().data().resolve("store");
    try (var births = Files.newDirectoryStream(store, "born-*")) {
      for (Path birth : births) {
        Files.delete(birth);
      }
    }
    try (var logs = Files.newDirectoryStream(store, "votes-v1-*")) {
      Path log = logs.iterator().next();
      Files.write(log, new byte[4096], StandardOpenOption.APPEND);
      // As a copy that keeps the times leaves it.
      FileTime birth = (FileTime) Files.getAttribute(log, "creationTime");
      Files.setLastModifiedTime(log, FileTime.from(birth.toInstant().minusSeconds(1)));
    }

    Call refused = recover(change, 1);
    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.out()).contains("is a copy");
  }

  /** Leaves what copying does: a file that is not named after its own birth. */
  private Path makeACopyOf(int validator) throws IOException {
    Path data = validators.get(validator).config().data().toRealPath();
    Files.createFile(data.resolve("store/born-1"));
    return data;
  }

  private Call recover(Path change, int validator) {
    Path config = dir.resolve("validator-" + validator + "/config.json");
    return Call.of("committee", "recover", change, "--config", config, "--json");
  }

  /** A recovery from the first validators' disks, which all have approved. */
  private Path approved(int size, int survivors, int firstLeaver, int leavers) throws IOException {
    Devnet devnet = Devnet.openOrCreate(dir, new Devnet.Shape(size, 8, false));
    NetworkFile network = NetworkFile.read(dir.resolve(NetworkFile.NAME));
    List<Seat> seats = new ArrayList<>(network.validators());
    var whole = seats.stream().limit(survivors).map(it -> it.member().identity()).toList();
    seats.subList(firstLeaver, firstLeaver + leavers).clear();
    var change = new CommitteeChange(ChangeFile.lineupOf(1, seats, whole), List.of());
    for (int each = 0; each < size; each++) {
      validators.add(NodeFiles.read(NodeConfig.read(devnet.validator(each).configFile())));
      change = change.approvedBy(validators.getLast().key(), network.newCommittee());
    }
    return Files.writeString(
        dir.resolve("change.json"), ChangeFile.toText(change, Optional.empty()));
  }
}
