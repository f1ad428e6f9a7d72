package tollgate.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

class DataFolderTest {
  private static final PublicKey KEY = new PublicKey(Bytes.fromHex("11".repeat(32)));
  private static final String LOG = "data/store/votes-v1-0";
  private static final String SLOWLY = "sleep 0.4; touch " + LOG;

  @TempDir Path folder;
  private OptionalLong lastVotedCutMs = OptionalLong.empty();

  @Test
  void aMissingFolderOpensAsAnEmptyDiskWithAPinnedStamp() throws IOException {
    Path data = folder.resolve("new/data");
    try (DataFolder opened = DataFolder.open(data, Hash.ZERO, KEY)) {
      assertThat(opened.disk().names()).isEmpty();
    }
    assertThat(new FileDisk(data).names())
        .containsExactly("lock", "owner-v1-" + "00".repeat(32) + "-" + "11".repeat(32), "store");
  }

  @Test
  void hasOneHolderAtATime() throws IOException {
    try (DataFolder _ = DataFolder.open(folder, Hash.ZERO, KEY)) {
      assertThatThrownBy(() -> DataFolder.open(folder, Hash.ZERO, KEY))
          .hasMessageContaining("another validator is running");
    }
    DataFolder.open(folder, Hash.ZERO, KEY).close();
  }

