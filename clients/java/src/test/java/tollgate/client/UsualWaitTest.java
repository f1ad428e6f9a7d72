package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UsualWaitTest {
  private final UsualWait usual = new UsualWait();

  @Test
  void nothingIsOverdueUntilEnoughIsKnown() {
    add(UsualWait.SAMPLES_MIN - 1, 400);
    assertThat(usual.overdueMs()).isEqualTo(Long.MAX_VALUE);
    add(1, 400);
    assertThat(usual.overdueMs()).isEqualTo(490);
  }

  @Test
  void aFewStragglersChangeNothingButASlowerNetworkIsFollowedUpAndDown() {
    add(124, 400);
    add(4, 5_000);
    assertThat(usual.overdueMs()).isEqualTo(490);
    add(8, 800);
    assertThat(usual.overdueMs()).isEqualTo(940);
    add(UsualWait.SAMPLES_MAX, 0);
    assertThat(usual.overdueMs()).isEqualTo(UsualWait.MARGIN_MS);
  }

  private void add(int count, long waitMs) {
    IntStream.range(0, count).forEach(_ -> usual.add(waitMs));
  }
}
