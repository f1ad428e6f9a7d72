package tollgate.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.validator.history.Retention;

class RetentionMarkTest {
  @TempDir Path data;

  @Test
  void theCeilingOfAnEarlierReleaseIsRefusedWithWhatToDo() {
    assertThatThrownBy(() -> start(", 'historyCeilingMiB': 3"))
        .hasMessageContainingAll("historyCeilingMiB", "Delete it", "historyMiB");
  }

  @Test
  void onlyPruneArchiveEndsAnArchive() throws IOException {
    assertThat(start("")).isEqualTo(Retention.STANDARD);
    assertThat(start(", 'archive': true")).isEqualTo(Retention.ARCHIVE);

    assertThat(start("")).isEqualTo(Retention.ARCHIVE);
    assertThat(start(", 'archive': false")).isEqualTo(Retention.ARCHIVE);
    assertThat(start(", 'historyMiB': 1")).isEqualTo(Retention.ARCHIVE);
    assertThatThrownBy(() -> start(", 'archive': true, 'pruneArchive': true"))
        .hasMessageContaining("together");

    assertThat(start(", 'historyMiB': 1, 'pruneArchive': true").budgetBytes()).isEqualTo(1 << 20);
    assertThat(start("")).isEqualTo(Retention.STANDARD);
  }

  @Test
  void anEarlierReleasesFolderThatIsFarPastTheBudgetIsNotPrunedUnasked() throws IOException {
    leaveHistoryOf(4L << 30);
    assertThatThrownBy(() -> start("")).hasMessageContaining("may be an archive's");
    assertThat(RetentionMark.isAbsent(data)).isTrue();

    assertThat(start(", 'pruneArchive': true")).isEqualTo(Retention.STANDARD);
    assertThat(start("")).isEqualTo(Retention.STANDARD);
  }

  @Test
  void anEarlierReleasesSmallArchiveOutlivesAWrongConfig() throws IOException {
    leaveHistoryOf(1L << 30);
    assertThat(start("")).isEqualTo(Retention.ARCHIVE);
  }

  @Test
  void soDoesOneWithASmallBudgetOrNoBeginningUntilItsOperatorChooses() throws IOException {
    leaveHistoryOf(1L << 30);
    assertThat(start(", 'historyMiB': 1")).isEqualTo(Retention.ARCHIVE);

    Path later = data.resolve("store/history-v1-0500");
    Files.move(data.resolve("store/history-v1-0"), later);
    try (RandomAccessFile grown = new RandomAccessFile(later.toFile(), "rw")) {
      grown.setLength(4L << 30);
    }
    assertThat(start("")).isEqualTo(Retention.STANDARD.withoutPruning());

    assertThat(start(", 'pruneArchive': true")).isEqualTo(Retention.STANDARD);
    assertThat(start("")).isEqualTo(Retention.STANDARD);
  }

  private void leaveHistoryOf(long bytes) throws IOException {
    Path volume = Files.createDirectory(data.resolve("store")).resolve("history-v1-0");
    try (RandomAccessFile sparse = new RandomAccessFile(volume.toFile(), "rw")) {
      sparse.setLength(bytes);
    }
  }

  private Retention start(String settings) throws IOException {
    String text =
        "{'format': 'tollgate-node', 'version': 1, 'network': 'n', 'key': 'k', 'data': '.'%s}"
            .formatted(settings)
            .replace('\'', '"');
    NodeConfig config = NodeConfig.read(Files.writeString(data.resolve("c.json"), text));
    Retention retention = RetentionMark.retentionOf(config);
    RetentionMark.write(config);
    return retention;
  }
}