  @Test
  void closingItClosesTheStoresFiles() throws IOException {
    try (DataFolder opened = DataFolder.open(folder, Hash.ZERO, KEY)) {
      opened.disk().open("state").expect(0, 1);
      assertThat(descriptorsOn(folder.resolve("store/state"))).isEqualTo(2);
    }
    assertThat(descriptorsOn(folder.resolve("store/state"))).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "true, rm -r data; cp -a backup data",
    "true, rm -r data/store; cp -r backup/store data",
    "true, cp -r backup/. data",
    "true, cp -a backup/store data",
    "false, chmod -R go-rwx data; cp -al data links"
  })
  void onlyARestoredFolderIsACopyAndOnlyUntilItIsTrusted(boolean isCopy, String deed)
      throws Exception {
    assertThat(isCopyAtAStart(/* votes= */ true)).isFalse();
    shell("cp -a data backup; sleep 0.1");
    assertThat(isCopyAtAStart(/* votes= */ true)).isFalse();

    shell("sleep 0.1; " + deed);
    assertThat(isCopyAtAStart(/* votes= */ false)).isEqualTo(isCopy);
    assertThat(isCopyAtAStart(/* votes= */ true)).isEqualTo(isCopy);
    assertThat(isCopyAtAStart(/* votes= */ false)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp -a backup data", "cp -r backup data", "cp -r backup data; " + SLOWLY})
  void aCopyOfAnEarlierReleasesFolderIsKnownByItsLogs(String deed) throws Exception {
    shell("mkdir -p data/store; seq 99 > " + LOG + "; sleep 0.1");
    lastVotedCutMs = OptionalLong.of(System.currentTimeMillis());
    shell("sleep 0.4; seq 99 >> " + LOG + "; touch data/store/cuts-v1-0");
    assertThat(isCopyAtAStart(/* votes= */ false)).isFalse();
    shell("mv data backup; " + deed);
    assertThat(isCopyAtAStart(/* votes= */ false)).isTrue();
  }

  @Test
  void soIsOneWhoseOriginalVotedWhileItWasCopied() throws Exception {
    copyWhileItVotes();
    dateTheLogAsWrittenAtOnce();
    // Reading a real log cuts off its reserve, and so dates it anew.
    Supplier<OptionalLong> reading =
        () -> {
          folder.resolve(LOG).toFile().setLastModified(System.currentTimeMillis() + 1_000);
          return lastVotedCutMs;
        };
    assertThat(new CopyWatch(folder.resolve("data"), reading).isCopy()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/unmarked-folders-misjudged.md",
      withExceptions = AssertionError.class)
  void evenIfItsLogWasCopiedSlowly() throws Exception {
    copyWhileItVotes();
    shell(SLOWLY);
    assertThat(isCopyAtAStart(/* votes= */ false)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/unmarked-folders-misjudged.md",
      withExceptions = AssertionError.class)
  void anEarlierReleasesFolderThatWasMadeUnderAFastClockIsNoCopy() throws Exception {
    shell("mkdir -p data/store; seq 99 > " + LOG + "; " + SLOWLY);
    lastVotedCutMs = OptionalLong.of(System.currentTimeMillis() - 7_200_000);
    assertThat(isCopyAtAStart(/* votes= */ false)).isFalse();
  }

  private void copyWhileItVotes() throws Exception {
    shell("mkdir -p data/store; touch data/store/cuts-v1-0; sleep 0.1");
    lastVotedCutMs = OptionalLong.of(System.currentTimeMillis());
    shell("seq 99 > " + LOG);
  }

  /** As {@code rsync -a --delete} does, which leaves alone the files that are the same. */
  @Test
  void aLogThatAloneWasReplacedMakesACopyUntilAnOperatorVouchesForIt() throws Exception {
    assertThat(isCopyAtAStart(/* votes= */ true)).isFalse();
    shell("seq 99 > " + LOG + "; cp -a " + LOG + " old; sleep 0.1; seq 99 >> " + LOG);
    assertThat(isCopyAtAStart(/* votes= */ false)).isFalse();
    shell("cp -a --remove-destination old " + LOG);
    assertThat(isCopyAtAStart(/* votes= */ false)).isTrue();
    shell("rm data/copied");
    assertThat(isCopyAtAStart(/* votes= */ false)).isFalse();
  }

  /**
   * Only a validator that finds its store empty asks for a snapshot before building the genesis.
   */
  @Test
  void lookingForACopyLeavesAnEmptyStoreEmpty() throws Exception {
    assertThat(isCopyAtAStart(/* votes= */ false)).isFalse();
    assertThat(DataFolder.isUnused(folder.resolve("data"))).isTrue();
  }

  @Test
  void aWipedFolderIsNoCopyThoughItsLogsWereWrittenAtOnce() throws Exception {
    assertThat(isCopyAtAStart(/* votes= */ false)).isFalse();
    shell("seq 99 > " + LOG);
    dateTheLogAsWrittenAtOnce();
    assertThat(isCopyAtAStart(/* votes= */ false)).isFalse();
  }

  /** A busy machine can take any time between making a file and writing it. */
  private void dateTheLogAsWrittenAtOnce() throws IOException {
    Path log = folder.resolve(LOG);
    FileTime birth = Files.readAttributes(log, BasicFileAttributes.class).creationTime();
    Files.setLastModifiedTime(log, FileTime.from(birth.toInstant().plusMillis(200)));
  }

  private boolean isCopyAtAStart(boolean votes) throws IOException {
    try (DataFolder _ = DataFolder.open(folder.resolve("data"), Hash.ZERO, KEY)) {
      CopyWatch watch = new CopyWatch(folder.resolve("data"), () -> lastVotedCutMs);
      boolean isCopy = watch.isCopy();
      if (votes) {
        watch.onTrusted();
      }
      return isCopy;
    }
  }

  private void shell(String script) throws IOException, InterruptedException {
    Process process = new ProcessBuilder("sh", "-ec", script).directory(folder.toFile()).start();
    assertThat(process.waitFor()).isZero();
  }

  private static long descriptorsOn(Path file) throws IOException {
    Path real = file.toRealPath();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(it -> real.toString().equals(targetOf(it))).count();
    }
  }

  private static String targetOf(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException closedMeanwhile) {
      return "";
    }
  }

  @Test
  void refusesAnotherNetworkKeyOrLayout() throws IOException {
    DataFolder.open(folder, Hash.ZERO, KEY).close();
    assertThatThrownBy(() -> DataFolder.open(folder, Hash.ofText("other"), KEY))
        .hasMessageContaining("another network");
    assertThatThrownBy(
            () -> DataFolder.open(folder, Hash.ZERO, new PublicKey(Bytes.fromHex("22".repeat(32)))))
        .hasMessageContaining("another validator's key");
    Files.createFile(folder.resolve("owner-v2"));
    assertThatThrownBy(() -> DataFolder.open(folder, Hash.ZERO, KEY))
        .hasMessageContaining("another release");
  }
}
