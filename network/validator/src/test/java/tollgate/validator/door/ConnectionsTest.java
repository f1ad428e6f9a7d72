package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Connections.SMALL_COST_MAX;
import static tollgate.validator.door.Traffic.PAYMENT;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.validator.door.Connections.Turn;

class ConnectionsTest {
  private static final long FAILING = 1;
  private static final long NEWCOMER = 2;
  private static final long LARGE = SMALL_COST_MAX + 1;
  private static final int LANES = 4;
  private static final int FAILURES_BORNE = (int) Connections.FAILURES_MAX / LANES;

  private final World world = new World(1);
  private final Connections connections = new Connections(new Clock(new FakeLoop(world)), LANES);

  @Test
  void aRecordCountsOnlyWhileTheDoorIsFlooded() {
    fail(FAILURES_BORNE);
    assertThat(connections.grantsCheck(FAILING, LARGE)).isTrue();
    assertThat(turnOf(FAILING, LARGE)).isEqualTo(Turn.USUAL);

    fail(1);
    assertThat(connections.grantsCheck(FAILING, LARGE)).isFalse();
    assertThat(turnOf(FAILING, LARGE)).isEqualTo(Turn.NEVER);

    world.runFor(Connections.FLOODED_MICROS);
    assertThat(turnOf(FAILING, LARGE)).isEqualTo(Turn.USUAL);
  }

  @Test
  void duringAFloodANewcomerProvesItselfWithSmallDeploymentsAlone() {
    fail(FAILURES_BORNE + 1);
    assertThat(turnOf(NEWCOMER, SMALL_COST_MAX)).isEqualTo(Turn.USUAL);
    assertThat(turnOf(NEWCOMER, SpareRoom.LAST_COST_PER_SECOND + 1)).isEqualTo(Turn.NEVER);
    for (int i = 0; i < Connections.PROVEN_RECORD; i++) {
      connections.onPassed(NEWCOMER, LARGE);
      assertThat(turnOf(NEWCOMER, LARGE)).isEqualTo(Turn.LAST);
      connections.onPassed(NEWCOMER, PAYMENT);
    }
    assertThat(turnOf(NEWCOMER, LARGE)).isEqualTo(Turn.USUAL);
  }

  @Test
  void aNewcomersLargeDeploymentThatWasPausingWhenTheFloodShowedLosesItsTurn() {
    long pausedMicros = world.nowMicros();
    world.runFor(1);
    fail(FAILURES_BORNE + 1);
    assertThat(connections.turnOf(NEWCOMER, LARGE, pausedMicros)).isEqualTo(Turn.NEVER);
  }

  @Test
  void aFailingConnectionGetsEnoughChecksToMendItsRecordAndNoMoreUnlessItDoes() {
    fail(1_000);
    long granted =
        IntStream.range(0, 1_000).filter(_ -> connections.grantsCheck(FAILING, PAYMENT)).count();
    assertThat(granted).isEqualTo(20);

    IntStream.range(0, 20).forEach(_ -> connections.onPassed(FAILING, PAYMENT));
    assertThat(connections.grantsCheck(FAILING, PAYMENT)).isTrue();
  }

  @Test
  void duringAFloodBeingThrottledTakesBackARecordButNeverMakesItAFailingOne() {
    IntStream.range(0, Connections.PROVEN_RECORD)
        .forEach(_ -> connections.onPassed(NEWCOMER, PAYMENT));
    IntStream.range(0, 100).forEach(_ -> connections.onThrottled(NEWCOMER));
    fail(FAILURES_BORNE + 1);
    assertThat(turnOf(NEWCOMER, LARGE)).isEqualTo(Turn.USUAL);

    IntStream.range(0, 100).forEach(_ -> connections.onThrottled(NEWCOMER));
    assertThat(connections.mayBeOfTheFlood(NEWCOMER)).isTrue();
    assertThat(turnOf(NEWCOMER, LARGE)).isEqualTo(Turn.LAST);
  }

  private void fail(int times) {
    IntStream.range(0, times).forEach(_ -> connections.onFailed(FAILING));
  }

  private Turn turnOf(long source, long cost) {
    return connections.turnOf(source, cost, world.nowMicros());
  }
}
