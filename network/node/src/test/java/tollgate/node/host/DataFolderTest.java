package tollgate.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;

class DataFolderTest {
  private static final PublicKey KEY = new PublicKey(Bytes.fromHex("11".repeat(32)));
  private static final String LOG = "data/store/votes-v1-0";
  private static final String SLOWLY = "sleep 0.4; touch " + LOG;

  @TempDir Path folder;

  @Test
  void aFolderCanBeInspectedWhileItsBirthIsNoted(@TempDir Path own) throws IOException {
    try (DataFolder data = DataFolder.open(own, Hash.ZERO, KEY)) {
      var noting =
          CompletableFuture.runAsync(
              () -> IntStream.range(0, 200).forEach(_ -> data.copyWatch().onTrusted()));
      while (!noting.isDone()) {
        assertThat(data.copyWatch().isCopy()).isFalse();
      }
      noting.join();
    }
  }

  @Test
  void aMissingFolderOpensAsAnEmptyDiskWithAPinnedStamp() throws IOException {
    Path data = folder.resolve("new/data");
    try (DataFolder opened = DataFolder.open(data, Hash.ZERO, KEY)) {
      assertThat(opened.disk().names()).isEmpty();
    }
    assertThat(new FileDisk(data).names())
        .containsExactly("lock", "owner-v2-" + "00".repeat(32) + "-" + "11".repeat(32), "store");
  }

  @Test
  void aFolderOfAnEarlierReleaseOpensWholeAndIsThenClosedToThatRelease() throws IOException {
    String owner = "-" + "00".repeat(32) + "-" + "11".repeat(32);
    Files.createFile(folder.resolve("owner-v1" + owner));
    Files.createFile(Files.createDirectory(folder.resolve("store")).resolve("votes-v1-0"));
    try (DataFolder opened = DataFolder.open(folder, Hash.ZERO, KEY)) {
      assertThat(opened.disk().names()).containsExactly("votes-v1-0");
      assertThat(folder.resolve("owner-v1" + owner)).exists();
      opened.takeOver();
    }
    assertThat(new FileDisk(folder).names())
        .containsExactly("lock", "owner-release-0.9.0", "owner-v2" + owner, "store");
  }

  /** Releases 0.6.0 to 0.8.0 share one stamp, and refuse any other beside it, as this one does. */
  @Test
  void aFolderThatAReleaseHasWrittenInIsClosedToThoseBeforeIt() throws IOException {
    try (DataFolder opened = DataFolder.open(folder, Hash.ZERO, KEY)) {
      opened.takeOver();
    }
    DataFolder.open(folder, Hash.ZERO, KEY).close();

    Files.move(folder.resolve("owner-release-0.9.0"), folder.resolve("owner-release-1.0.0"));

    assertThatThrownBy(() -> DataFolder.open(folder, Hash.ZERO, KEY))
        .hasMessageContaining("another release (see its file owner-release-1.0.0)");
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

  @Test
  void aCopyShowsWhereTheFileSystemKeepsNoBirths() throws Exception {
    shell("mkdir -p data/store");
    CopyWatch watch = new CopyWatch(folder.resolve("data"), "lastModifiedTime");
    watch.onTrusted();
    watch.onTrusted();
    assertThat(watch.isCopy()).isFalse();

    shell("sleep 0.1; mv data backup; cp -a backup data");
    assertThat(watch.isCopy()).isTrue();
    watch.onTrusted();
    assertThat(watch.isCopy()).isFalse();
  }

  /** A slow copy of an old backup has the very times of a folder made under a fast clock. */
  @ParameterizedTest
  @ValueSource(strings = {"mv backup data", "cp -r backup data", "cp -r backup data; " + SLOWLY})
  void anEarlierReleasesFolderIsNeitherCalledACopyNorKnownToBeNone(String deed) throws Exception {
    shell("mkdir -p data/store; seq 99 > " + LOG + "; mv data backup; " + deed);
    CopyWatch watch = new CopyWatch(folder.resolve("data"));
    assertThat(isCopyAtAStart(/* votes= */ false)).isFalse();
    assertThat(watch.canTell()).isFalse();
    assertThat(isCopyAtAStart(/* votes= */ true)).isFalse();
    assertThat(watch.canTell()).isTrue();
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
      CopyWatch watch = new CopyWatch(folder.resolve("data"));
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
    Files.createFile(folder.resolve("owner-v3"));
    assertThatThrownBy(() -> DataFolder.open(folder, Hash.ZERO, KEY))
        .hasMessageContaining("another release");
  }
}
