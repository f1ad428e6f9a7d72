package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Doors.QUIET_WAIT_MICROS;
import static tollgate.validator.door.Doors.SECOND;
import static tollgate.validator.door.Traffic.PEAK;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.validator.door.Traffic.Flow;
import tollgate.validator.execution.Executor;
import tollgate.validator.metrics.Metrics;

/** Doors before a network that gets through about 2,500 freight deployments a second. */
class BacklogTest {
  private static final int LIMIT = 2_500;
  private static final long LIMIT_COST = 410_000;

  @ParameterizedTest
  @ValueSource(ints = {4, 24})
  void nothingWaitsUpToTheLimit(int size) {
    Traffic traffic = new Traffic(1, size, LIMIT_COST);
    Flow freight = traffic.freight(LIMIT * 95 / 100);
    traffic.run(20);
    traffic.finish();

    assertThat(freight.waitMicros(1)).isLessThan(QUIET_WAIT_MICROS + SECOND / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 24})
  void pastItsLimitTheNetworkStaysBusyAndTheAdmittedWaitLittle(int size) {
    Traffic traffic = new Traffic(1, size, LIMIT_COST);
    Flow excess = traffic.freight(2 * LIMIT);
    traffic.run(20);
    traffic.finish();

    assertThat(excess.costPerSecond(5, 20)).isGreaterThan(LIMIT_COST * 99 / 100);
    assertThat(traffic.doors.longestQueueMicros).isLessThan(Backlog.WAIT_MICROS + SECOND);
  }

