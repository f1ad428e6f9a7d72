package tollgate.validator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.host.Disk;
import tollgate.host.fake.MemoryDisk;
import tollgate.state.JudgedIds;
import tollgate.state.store.Storage;
import tollgate.state.store.Store;

/** One shelf of ids goes to disk several times, beside a ledger that keeps all in its heap. */
class ScratchFilesTest {
  private static final int IDS = 100_000;
  private static final long UNTIL_MS = 1_000_000;

  private final MemoryDisk disk = new MemoryDisk();
  private final Store store =
      new Store(
          new Storage(
              new StateLog(new MemoryDisk(), StateSizes.STANDARD),
              1 << 20,
              0,
              false,
              new ScratchFiles(disk)));
  private final JudgedIds judged = new JudgedIds(store);

  @BeforeEach
  void fill() {
    judgeWithRepeats(judged);
    assertThat(disk.names()).hasSize(1);
  }

  @Test
  void noAnswerAndNoRootDependsOnWhereIdsAre() {
    assertThat(IntStream.range(0, 2 * IDS))
        .allMatch(i -> judged.contains(id(i), UNTIL_MS) == (i < IDS));
    Store roomy = new Store();
    judgeWithRepeats(new JudgedIds(roomy));
    assertThat(store.commit()).isEqualTo(roomy.commit());
  }

  @Test
  void theyGoWithTheirWindows() {
    judged.beginCut(UNTIL_MS);
    assertThat(judged.contains(id(0))).isTrue();
    judged.beginCut(2 * UNTIL_MS);
    assertThat(disk.names()).isEmpty();
  }

  @Test
  void orAtTheNextStart() {
    new ScratchFiles(disk).deleteLeftovers();
    assertThat(disk.names()).isEmpty();
  }

  @Test
  void aDamagedFileForgetsNoId() {
    Disk.File file = disk.open(disk.names().getFirst());
    byte[] zeros = new byte[(int) file.size()];
    file.truncate(0);
    file.append(zeros);
    assertThatThrownBy(() -> judged.contains(id(0))).hasMessageContaining("a disk gives back");
  }

  private static void judgeWithRepeats(JudgedIds ids) {
    for (int i = 0; i < IDS; i++) {
      ids.add(id(i), UNTIL_MS);
      ids.add(id(i / 2), UNTIL_MS);
      if (i % 1000 == 999) {
        ids.endCut(i);
      }
    }
  }

  private static Hash id(int number) {
    return new Encoder().nat(number).digest();
  }
}
