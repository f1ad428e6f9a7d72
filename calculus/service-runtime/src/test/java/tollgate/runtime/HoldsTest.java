package tollgate.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tollgate.codec.Hash;

class HoldsTest {
  /** It takes about a second. A scan for each question would compare 5 * 10^11 purses. */
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aQuestionAboutOnePurseDoesNotScanTheOthers() {
    Holds holds = new Holds(16);
    long[] found = {0};
    for (int i = 0; i < 1_000_000; i++) {
      Hash purse = Hash.ofText("purse " + i);
      holds.add(new Hold(purse, 1, Hash.ZERO, false));
      holds.forEachOf(purse, it -> found[0] += it.tokens());
    }
    assertThat(found[0]).isEqualTo(1_000_000);
  }
}
