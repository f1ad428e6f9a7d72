package tollgate.cli.network;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.cli.network.DevnetCommandTest.ok;
import static tollgate.cli.network.RunbooksTest.shellIn;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;
import tollgate.launch.Devnet;
import tollgate.launch.Fleet;
import tollgate.node.config.NodeConfig;
import tollgate.node.config.NodeFiles;
import tollgate.schema.NetworkFile;

/** Three of four real processes, while validator 3 stays silent. */
@Timeout(300)
class ResumeTest {
  private static final List<Integer> THREE = List.of(0, 1, 2);

  @TempDir Path dir;
  private Devnet devnet;

  @BeforeEach
  void format() throws Exception {
    devnet = Devnet.openOrCreate(dir, new Devnet.Shape(4, 8, false));
  }

  @AfterEach
  void stopValidators() throws Exception {
    devnet.down();
  }

  @Test
  void neitherALaunchNorAnOperatorsWordOutlivesItsProcesses() throws Exception {
    // The originals are set aside by renaming, so that no file shows them to be old.
    inEach("mv data formatted; cp -a formatted data; rm data/store/born-*");
    restart();
    awaitReady();
    assertThat(resume(0).errorCode()).isEqualTo("not-waiting");

    restart();
    awaitWaiting();
    inEach("for slip in data/consent-*; do touch $(basename $slip .asked).given; done");
    THREE.forEach(it -> assertThat(resume(it).exitCode()).isZero());
    awaitReady();
    ok("transfer", 5, "--to", "dev:1", "--dir", dir);

    devnet.down();
    inEach("rm -r data *.voted; mv formatted data; mv consent-* data");
    eraseTraces();
    restart();
    awaitWaiting();
  }

  @Test
  void theSettingOutwaitsSilenceButNothingResumesACopy() throws Exception {
    devnet.up(_ -> {});
    outwaitSilence(devnet);
    restart();
    awaitReady();

    devnet.down();
    inEach("mv data original; cp -a original data");
    restart();
    awaitWaiting();
    assertThat(resume(0).errorCode()).isEqualTo("copied-data");
    devnet.up(_ -> {});
  }

  @Test
  void aLostDiskComesBackOnceTheOthersAreResumed() throws Exception {
    devnet.up(_ -> {});
    devnet.wipe(3);
    restart();
    devnet.start(3);
    awaitWaiting();
    assertThat(Call.of("devnet", "up", "--dir", dir, "--json").errorCode())
        .isEqualTo("needs-resume");
    THREE.forEach(it -> assertThat(resume(it).exitCode()).isZero());
    devnet.up(_ -> {});
  }

  @Test
  void anImageIsKnownToBeOldWhereverOnItsMachineItIsStarted() throws Exception {
    devnet.up(_ -> {});
    devnet.validator(0).kill();
    Path own = devnet.validator(0).folder();
    shellIn(own, "mv data image; cp -a image data");
    devnet.up(_ -> {});
    ok("transfer", 5, "--to", "dev:1", "--dir", dir);
    devnet.validator(0).kill();
    shellIn(
        own,
        "rm *.voted; sed -i -E 's/(\"data\" ?: ?)\"data\"/\\1\"image\"/' config.json; grep -q image config.json");

    devnet.up(_ -> {});
    assertThat(devnet.validator(0).logFile()).content().contains("its disk is old: /dev/shm/");
  }

  @Test
  void statusCountsNoValidatorForAnother() throws Exception {
    devnet.up(_ -> {});
    devnet.validator(3).kill();
    String text = Files.readString(dir.resolve(NetworkFile.NAME));
    Path crossed =
        Files.writeString(
            dir.resolve("crossed.json"),
            text.replace("" + devnet.validator(3).api(), "" + devnet.validator(2).api()));
    assertThat(Call.of("status", "--network", crossed, "--validator", 3).out())
        .contains("0 of 1 ready", "other-validator");
  }

  /** From each validator's next start. */
  static void outwaitSilence(Devnet devnet) throws Exception {
    shellIn(devnet.folder(), "sed -i '1a \"outwaitSilence\": true,' */config.json");
  }

  private void inEach(String script) throws Exception {
    for (int index : THREE) {
      shellIn(devnet.validator(index).folder(), script);
    }
  }

  private void eraseTraces() throws Exception {
    for (int index : THREE) {
      NodeFiles.read(NodeConfig.read(devnet.validator(index).configFile())).voteTrace().erase();
    }
  }

  private void restart() throws Exception {
    devnet.kill(Set.of(0, 1, 2, 3));
    for (int index : THREE) {
      Files.deleteIfExists(devnet.validator(index).logFile());
      devnet.start(index);
    }
  }

  private void awaitReady() throws Exception {
    for (int index : THREE) {
      while (!Fleet.isReady(devnet.validator(index))) {
        Thread.sleep(100);
      }
    }
  }

  private void awaitWaiting() throws Exception {
    for (int index : THREE) {
      Path log = devnet.validator(index).logFile();
      while (!Files.readString(log).contains("WAITING for validators [3]")) {
        assertThat(log).content().doesNotContain("voting resumes");
        Thread.sleep(100);
      }
    }
    while (!Call.of("status", "--dir", dir).out().contains("tollgate resume [3]")) {
      Thread.sleep(100);
    }
  }

  private Call resume(int index) {
    return Call.of("resume", "--config", devnet.validator(index).configFile(), "--json");
  }
}
