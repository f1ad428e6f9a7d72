package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;

/** One door of 300, and what each kind of sender meets there. */
class ThrottleTest {
  private static final long SECOND = 1_000_000;
  private static final Hash FAMILIAR = Hash.ofText("familiar");
  private static final Hash FRESH = Hash.ofText("fresh");

  private final Doors doors = new Doors(1, 300);
  private final List<Long> waitsMicros = new ArrayList<>();

  @Test
  void aFullLobbyTurnsOutTheLargestForASmallerOneAndDeniesItsEqual() {
    doors.showAll(1, Commons.DEBT_MAX);
    long third = Lobby.ROOM / 3;
    for (long source = 1; source <= 3; source++) {
      assertThat(submit(source, FRESH, third)).isEmpty();
    }
    assertThat(submit(4, FRESH, third)).contains(Denial.DEAR);
    assertThat(doors.turnedOut).isEmpty();

    assertThat(submit(5, FRESH, Cost.LIGHT_MAX + 1)).isEmpty();
    assertThat(doors.turnedOut).extracting(Claim::source).containsExactly(3L);
  }

  @Test
  void aGuestWhoseTurnNeverComesIsTurnedOut() {
    doors.showAll(1, Long.MAX_VALUE);
    submit(1, FRESH, Cost.LIGHT_MAX + 1);
    doors.world.runFor(Lobby.PATIENCE_MICROS - 1);
    assertThat(doors.turnedOut).isEmpty();
    doors.world.runFor(1);
    assertThat(doors.turnedOut).hasSize(1);
    assertThat(waitsMicros).isEmpty();
  }

  @Test
  void oneDoorCannotSpendTheWholeNetworksBudget() {
    for (long source = 0; source < 600; source++) {
      submit(source, FRESH, 5_000);
      doors.world.runFor(SECOND / 10);
    }

    assertThat(5_000.0 * waitsMicros.size())
        .isBetween(
            (double) Lobby.LANE_BURST,
            Lobby.LANE_BURST + 60 * Lobby.laneCostPerSecond(300) + 5_000);
  }

  @Test
  void aThirdOfTheLanesLyingTogetherCannotKeepANewProgramOut() {
    for (int second = 0; second < 70; second++) {
      for (int liar = 1; liar < 100; liar++) {
        doors.showAll(liar, second == 0 ? Lobby.LANE_BURST : Cost.LIGHT_MAX + 1);
      }
      if (second == 60) {
        submit(1, FRESH, Cost.MIDDLING_MAX);
      }
      doors.world.runFor(SECOND);
    }

    assertThat(waitsMicros).singleElement().matches(wait -> wait < 2 * SECOND);
  }

  @Test
  void lightDeploymentsEarnAMiddlingOneThatDoesNotWait() {
    for (int i = 0; i < Manners.PROVEN_SCORE; i++) {
      submit(1, FAMILIAR, Cost.LIGHT_MAX);
    }
    doors.showAll(1, Commons.BURST_SECONDS * Commons.costPerSecond(Standing.NEW));
    waitsMicros.clear();

    submit(1, FRESH, Cost.MIDDLING_MAX);
    submit(1, FRESH, Cost.MIDDLING_MAX);
    assertThat(waitsMicros).containsExactly(0L);
    doors.world.runFor(2 * SECOND);
    assertThat(waitsMicros).hasSize(2);
  }

  @Test
  void aSourceInDoubtCanMendOneMistakeAtOnceAndNotMany() {
    doors.junk(0, 1);
    for (int i = 0; i < 100; i++) {
      assertThat(submit(1, FAMILIAR, Cost.TYPICAL)).isEmpty();
    }

    doors.makeFamiliar(FAMILIAR);
    for (int i = 0; i < 3; i++) {
      doors.junk(0, 2);
    }
    assertThat(submit(2, FAMILIAR, Cost.TYPICAL)).isEmpty();
    assertThat(submit(2, FAMILIAR, Cost.TYPICAL)).contains(Denial.DOUBTED);
  }

  @Test
  void onlyANewSourcesNewProgramIsRationedAndOnlyWhileAFloodIsOn() {
    doors.makeFamiliar(FAMILIAR);
    for (int i = 0; i < Manners.PROVEN_SCORE; i++) {
      assertThat(submit(1, FRESH, Cost.TYPICAL)).isEmpty();
    }
    for (int i = 0; i < 100; i++) {
      doors.junk(0, 666);
    }

    assertThat(submit(2, FRESH, Cost.TYPICAL)).isEmpty();
    assertThat(submit(3, FRESH, Cost.TYPICAL)).contains(Denial.UNTRIED);
    assertThat(submit(3, FAMILIAR, Cost.TYPICAL)).isEmpty();
    assertThat(submit(1, FRESH, Cost.TYPICAL)).isEmpty();

    doors.world.runFor(Calm.MEMORY_SECONDS * SECOND);
    for (long source = 4; source < 100; source++) {
      assertThat(submit(source, FRESH, Cost.TYPICAL)).isEmpty();
    }
  }

  private Optional<Denial> submit(long source, Hash program, long cost) {
    return doors.submit(0, new Claim(source, Hash.ZERO, program, cost, 0, true), waitsMicros::add);
  }
}
