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
  void itGrowsOnlyWhileCutsArePromptAndNeverFallsBelowTheUsualRate() {
    assertThat(settledRate(SpareRoom.PROMPT_MICROS))
        .isGreaterThan(SpareRoom.COST_PER_SECOND_USUAL * 5 / 4);
    assertThat(settledRate(SpareRoom.PROMPT_MICROS + 1))
        .isCloseTo(SpareRoom.COST_PER_SECOND_USUAL, withPercentage(10));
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

  /** What a flood gets in the tenth second of such waits. */
  private long settledRate(long waitMicros) {
    long taken = 0;
    for (int ms = 0; ms < 10_000; ms++) {
      while (room.of(12).hasHadRoomSince(world.nowMicros())) {
        room.take(12, 500);
        taken += ms >= 9_000 ? 500 : 0;
      }
      room.onWait(waitMicros);
      world.runFor(1_000);
    }
    return taken;
  }
}