  @Test
  void aNewCommitteesDoorKnowsTheRate() {
    World world = new World(1);
    Host host = new Host(new FakeLoop(world), null, null, world.random());
    Lane.Place place = new Lane.Place(0, 4, 1);
    Executor executor = new Executor(host.loop(), null, _ -> {}, _ -> {});
    Lane lane = new Lane(host, place, executor, new Metrics(), null);
    lane.gate().backlog.onCertified(4 * Backlog.COST_MIN, true, QUIET_WAIT_MICROS);

    lane.moveTo(place);
    lane.gate().backlog.add(0, 2 * Backlog.COST_MIN, true);

    assertThat(lane.gate().backlog.hasRoomFor(0, 0)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, 250", "24, 250", "4, 400", "24, 400"})
  void roundsThatGrowLongAreNoOverload(int size, long voteDelayMs) {
    Traffic traffic = new Traffic(1, size, 4 * LIMIT_COST);
    Flow before = traffic.freight(3 * LIMIT);
    traffic.run(8);
    traffic.doors.voteDelayMicros = 1_000 * voteDelayMs;
    traffic.run(6);
    before.stop();
    Flow after = traffic.freight(3 * LIMIT);
    traffic.run(6);
    traffic.finish();

    assertThat(before.waitMicros(1)).isLessThan(10 * SECOND);
    assertThat(after.waitMicros(1)).isLessThanOrEqualTo(QUIET_WAIT_MICROS + 3_000 * voteDelayMs);
  }

  @Test
  void pastItsLimitANetworkWithLongRoundsStaysFull() {
    Traffic traffic = new Traffic(1, 4, 2 * LIMIT_COST);
    traffic.doors.voteDelayMicros = 400_000;
    Flow excess = traffic.freight(4 * LIMIT);
    traffic.run(20);

    assertThat(excess.costPerSecond(10, 20)).isGreaterThan(2 * LIMIT_COST * 95 / 100);
    assertThat(traffic.doors.longestQueueMicros).isLessThan(3 * SECOND);
  }

  @Test
  void aNetworkFarSlowerThanTheLeastRoomStillKeepsItsWaitsShort() {
    Traffic slow = new Traffic(1, 4, 60_000);
    slow.freight(2_000);
    slow.run(15);
    slow.doors.longestQueueMicros = 0;
    slow.run(15);

    assertThat(slow.doors.longestQueueMicros).isLessThan(5 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 24})
  void aFiveFoldBurstIsServedWhole(int size) {
    Traffic traffic = new Traffic(1, size, LIMIT_COST);
    Flow usual = traffic.freight(PEAK);
    traffic.run(5);
    Flow burst = traffic.freight(4 * PEAK);
    traffic.run(5);
    burst.stop();
    traffic.run(10);
    traffic.finish();

    assertThat(Math.max(usual.waitMicros(1), burst.waitMicros(1))).isLessThan(10 * SECOND);
  }

  @Test
  void aFastNetworkIsFilledWithinSecondsFromRest() {
    Traffic fast = new Traffic(1, 4, 10_000_000);
    Flow first = fast.freight(20_000);
    fast.run(3);
    first.stop();
    Flow later = fast.freight(20_000);
    fast.run(1);
    fast.finish();

    assertThat(first.waitMicros(1)).isLessThan(4 * SECOND);
    assertThat(later.waitMicros(0.99)).isLessThanOrEqualTo(QUIET_WAIT_MICROS);
  }

  @Test
  void aWorseRankNeverTakesRoomFromABetterAndOtherLanesCannotTakeOurPart() {
    Backlog backlog = new Backlog(new Clock(new FakeLoop(new World(1))), 100);
    backlog.add(5, Backlog.COST_MIN, false);
    backlog.add(5, Backlog.COST_MIN / 800 - 1, true);
    assertThat(backlog.hasRoomFor(5, 0)).isTrue();
    backlog.add(5, 1, true);
    assertThat(backlog.hasRoomFor(5, 0)).isFalse();
    assertThat(backlog.hasRoomFor(4, 0)).isTrue();
  }

  @Test
  void cutsThatWaitToRunUseUpTheRoom() {
    Backlog backlog = new Backlog(new Clock(new FakeLoop(new World(1))), 100);
    backlog.add(5, Backlog.COST_MIN / 2, true);
    assertThat(backlog.hasRoomFor(5, Backlog.WAIT_MICROS / 2 - 1)).isTrue();
    assertThat(backlog.hasRoomFor(5, Backlog.WAIT_MICROS / 2)).isFalse();
  }

  @Test
  void retriesKeepTheirPartOfAFullRoomAndFloodsPastTheirShareTakeNoneOfIt() {
    World world = new World(1);
    Backlog backlog = new Backlog(new Clock(new FakeLoop(world)), 100);
    backlog.onCertified(Backlog.COST_MIN, false, QUIET_WAIT_MICROS);
    backlog.add(Shares.FIRST_RANK_PAST_SHARE, 10 * Backlog.COST_MIN, false);
    backlog.onRetry(Backlog.COST_MIN / 800);
    assertThat(backlog.hasRoomForRetries(0)).isTrue();

    backlog.add(5, 2 * Backlog.COST_MIN, false);
    assertThat(backlog.hasRoomForRetries(0)).isFalse();
    world.runFor(SECOND / 10);
    assertThat(backlog.hasRoomForRetries(0)).isTrue();
  }

  @Test
  void retriesThatAreBeingCheckedCountAtEveryDoor() {
    Backlog backlog = new Backlog(new Clock(new FakeLoop(new World(1))), 100);
    backlog.onCertified(Backlog.COST_MIN, false, QUIET_WAIT_MICROS);

    assertThat(backlog.hasRoomForRetries(Backlog.COST_MIN / 500)).isTrue();
    assertThat(backlog.hasRoomForRetries(Backlog.COST_MIN / 50)).isFalse();
  }

  @Test
  void aStallIsNotTakenForBeingPassedOver() {
    PassedOver lane = new PassedOver();
    lane.onProposed();
    lane.onCut(false, 60 * SECOND);
    assertThat(lane.isLong()).isFalse();
    for (int cut = 1; cut <= 40; cut++) {
      lane.onCut(false, 60 * SECOND + cut * SECOND / 10);
    }
    assertThat(lane.isLong()).isTrue();
    lane.onCut(true, 65 * SECOND);
    assertThat(lane.isLong()).isFalse();
  }

  @Test
  void aValidatorLagsWhileAnOldCertificateIsAheadOfIt() {
    Lag lag = new Lag();
    lag.onHeard(5, 3, 0);
    lag.onHeard(6, 3, SECOND);
    assertThat(lag.isLong(4, Lag.MICROS_MAX)).isFalse();
    assertThat(lag.isLong(4, Lag.MICROS_MAX + 1)).isTrue();
    assertThat(lag.isLong(5, SECOND + Lag.MICROS_MAX)).isFalse();
    assertThat(lag.isLong(5, SECOND + Lag.MICROS_MAX + 1)).isTrue();
    assertThat(lag.isLong(6, 60 * SECOND)).isFalse();
  }
}
