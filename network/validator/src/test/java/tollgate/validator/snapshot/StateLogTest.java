package tollgate.validator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.host.fake.MemoryDisk;

class StateLogTest {
  private static final int SEGMENTS = 3 * StateLog.OPEN_SEGMENTS_MAX;

  @Test
  void onlySoManySegmentsAreOpenHoweverLongTheLogIs() {
    MemoryDisk disk = new MemoryDisk();
    StateLog log = new StateLog(disk, 1);
    log.open();
    for (int i = 0; i < SEGMENTS; i++) {
      log.append(new byte[] {(byte) i}, 1);
    }
    log.sync();
    assertThat(disk.names()).hasSize(SEGMENTS);
    assertThat(disk.openCount()).isEqualTo(StateLog.OPEN_SEGMENTS_MAX);

    StateLog reopened = new StateLog(disk, 1);
    reopened.open();
    for (int i = 0; i < 2 * SEGMENTS; i++) {
      assertThat(reopened.read(i % SEGMENTS, 1)).containsExactly((byte) i);
    }
    assertThat(disk.openCount()).isEqualTo(2 * StateLog.OPEN_SEGMENTS_MAX);
  }
}
