package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Doors.SECOND;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.validator.door.Doors.Order;
import tollgate.validator.door.Traffic.Flow;

/** A third of 300 lanes ship dear entries that no door was asked about, for 70 s. */
class LyingLanesTest {
  private static final long CORE = 1_000_000;
  private static final long BURST_COST = 100_000;
  private static final long PROGRAM_COST = 1_200;

  /** Each ships a burst, and then one a second: the least that is dear, or half a core in all. */
  @ParameterizedTest
  @ValueSource(longs = {Cost.ORDINARY + 1, 5_000})
  void aThirdOfTheLanesLyingTogetherCannotKeepANewProgramOut(long cost) {
    Traffic traffic = new Traffic(1, 300, CORE);
    for (int second = 0; second < 60; second++) {
      lieForASecond(traffic, second, second == 0 ? BURST_COST : cost);
    }
    Flow programs = traffic.fromAnyUser(1, PROGRAM_COST);
    for (int second = 60; second < 70; second++) {
      lieForASecond(traffic, second, cost);
    }
    traffic.finish();

    assertThat(programs.waitMicros(1)).isLessThan(2 * SECOND);
  }

  private static void lieForASecond(Traffic traffic, int second, long cost) {
    for (int lane = 201; lane < 300; lane++) {
      Hash fresh = Hash.ofText(second + " " + lane);
      traffic.doors.ship(lane, new Order(new Claim(fresh, fresh, cost), 0, false), () -> {});
    }
    traffic.run(1);
  }
}
