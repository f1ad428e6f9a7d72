package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Doors.AVERAGE_BALANCE;
import static tollgate.validator.door.Doors.QUIET_WAIT_MICROS;
import static tollgate.validator.door.Doors.SECOND;
import static tollgate.validator.door.Traffic.PEAK;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.validator.door.Traffic.Flow;

/** Whole committees of doors, before validators that have one core each. */
class CommitteeTest {
  private static final long CORE = 1_000_000;
  private static final int FLOOD = 10_000;

  static Stream<Named<Function<Traffic, Flow>>> floods() {
    return Stream.of(
        flood("bloated, many keys", it -> it.bloated(FLOOD, 1_000)),
        flood("bloated, one key", it -> it.bloated(FLOOD, 1)),
        flood("long runs", it -> it.longRuns(FLOOD, 1_000)),
        flood("refused, many keys", it -> it.payments(FLOOD, 1_000, AVERAGE_BALANCE, false)),
        flood("refused, one rich key", it -> it.payments(FLOOD, 1, 1_000 * AVERAGE_BALANCE, false)),
        flood("refused, dust", it -> it.payments(FLOOD, 10_000, 1_000, false)),
        flood("paid, one key", it -> it.payments(FLOOD, 1, AVERAGE_BALANCE, true)),
        flood("one balance passed on", it -> it.passedBalance(FLOOD)));
  }

  @Test
  void everyHonestShapeAtOnceIsServedWithoutBeingTurnedAway() {
    Traffic traffic = new Traffic(1, 16, CORE);
    List<Flow> flows = everyShape(traffic);
    traffic.run(20);
    traffic.finish();

    assertThat(flows.subList(0, 3)).allMatch(light -> light.waitMicros(1) <= QUIET_WAIT_MICROS);
    assertThat(flows).allMatch(flow -> flow.waitMicros(1) < 1.3 * QUIET_WAIT_MICROS);
  }

  @Test
  void among300DoorsNewProgramsAndLongPayoutsWaitUnderTwiceAsLong() {
    Traffic traffic = new Traffic(1, 300, CORE);
    List<Flow> flows = List.of(traffic.newPrograms(83), traffic.longPayouts(25));
    traffic.run(10);
    traffic.finish();

    assertThat(flows).allMatch(flow -> flow.waitMicros(0.99) < 2 * QUIET_WAIT_MICROS);
  }

  @ParameterizedTest
  @MethodSource("floods")
  void aFloodTakesUnderTwoFifthsOfTheCoreAndFreightKeepsItsWait(Function<Traffic, Flow> start) {
    assertThat(aFloodLeavesFreightItsWait(start).costPerSecond(4, 10)).isLessThan(CORE * 2 / 5);
  }

  /** Returns the flood. */
  private static Flow aFloodLeavesFreightItsWait(Function<Traffic, Flow> start) {
    Traffic traffic = new Traffic(1, 16, CORE);
    Flow atFirst = traffic.freight(PEAK);
    Flow flood = start.apply(traffic);
    traffic.run(4);
    atFirst.stop();
    Flow later = traffic.freight(PEAK);
    traffic.run(6);
    traffic.finish();

    assertThat(atFirst.waitMicros(0.99)).isLessThan(SECOND);
    assertThat(later.waitMicros(0.99)).isLessThan((long) (1.2 * QUIET_WAIT_MICROS));
    return flood;
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/floods-slow-honest-users.md",
      withExceptions = AssertionError.class)
  void freightKeepsItsWaitBesideAPaidFloodFromManyKeys() {
    aFloodLeavesFreightItsWait(it -> it.payments(FLOOD, 1_000, AVERAGE_BALANCE, true));
  }

  /** The burst asks twice what the validators can do. */
  @Test
  void waitsAreAsUsualFiveSecondsAfterABurst() {
    Traffic traffic = new Traffic(1, 16, CORE / 3);
    Flow burst = traffic.freight(5 * PEAK);
    traffic.run(10);
    burst.stop();
    Flow atFirst = traffic.freight(PEAK);
    traffic.run(5);
    atFirst.stop();
    Flow later = traffic.freight(PEAK);
    traffic.run(5);
    traffic.finish();

    assertThat(later.waitMicros(0.99)).isLessThan((long) (1.2 * QUIET_WAIT_MICROS));
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 300, 1000})
  void aFloodThatNoDoorNoticesIsBoundedFromItsFirstSecond(int size) {
    Traffic traffic = new Traffic(size, size, CORE);
    Flow payments = traffic.occasionalPayments(20);
    Flow programs = traffic.newPrograms(2);
    Flow flood = traffic.bloated(3_000, 1_000);
    traffic.run(8);
    traffic.finish();

    assertThat(flood.costPerSecond(0, 1)).isLessThan(CORE);
    assertThat(flood.costPerSecond(4, 8)).isLessThan(275_000);
    assertThat(payments.waitMicros(1)).isLessThan(2 * QUIET_WAIT_MICROS);
    assertThat(programs.waitMicros(1)).isLessThan(2 * SECOND);
  }

  @Test
  void aLonePublisherOfTheDearestProgramWaitsUnderTwoSeconds() {
    assertTheDearestGetInAtOneASecond(1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/dearest-programs-collide.md",
      withExceptions = AssertionError.class)
  void soItDoesOnceTwoHaveEnteredTogether() {
    assertTheDearestGetInAtOneASecond(1_001);
  }

  private static void assertTheDearestGetInAtOneASecond(long seed) {
    Traffic traffic = new Traffic(seed, 300, CORE);
    Flow dearest =
        traffic.fromAnyUser(1, Traffic.newProgram(65_000) + Cost.ofSteps(Long.MAX_VALUE));
    traffic.run(50);
    traffic.finish();

    assertThat(dearest.waitMicros(1)).isLessThan(2 * SECOND);
  }

  @Test
  void spareRoomGrowsForHonestUseOnValidatorsThatHaveIt() {
    Traffic traffic = new Traffic(1, 4, 10 * CORE);
    Flow growing = traffic.longPayouts(150);
    traffic.run(60);
    growing.stop();
    Flow later = traffic.longPayouts(150);
    traffic.run(5);
    traffic.finish();

    assertThat(later.waitMicros(0.99)).isLessThan((long) (1.3 * QUIET_WAIT_MICROS));
  }

  @Test
  void lanesThatShipWhatNoDoorWouldTakeKeepNeitherFreightNorANewProgramOut() {
    Traffic traffic = new Traffic(1, 16, CORE);
    Flow freight = traffic.freight(PEAK);
    Flow programs = traffic.newPrograms(5);
    traffic.liars(100, 5, 5_000);
    traffic.run(10);
    traffic.finish();

    assertThat(List.of(freight, programs))
        .allMatch(flow -> flow.waitMicros(0.99) < 1.2 * QUIET_WAIT_MICROS);
  }

  @Test
  void aPayerThatSendsToEveryDoorIsLetInAtFewOfThem() {
    Traffic traffic = new Traffic(1, 300, CORE);
    Flow copies = traffic.copies(3_000, 1);
    traffic.run(4);

    assertThat(copies.costPerSecond(1, 4)).isLessThan(3_000 * Traffic.PAYMENT / 20);
  }

  private static List<Flow> everyShape(Traffic traffic) {
    return List.of(
        traffic.freight(PEAK),
        traffic.companies(500),
        traffic.backend(PEAK),
        traffic.newPrograms(83),
        traffic.longPayouts(25));
  }

  private static Named<Function<Traffic, Flow>> flood(String name, Function<Traffic, Flow> start) {
    return Named.of(name, start);
  }
}
