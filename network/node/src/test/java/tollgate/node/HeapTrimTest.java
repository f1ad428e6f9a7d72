package tollgate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.node.HeapTrim.COLLECTING_PERCENT_MAX;
import static tollgate.node.HeapTrim.OLD_PERCENT_MAX;

import org.junit.jupiter.api.Test;

class HeapTrimTest {
  @Test
  void onlyAHeapThatHasGrownAndHasUnusedRoomIsTrimmed() {
    assertThat(isTrimmed(99, OLD_PERCENT_MAX, COLLECTING_PERCENT_MAX)).isTrue();
    assertThat(isTrimmed(100, OLD_PERCENT_MAX, COLLECTING_PERCENT_MAX)).isFalse();
    assertThat(isTrimmed(99, OLD_PERCENT_MAX + 1, COLLECTING_PERCENT_MAX)).isFalse();
    assertThat(isTrimmed(99, OLD_PERCENT_MAX, COLLECTING_PERCENT_MAX + 1)).isFalse();
  }

  /** For a heap of 100 bytes. */
  private static boolean isTrimmed(long firstBytes, long oldBytes, long collectingPercent) {
    return new HeapTrim.Reading(firstBytes, 100, oldBytes, collectingPercent).isWorthTrimming();
  }
}
