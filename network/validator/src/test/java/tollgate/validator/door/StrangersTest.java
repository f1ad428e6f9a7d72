package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.validator.metrics.Metrics;

/** A payment on a connection with no record, at a flooded door whose room is a quarter full. */
class StrangersTest {
  private static final long KNOWN = 1_000;
  private static final long STRANGER = 1_001;
  private static final long RETURN_MICROS = 250_000;

  private final World world = new World(1);
  private final Host host = new Host(new FakeLoop(world), null, null, world.random());
  private final Gate gate = new Gate(host, 0, 1, () -> 0, new Metrics());
  private final Claim payment = new Claim(Hash.of(new byte[1]), Hash.ZERO, Traffic.PAYMENT);

  @BeforeEach
  void flood() {
    gate.connections.onPassed(KNOWN, Traffic.PAYMENT);
    LongStream.range(0, 200).forEach(gate.connections::onFailed);
    gate.backlog.add(0, Backlog.COST_MIN / 4, true);
  }

  @Test
  void itEntersOnlyWhileTheLoadIsEasyOrOnceItHasWaitedAtThisDoor() {
    assertThat(denialOn(STRANGER)).isEmpty();

    runACut(Backlog.WAIT_MICROS);
    assertThat(denialOn(STRANGER)).contains(Denial.BACKLOG);
    assertThat(denialOn(KNOWN)).isEmpty();

    runACut(RETURN_MICROS - 1);
    assertThat(denialOn(STRANGER)).contains(Denial.BACKLOG);
    runACut(1);
    assertThat(denialOn(STRANGER)).contains(Denial.BACKLOG);
    runACut(RETURN_MICROS);
    assertThat(gate.isEasy()).isFalse();
    assertThat(denialOn(STRANGER)).isEmpty();
  }

  @Test
  void itsSendersWordThatItIsARetryEarnsItNothing() {
    runACut(Backlog.WAIT_MICROS);
    gate.holdBackAsRetry(payment.id());
    runACut(RETURN_MICROS);

    assertThat(denialOn(STRANGER)).contains(Denial.BACKLOG);
  }

  @Test
  void aFloodThatIsBeingShedHasNotEnded() {
    for (long micros = 0; micros < 2 * Connections.FLOODED_MICROS; micros += 200) {
      runACut(200);
      denialOn(STRANGER);
    }
    assertThat(gate.connections.isFlooded()).isTrue();

    world.runFor(Connections.FLOODED_MICROS);
    assertThat(gate.connections.isFlooded()).isFalse();
  }

  @Test
  void sheddingLargeOnesShowsAFloodAndSheddingPaymentsDoesNot() {
    world.runFor(2 * Connections.FLOODED_MICROS);
    gate.backlog.add(0, Backlog.COST_MIN, true);
    LongStream.range(0, 5_000).forEach(this::denialOn);
    assertThat(gate.connections.isFlooded()).isFalse();

    Claim large = new Claim(Hash.ZERO, Hash.ZERO, 5_000);
    LongStream.range(0, 500).forEach(source -> gate.denialOf(large, source, 0));
    assertThat(gate.connections.isFlooded()).isTrue();
  }

  private void runACut(long micros) {
    long finalMicros = world.nowMicros();
    world.runFor(micros);
    gate.backlog.load.onRun(finalMicros);
  }

  private Optional<Denial> denialOn(long source) {
    return gate.denialOf(payment, source, 0);
  }
}
