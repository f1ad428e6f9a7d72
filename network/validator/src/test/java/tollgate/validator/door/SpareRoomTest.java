package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import org.junit.jupiter.api.Test;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

class SpareRoomTest {
  private final World world = new World(1);
  private final SpareRoom room = new SpareRoom(new FakeLoop(world));

  @Test
  void itsRateFollowsHowLongCutsTake() {
    assertThat(settledRate(SpareRoom.SLOW_MICROS + 1))
        .isCloseTo(SpareRoom.COST_PER_SECOND_MIN, withPercentage(10));
    assertThat(settledRate(SpareRoom.SLOW_MICROS))
        .isCloseTo(SpareRoom.COST_PER_SECOND_USUAL, withPercentage(10));
    assertThat(settledRate(SpareRoom.PROMPT_MICROS))
        .isGreaterThan(2 * SpareRoom.COST_PER_SECOND_USUAL);
  }

  @Test
  void aWorseRankTakesNothingFromABetter() {
    room.take(12, 10 * SpareRoom.BURST);
    assertThat(room.hasRoomFor(11)).isTrue();
    assertThat(room.hasRoomFor(12)).isFalse();
    assertThat(room.isQuiet()).isFalse();
  }

  /** What a flood gets in the tenth second of such waits. */
  private long settledRate(long waitMicros) {
    long taken = 0;
    for (int ms = 0; ms < 10_000; ms++) {
      while (room.hasRoomFor(12)) {
        room.take(12, 500);
        taken += ms >= 9_000 ? 500 : 0;
      }
      room.onWait(waitMicros);
      world.runFor(1_000);
    }
    return taken;
  }
}
