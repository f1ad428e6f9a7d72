package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import org.junit.jupiter.api.Test;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

class SpareRoomTest {
  private final World world = new World(1);
  private final Load load = new Load(new Clock(new FakeLoop(world)), Backlog.WAIT_MICROS);
  private final SpareRoom room =
      new SpareRoom(new Clock(new FakeLoop(world)), () -> load.isEasy(0));

  @Test
  void itGrowsOnlyWhileCutsLeaveHalfTheTimeAndNeverFallsBelowTheUsualRate() {
    assertThat(settledRate(46_000)).isGreaterThan(SpareRoom.COST_PER_SECOND_USUAL * 5 / 4);
    assertThat(settledRate(50_000)).isCloseTo(SpareRoom.COST_PER_SECOND_USUAL, withPercentage(10));
    assertThat(settledRate(Backlog.WAIT_MICROS))
        .isCloseTo(SpareRoom.COST_PER_SECOND_USUAL, withPercentage(10));
  }

  @Test
  void aWorseRankTakesNothingFromABetter() {
    room.take(12, 10 * SpareRoom.BURST);
    assertThat(room.of(11).hasHadRoomSince(0)).isTrue();
    assertThat(room.of(12).hasHadRoomSince(0)).isFalse();
    assertThat(room.ofTheLast().hasHadRoomSince(0)).isFalse();
  }

  /** What a flood gets in the tenth second of ten cuts a second, which each take so long. */
  private long settledRate(long waitMicros) {
    long taken = 0;
    for (int ms = 0; ms < 10_000; ms++) {
      while (room.of(12).hasHadRoomSince(world.nowMicros())) {
        room.take(12, 500);
        taken += ms >= 9_000 ? 500 : 0;
      }
      if (ms % 100 == 0) {
        load.onRun(world.nowMicros() - waitMicros);
        room.adjust();
      }
      world.runFor(1_000);
    }
    return taken;
  }
}
