package tollgate.validator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.host.fake.MemoryDisk;

class StateLogTest {
  private static final int SEGMENTS = 3 * StateLog.OPEN_SEGMENTS_MAX;

  @ParameterizedTest
  @CsvSource({"2048, 512", "378, 94"})
  void onlySoManySegmentsAreOpenHoweverLongTheLogIs(int descriptors, int openMax) {
    StateSizes sizes = new StateSizes(0, 1).withinFiles(descriptors);
    MemoryDisk disk = new MemoryDisk();
    StateLog log = new StateLog(disk, sizes);
    log.open();
    for (int i = 0; i < SEGMENTS; i++) {
      log.append(new byte[] {(byte) i}, 1);
    }
    log.sync();
    assertThat(disk.names()).hasSize(SEGMENTS);
    assertThat(disk.openCount()).isEqualTo(openMax);

    StateLog reopened = new StateLog(disk, sizes);
    reopened.open();
    for (int i = 0; i < 2 * SEGMENTS; i++) {
      assertThat(reopened.read(i % SEGMENTS, 1)).containsExactly((byte) i);
    }
    assertThat(disk.openCount()).isEqualTo(2 * openMax);
  }
}
