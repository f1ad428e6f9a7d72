package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.load.workload.Invocation;

class LongPayoutsTest {
  private static final int ROWS = 500;

  private final Crowd crowd = new Crowd(5 * ROWS);

  /** Cuts are 100 ms apart here, and further on a busy network. */
  @Test
  void aCutRunsWhatTwentyFiveASecondBringIn160Ms() {
    long before = crowd.height();
    crowd.fill(4, this::payout);

    assertThat(crowd.height()).isEqualTo(before + 1);
    assertThat(IntStream.range(ROWS, 5 * ROWS)).allMatch(user -> crowd.gain(user) == 1);
  }

  private Invocation payout(int payer) {
    List<?> rows =
        IntStream.range((payer + 1) * ROWS, (payer + 2) * ROWS)
            .mapToObj(user -> Invocation.tuple(crowd.address(user), 1))
            .toList();
    return crowd.by(payer, "payout.rho", rows);
  }
}
