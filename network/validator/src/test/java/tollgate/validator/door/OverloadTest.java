package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Doors.SECOND;
import static tollgate.validator.door.Traffic.PEAK;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.validator.door.Traffic.Flow;
import tollgate.validator.metrics.Metrics;

/** Who goes first when four doors are offered far more than their 2,500 a second. */
class OverloadTest {
  private static final int LIMIT = 2_500;
  private Traffic traffic = trafficOf(1);

  @Test
  void whatOthersWillCallIsNotShed() {
    traffic.freight(3 * LIMIT);
    Flow openings = traffic.openings(LIMIT / 5, 40_000);
    traffic.run(8);
    traffic.finish();

    assertThat(openings.waitMicros(1)).isLessThan(2 * SECOND);
  }

  @Test
  void thoseWhoGetInWaitUnderASecondOnceMostAreShed() {
    traffic.freight(3 * LIMIT);
    traffic.run(4);
    traffic.doors.longestQueueMicros = 0;
    traffic.run(4);

    assertThat(traffic.doors.longestQueueMicros).isLessThan(SECOND * 8 / 10);
  }

  @ParameterizedTest
  @CsvSource({"5, 1, true", "20, 1, false", "20, 20, true"})
  void retriesMayFillTheNetworkAfterABurstButNotAfterAnOverload(
      int shedding, int calm, boolean may) {
    World world = new World(1);
    Backlog backlog = new Backlog(new Clock(new FakeLoop(world)), 1);
    backlog.onRound(210_000);
    for (int tenth = 0; tenth < 10 * (shedding + calm); tenth++) {
      world.runFor(SECOND / 10);
      backlog.load.onRun(0);
      backlog.onCertified(100_000, true, 400_000);
      if (tenth < 10 * shedding) {
        backlog.onShed(400_000);
      }
    }
    backlog.onRetry(Backlog.COST_MIN);
    backlog.add(0, 300_000, false);

    assertThat(backlog.hasRoomForRetries(0)).isEqualTo(may);
  }

  /** When every vote is needed, the slowest machine's run makes the path longer than it seems. */
  @ParameterizedTest
  @CsvSource({"40, true", "95, false"})
  void retriesGetInBehindASlowCertificateWhileTheCoreHasRoom(int busyMs, boolean may) {
    World world = new World(1);
    Backlog backlog = new Backlog(new Clock(new FakeLoop(world)), 300);
    backlog.onRound(450_000);
    for (int tenth = 0; tenth < 100; tenth++) {
      world.runFor(SECOND / 10);
      backlog.load.onRun(world.nowMicros() - 1_000L * busyMs);
      backlog.onCertified(100_000, false, 1_200_000);
    }
    backlog.onRetry(Backlog.COST_MIN);
    backlog.add(0, 1_200_000, false);

    assertThat(backlog.hasRoomForRetries(0)).isEqualTo(may);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 95, 8, true",
    "1, 95, 12, false",
    "1, 95, 20, true",
    "1, 45, 8, false",
    "1, 25, 8, true"
  })
  void whileMembersLagRetriesGetASixteenthAndTheTimeOfAQuietCore(
      int excess, int busyMs, int oneIn, boolean may) {
    World world = new World(1);
    Backlog backlog = new Backlog(new Clock(new FakeLoop(world)), 1);
    for (int tenth = 0; tenth < 100; tenth++) {
      world.runFor(SECOND / 10);
      backlog.load.onRun(world.nowMicros() - 1_000L * busyMs);
      backlog.onCertified(100_000, true, 200_000);
    }
    backlog.onStragglers(excess);
    backlog.onRetry((long) backlog.load.room() / oneIn);

    assertThat(backlog.hasRoomForRetries(0)).isEqualTo(may);
  }

  @Test
  void retriesDoNotStandBehindAFlood() {
    Gate gate = loneGate();
    gate.backlog.add(0, Backlog.COST_MIN / 2, true);
    gate.backlog.onRetry(Backlog.COST_MIN);
    assertThat(gate.hasRoomForRetries()).isFalse();
    LongStream.range(0, 200).forEach(gate.connections::onFailed);

    assertThat(gate.hasRoomForRetries()).isTrue();
  }

  private static Gate loneGate() {
    World world = new World(1);
    Host host = new Host(new FakeLoop(world), null, null, world.random());
    return new Gate(host, 0, 1, () -> 0, new Metrics());
  }

  @Test
  void aCrowdIsNotCheckedForTheRoomOfAFew() {
    Gate gate = loneGate();
    Iterator<Claim> claims =
        LongStream.iterate(0, i -> i + 1)
            .mapToObj(i -> new Hash(i, 0, 0, 0))
            .map(it -> new Claim(it, it, 100))
            .iterator();
    for (long cost = 0; cost < Backlog.COST_MIN - 1_000; cost += 100) {
      gate.onEntered(claims.next(), 0);
    }
    List<Runnable> checks = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      Claim claim = claims.next();
      if (gate.denialOfCheck(claim, 0).isEmpty()) {
        checks.add(gate.onChecking(claim));
      }
    }

    assertThat(checks).hasSize(10);
    checks.getFirst().run();
    assertThat(gate.denialOfCheck(claims.next(), 0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aValidFloodOfStrangersShedsNoOneWhoIsConnected(long seed) {
    traffic = trafficOf(seed);
    traffic.freight(PEAK);
    traffic.run(2);
    traffic.validStrangers(10_000);
    traffic.run(2);
    Flow beside = traffic.occasionalPayments(200);
    traffic.run(4);
    traffic.finish();

    assertThat(beside.waitMicros(0.99)).isLessThan(SECOND);
  }

  @Test
  void aFloodThatPublishesSlowsQuietPayersButDoesNotShutThemOut() {
    Flow quiet = traffic.occasionalPayments(200);
    traffic.openings(2 * LIMIT, 100);
    traffic.run(8);
    traffic.finish();

    assertThat(quiet.waitMicros(0.99)).isLessThan(3 * Backlog.WAIT_MICROS + SECOND / 2);
  }

  @Test
  void thoseWhoMarkRetriesAreAllServedBesideABurstThatDoesNot() {
    traffic.freight(2 * LIMIT).neverMarkingRetries();
    Flow marking = traffic.freight(PEAK);
    traffic.run(10);
    traffic.finish();

    assertThat(marking.waitMicros(1)).isLessThan(30 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void waitsAreAsUsualFiveSecondsAfterABurstThatMarksNoRetries(long seed) {
    traffic = trafficOf(seed);
    Flow burst = traffic.freight(2 * LIMIT).neverMarkingRetries();
    traffic.run(10);
    burst.stop();
    traffic.run(5);
    assertUsualWaits();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/waits-near-the-limit.md",
      withExceptions = AssertionError.class)
  void soTheyAreThreeSecondsAfterAShortOverload() {
    sendFor(10, 5 * LIMIT);
    sendFor(3, PEAK);
    assertUsualWaits();
  }

  private static Traffic trafficOf(long seed) {
    return new Traffic(seed, 4, 410_000);
  }

  private void sendFor(int seconds, int perSecond) {
    Flow flow = traffic.freight(perSecond);
    traffic.run(seconds);
    flow.stop();
  }

  private void assertUsualWaits() {
    Flow later = traffic.freight(PEAK);
    traffic.run(5);
    traffic.finish();

    assertThat(later.waitMicros(0.99)).isLessThan((long) (1.2 * Doors.QUIET_WAIT_MICROS));
  }
}
