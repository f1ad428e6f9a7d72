package tollgate.validator.door;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.validator.metrics.Metrics;

/**
 * A whole committee's throttles, which hear of each other's dear entries after a block's journey.
 * Nothing is executed, so they learn nothing from final cuts, which only makes it harder for them.
 */
final class Doors {
  /** Bundling, the wire between two regions, and the check. */
  private static final long JOURNEY_MICROS_MIN = 30_000;

  private static final long JOURNEY_MICROS_MAX = 250_000;

  private record Seat(Reputation reputation, Throttle throttle) {}

  final World world;
  final List<Claim> turnedOut = new ArrayList<>();
  private final List<Seat> seats = new ArrayList<>();

  Doors(long seed, int size) {
    world = new World(seed);
    FakeLoop loop = new FakeLoop(world);
    Host host = new Host(loop, null, null, world.random());
    Metrics metrics = new Metrics();
    for (int i = 0; i < size; i++) {
      Reputation reputation = new Reputation(loop);
      seats.add(new Seat(reputation, new Throttle(host, size, reputation, metrics, () -> {})));
    }
  }

  /** Lets every door see a program in use while all is calm. */
  void makeFamiliar(Hash program) {
    for (Seat seat : seats) {
      for (int i = 0; i < Programs.RUNS; i++) {
        seat.reputation().programs().onRun(program, 0, true);
      }
    }
  }

  /** Shows every door a dear entry at once. */
  void showAll(int lane, long cost) {
    seats.forEach(seat -> seat.throttle().onSeen(lane, cost));
  }

  int any() {
    return world.random().nextInt(seats.size());
  }

  /** Sends something invalid or unfunded, which offends only if the door goes on to check it. */
  void offend(int door, Claim claim) {
    if (seats.get(door).throttle().screen(claim).isEmpty()) {
      junk(door, claim.source());
    }
  }

  void junk(int door, long source) {
    seats.get(door).reputation().onOffence(source);
  }

  /** {@code onLetIn} is told how long the deployment waited. */
  Optional<Denial> submit(int door, Claim claim, LongConsumer onLetIn) {
    Throttle throttle = seats.get(door).throttle();
    // The steps are known only once it has been checked.
    Claim unchecked =
        new Claim(claim.source(), claim.payer(), claim.program(), claim.costOfBytes(), 0, true);
    return throttle
        .screen(unchecked)
        .or(() -> throttle.admit(new Guest(door, claim, world.nowMicros(), onLetIn)));
  }

  private void ship(int from, long cost) {
    IntStream.range(0, seats.size())
        .filter(to -> to != from)
        .forEach(
            to ->
                world.after(
                    world.random().nextLong(JOURNEY_MICROS_MIN, JOURNEY_MICROS_MAX),
                    () -> seats.get(to).throttle().onSeen(from, cost)));
  }

  private final class Guest implements Lobby.Guest {
    private final int door;
    private final Claim claim;
    private final long sentMicros;
    private final LongConsumer onLetIn;

    Guest(int door, Claim claim, long sentMicros, LongConsumer onLetIn) {
      this.door = door;
      this.claim = claim;
      this.sentMicros = sentMicros;
      this.onLetIn = onLetIn;
    }

    @Override
    public Claim claim() {
      return claim;
    }

    @Override
    public boolean isGone() {
      return false;
    }

    @Override
    public boolean isCarriedElsewhere() {
      return false;
    }

    @Override
    public void letIn() {
      onLetIn.accept(world.nowMicros() - sentMicros);
      if (!claim.isLight()) {
        ship(door, claim.cost());
      }
    }

    @Override
    public void turnOut() {
      turnedOut.add(claim);
    }
  }
}
