package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

/**
 * Doors before a network that gets through a fixed number a second. A few doors are far busier than
 * the rest, and a client who is turned away tries any door a second later, for half a minute.
 */
class WideBacklogTest {
  private static final long SECOND = 1_000_000;
  private static final int CUTS_PER_SECOND = 20;
  private static final int LIMIT = 2_500;
  private static final int PEAK = 833;
  private static final long JOURNEY_MICROS = 150_000;
  private static final long TRAVEL_MICROS = 450_000;
  private static final int TRIES_MAX = 30;
  private static final long COST = 164;
  private static final int RANK = 0;

  private record Entry(Backlog door, long admittedMicros) {}

  private final World world = new World(1);
  private final FakeLoop loop = new FakeLoop(world);
  private final Queue<Entry> ordered = new ArrayDeque<>();
  private List<Backlog> doors;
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
  void afterAnOutageTheCrowdsAtAllDoorsDoNotEnterAtOnce() {
    open(300);
    doors.forEach(Backlog::onClosed);
    for (int waiting = 0; waiting < 20 * LIMIT; waiting++) {
      world.after(waiting, () -> submit(doors.get(world.random().nextInt(300)), TRIES_MAX - 10));
    }
    run(PEAK, 1);
    served = 0;
    run(PEAK, 10);

    assertThat(served).isEqualTo(10L * LIMIT);
    assertThat(longestWaitMicros).isLessThan(5 * SECOND);
  }

  @Test
  void aDoorThatOpensAloneSoonTakesAllThatComes() {
    open(300);
    Backlog door = doors.getFirst();
    door.onClosed();
    for (int cut = 0; cut < 6 * CUTS_PER_SECOND; cut++) {
      denied = cut < 4 * CUTS_PER_SECOND ? 0 : denied;
      for (int i = 0; i < PEAK / CUTS_PER_SECOND; i++) {
        submit(door, TRIES_MAX);
      }
      world.runFor(SECOND / CUTS_PER_SECOND);
      runCut();
    }

    assertThat(denied).isZero();
  }

  private void open(int size) {
    doors = Stream.generate(() -> new Backlog(new Clock(loop), size)).limit(size).toList();
  }

  private void run(int perSecond, int seconds) {
    for (int cut = 0; cut < seconds * CUTS_PER_SECOND; cut++) {
      for (int i = 0; i < perSecond / CUTS_PER_SECOND; i++) {
        int skewed = (int) Math.pow(doors.size() + 1, world.random().nextDouble()) - 1;
        sent++;
        submit(doors.get(skewed), 1);
      }
      world.runFor(SECOND / CUTS_PER_SECOND);
      runCut();
    }
  }

  private void submit(Backlog door, int tries) {
    if (door.hasRoomFor(RANK, 0)) {
      door.add(RANK, COST, true);
      world.after(JOURNEY_MICROS, () -> others(door).forEach(it -> it.add(RANK, COST, false)));
      Entry entry = new Entry(door, world.nowMicros());
      world.after(TRAVEL_MICROS, () -> ordered.add(entry));
      return;
    }
    denied++;
    if (tries < TRIES_MAX) {
      Backlog next = doors.get(world.random().nextInt(doors.size()));
      world.after(SECOND, () -> submit(next, tries + 1));
    }
  }

  private void runCut() {
    for (int i = 0; i < LIMIT / CUTS_PER_SECOND && !ordered.isEmpty(); i++) {
      Entry entry = ordered.remove();
      long waitMicros = world.nowMicros() - entry.admittedMicros();
      for (Backlog door : doors) {
        door.add(RANK, -COST, door.equals(entry.door()));
        door.onCertified(COST, door.equals(entry.door()), waitMicros);
      }
      served++;
      longestWaitMicros = Math.max(longestWaitMicros, waitMicros);
    }
  }

  private Stream<Backlog> others(Backlog door) {
    return doors.stream().filter(it -> !it.equals(door));
  }
}
