package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

/**
 * Doors before a network that gets through a fixed number a second. A few doors are far busier than
 * the rest, and a client who is turned away tries any door a second later, for half a minute.
 */
class BacklogTest {
  private static final long SECOND = 1_000_000;
  private static final int CUTS_PER_SECOND = 20;
  private static final int LIMIT = 2_500;
  private static final int PEAK = 833;
  private static final long TRAVEL_MICROS = 450_000;
  private static final int TRIES_MAX = 30;

  private record Entry(Backlog door, Hash id, long admittedMicros) {}

  private final World world = new World(1);
  private final FakeLoop loop = new FakeLoop(world);
  private final Queue<Entry> ordered = new ArrayDeque<>();
  private List<Backlog> doors;
  private long height;
  private long sent;
  private long served;
  private long denied;
  private long longestWaitMicros;

  @ParameterizedTest
  @ValueSource(ints = {4, 300})
  void pastItsLimitTheNetworkStaysBusyAndTheAdmittedWaitLittle(int size) {
    open(size);
    run(2 * LIMIT, 10);
    served = 0;
    longestWaitMicros = 0;
    run(2 * LIMIT, 30);

    assertThat(served).isEqualTo(30L * LIMIT);
    assertThat(longestWaitMicros).isLessThan(Backlog.WAIT_MICROS + SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 300})
  void aFiveFoldBurstIsServedWhole(int size) {
    open(size);
    run(PEAK, 5);
    run(5 * PEAK, 5);
    run(PEAK, 10);
    run(0, 1);

    assertThat(served).isEqualTo(sent);
  }

  @Test
  void nothingIsDeniedUpToTheLimit() {
    open(300);
    run(LIMIT, 20);

    assertThat(denied).isZero();
  }

  @Test
  void aDoorWithNothingServedTakesItsSlackOnceItsOldestIsLate() {
    Backlog door = new Backlog(loop, Backlog.NETWORK_SLACK / 2);
    door.onQueued(new Hash(1, 0, 0, 0));
    door.onQueued(new Hash(2, 0, 0, 0));
    world.runFor(Backlog.WAIT_MICROS);
    assertThat(door.hasRoom()).isTrue();
    world.runFor(1);
    assertThat(door.hasRoom()).isFalse();
    door.forget(new Hash(2, 0, 0, 0));
    assertThat(door.hasRoom()).isTrue();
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

  private void open(int size) {
    doors = Stream.generate(() -> new Backlog(loop, size)).limit(size).toList();
  }

  private void run(int perSecond, int seconds) {
    for (int cut = 0; cut < seconds * CUTS_PER_SECOND; cut++) {
      for (int i = 0; i < perSecond / CUTS_PER_SECOND; i++) {
        int skewed = (int) Math.pow(doors.size() + 1, world.random().nextDouble()) - 1;
        submit(doors.get(skewed), new Hash(++sent, 0, 0, 0), 1);
      }
      world.runFor(SECOND / CUTS_PER_SECOND);
      runCut();
    }
  }

  private void submit(Backlog door, Hash id, int tries) {
    if (door.hasRoom()) {
      door.onQueued(id);
      Entry entry = new Entry(door, id, world.nowMicros());
      world.after(TRAVEL_MICROS, () -> ordered.add(entry));
      return;
    }
    denied++;
    if (tries < TRIES_MAX) {
      Backlog next = doors.get(world.random().nextInt(doors.size()));
      world.after(SECOND, () -> submit(next, id, tries + 1));
    }
  }

  private void runCut() {
    height++;
    for (int i = 0; i < LIMIT / CUTS_PER_SECOND && !ordered.isEmpty(); i++) {
      Entry entry = ordered.remove();
      entry.door().onExecuted(entry.id(), height);
      served++;
      longestWaitMicros = Math.max(longestWaitMicros, world.nowMicros() - entry.admittedMicros());
    }
    doors.forEach(door -> door.onCertified(height));
  }
}
