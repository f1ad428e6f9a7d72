package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.validator.Phase;

/** Wrong clocks while every vote is needed. Times here are simulated. */
class SlowClockTest {
  private static final long HOUR = 3_600 * SECOND;

  @ParameterizedTest
  @CsvSource({"4, 1, true", "4, 1, false", "13, 4, true", "13, 4, false"})
  void aSlowClockWhoseVoteIsNeededHoldsNothingBack(int size, int dead, boolean isSlowFirst) {
    Rig rig = Rig.worldwide(1, size);
    int slow = size - dead - 1;
    rig.payFor(2);
    if (isSlowFirst) {
      rig.member(slow).setClockSkewMicros(-HOUR);
      rig.payFor(10);
    }
    IntStream.range(size - dead, size).forEach(rig::kill);
    rig.payFor(2);
    rig.member(slow).setClockSkewMicros(-HOUR);
    rig.payFor(30);

    assertTimeGoesOn(rig);
    assertThat(Objects.requireNonNull(rig.at(rig.leader()).status().consensus()).warnings())
        .matches(it -> rig.leader() == slow || it.differingClocks().contains(slow));
  }

  /** To a validator that looks only at the clocks of the moment, this is the same case. */
  @Test
  void twoFastClocksOfThreeStillMoveNoTime() {
    Rig rig = Rig.worldwide(1, 4);
    rig.payFor(2);
    rig.kill(3);
    rig.member(1).setClockSkewMicros(HOUR);
    rig.member(2).setClockSkewMicros(HOUR);
    rig.payFor(60);
    assertThat(rig.at(0).status().ageMs()).isBetween(0L, 2_000L);
  }

  @Test
  @ExpectedToFail("journal/bugs/slow-clock-after-a-stop.md")
  void norDoesOneThatRestartsMeanwhile() {
    Rig rig = Rig.worldwide(1, 4);
    rig.payFor(2);
    rig.kill(3);
    rig.kill(2);
    rig.payFor(20);
    rig.member(2).setClockSkewMicros(-HOUR);
    rig.start(2);
    rig.payFor(30);
    assertTimeGoesOn(rig);
  }

  private static void assertTimeGoesOn(Rig rig) {
    Payers payers = new Payers(rig, IntStream.of(0, 1)).payFor(10);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.at(0).status().ageMs()).isBetween(0L, 2_500L);
    assertThat(rig.at(0).status().phase()).isEqualTo(Phase.READY);
    assertThat(payers.waitsMs()).hasSize(100).allMatch(ms -> ms < 2_000);
  }
}
