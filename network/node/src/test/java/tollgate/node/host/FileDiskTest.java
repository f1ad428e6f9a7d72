package tollgate.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.host.Disk;
import tollgate.host.Log;

class FileDiskTest {
  @Test
  void aLogOpensWholeAndUndamagedWhateverRoomWasReserved(@TempDir Path logs) {
    List<Integer> written = new ArrayList<>();
    for (int run = 0; run < 20; run++) {
      List<Integer> read = new ArrayList<>();
      Log log =
          Log.open(
              new FileDisk(logs),
              "log",
              1_000,
              (_, record) -> read.add(record.length),
              () -> read.add(-1));
      assertThat(read).isEqualTo(written);
      for (int length = run; length < 200; length += 50) {
        log.append(new byte[length]);
        written.add(length);
        log.sync();
        log.reserve(400);
      }
      log.close();
    }
  }

  @TempDir Path folder;

  @Test
  void itsSizeFollowsEveryChange() {
    try (Disk.File old = new FileDisk(folder).open("old")) {
      old.append(new byte[70]);
    }
    FileDisk disk = new FileDisk(folder);
    assertThat(disk.sizeBytes()).isEqualTo(70);
    try (Disk.File file = disk.open("new")) {
      List<Runnable> changes =
          List.of(
              () -> file.append(new byte[100]),
              () -> file.reserve(500),
              () -> file.append(new byte[300]),
              () -> file.append(new byte[300]),
              () -> file.truncate(200),
              () -> disk.rename("new", "old"),
              () -> disk.delete("new"),
              () -> disk.delete("old"));
      for (Runnable change : changes) {
        change.run();
        assertThat(disk.sizeBytes()).isEqualTo(new FileDisk(folder).sizeBytes());
      }
    }
  }

  @Test
  void readsBackWhatWasAppendedAcrossAReopenAndATruncation() {
    byte[] bytes = new byte[2 * FileDisk.TRANSFER_BYTES_MAX + 1];
    new SplittableRandom(1).nextBytes(bytes);
    try (Disk.File file = new FileDisk(folder).open("a")) {
      file.append(bytes);
      file.append(bytes);
      file.truncate(bytes.length);
      file.append(new byte[] {9});
      file.sync();
    }
    try (Disk.File file = new FileDisk(folder).open("a")) {
      assertThat(file.size()).isEqualTo(bytes.length + 1);
      assertThat(Arrays.equals(file.read(0, bytes.length), bytes)).isTrue();
      assertThat(file.read(bytes.length, 1)).containsExactly(9);
      assertThatThrownBy(() -> file.read(bytes.length, 2))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining(folder.resolve("a").toString());
    }
  }

  @Test
  void aRenameReplacesItsTargetAndKeepsTheOpenFile() {
    Disk disk = new FileDisk(folder);
    disk.open("c").close();
    disk.open("a").close();
    try (Disk.File draft = disk.open("b")) {
      disk.rename("b", "a");
      draft.append(new byte[3]);
    }
    disk.syncNames();
    assertThat(disk.names()).containsExactly("a", "c");
    assertThat(folder.resolve("a")).hasSize(3);
    disk.delete("a");
    assertThat(disk.names()).containsExactly("c");
  }
}
