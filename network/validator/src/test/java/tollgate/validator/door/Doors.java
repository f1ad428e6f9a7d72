package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.validator.metrics.Metrics;

/**
 * A whole committee's real gates, before a model of the rest: blocks take a journey to the other
 * doors, and then queue for one core that gets through a fixed cost each second.
 */
final class Doors {
  static final long SECOND = 1_000_000;
  static final long AVERAGE_BALANCE = 1_000_000_000;

  /** What a deployment waits when nothing is ahead of it, at the most. */
  static final long QUIET_WAIT_MICROS = 450_000;

  private static final long CUT_MICROS = 50_000;
  private static final long ORDERING_MICROS = 300_000;
  private static final long CERTIFYING_MICROS = 100_000;

  /** The part of ordering that follows a cut's proposal: all but a block's mean journey. */
  private static final long ROUND_MICROS = 160_000;

  /** Bundling, the wire and the check, by how far apart two doors' regions are. */
  private static final long[] JOURNEY_MICROS = {40_000, 110_000, 160_000, 250_000};

  /**
   * A deployment and its fate.
   *
   * @param balance its payer's
   * @param runs false if the merge will refuse it
   */
  record Order(Claim claim, long balance, boolean runs) {}

  private record Entered(Order order, long atMicros, Runnable onReceipt) {}

  final World world;
  final SplittableRandom random;

  /** The longest that an entry has waited from its lane to its cut. */
  long longestQueueMicros;

  /** How much longer than usual each vote takes. Ordering has two, and certifying one. */
  long voteDelayMicros;

  private final long costPerSecond;
  private final List<Gate> gates;
  private final Queue<Entered> ordered = new ArrayDeque<>();
  private final Set<Hash> judged = new HashSet<>();
  private long height;
  private long workLeft;

  Doors(long seed, int size, long costPerSecond) {
    this.world = new World(seed);
    this.random = world.random();
    this.costPerSecond = costPerSecond;
    Host host = new Host(new FakeLoop(world), null, null, random);
    gates =
        IntStream.range(0, size)
            .mapToObj(i -> new Gate(host, i, size, () -> 0, new Metrics()))
            .toList();
    gates.forEach(gate -> gate.shares.setAverageBalance(AVERAGE_BALANCE));
    world.after(CUT_MICROS, this::runCut);
  }

  int size() {
    return gates.size();
  }

  /** The core does nothing for so long, as in a long collection. */
  void stall(long micros) {
    workLeft -= costPerSecond * micros / SECOND;
  }

  /** Tells every door that a purse has just been paid. */
  void credit(Hash purse, long tokens) {
    gates.forEach(gate -> gate.shares.onReceived(purse, tokens));
  }

  /** {@code onEntered} hears what the entry costs. Then one of the other two is run. */
  void submit(
      int door,
      long source,
      Order order,
      LongConsumer onEntered,
      Runnable onReceipt,
      Runnable onDenied) {
    Gate gate = gates.get(door);
    Claim claim = order.claim();
    long sentMicros = world.nowMicros();
    Runnable enter =
        () -> {
          if (gate.isUnderWay(claim.id()) || judged.contains(claim.id())) {
            return;
          } else if (gate.denialOf(claim, source, world.nowMicros() - sentMicros).isPresent()) {
            onDenied.run();
          } else {
            onEntered.accept(claim.cost());
            ship(door, order, onReceipt);
          }
        };
    if (!passes(door, source, claim)) {
      onDenied.run();
      return;
    }
    gate.shares.onBalance(claim.payer(), order.balance());
    gate.pause(claim, source, enter, enter);
  }

  /** Its sender says that it is a retry. */
  void markAsRetry(int door, Claim claim) {
    gates.get(door).holdBackAsRetry(claim.id());
  }

  /** Whether a valid deployment is checked. No more follows from this alone. */
  boolean passes(int door, long source, Claim claim) {
    boolean isChecked = getsChecked(gates.get(door), source, claim);
    if (isChecked) {
      gates.get(door).connections.onPassed(source, claim.cost());
    }
    return isChecked;
  }

  /** Sends bytes that are no deployment. */
  void junk(int door, long source) {
    gates.get(door).connections.onFailed(source);
  }

  /** Sends a deployment that fails its check, if it gets one. */
  void offend(int door, long source, Claim claim) {
    if (getsChecked(gates.get(door), source, claim)) {
      junk(door, source);
    }
  }

  private static boolean getsChecked(Gate gate, long source, Claim claim) {
    return gate.connections.grantsCheck(source, claim.cost())
        && gate.denialOf(claim, source, 0).isEmpty();
  }

  /** Puts an entry in a lane whatever its door says, as a liar can. */
  void ship(int from, Order order, Runnable onReceipt) {
    gates.get(from).onEntered(order.claim(), from);
    ordered.add(new Entered(order, world.nowMicros(), onReceipt));
    int regions = JOURNEY_MICROS.length;
    for (int distance = 0; distance < regions; distance++) {
      int region = (from + distance) % regions;
      world.after(
          JOURNEY_MICROS[distance],
          () -> {
            for (int to = region; to < size(); to += regions) {
              if (to != from) {
                gates.get(to).onEntered(order.claim(), from);
              }
            }
          });
    }
  }

  private void runCut() {
    world.after(CUT_MICROS, this::runCut);
    long thisHeight = ++height;
    workLeft = Math.min(0, workLeft) + costPerSecond * CUT_MICROS / SECOND;
    List<Entered> cut = new ArrayList<>();
    while (workLeft > 0
        && !ordered.isEmpty()
        && ordered.element().atMicros() + orderingMicros() <= world.nowMicros()) {
      cut.add(ordered.remove());
      judged.add(cut.getLast().order().claim().id());
      longestQueueMicros =
          Math.max(longestQueueMicros, world.nowMicros() - cut.getLast().atMicros());
      workLeft -= cut.getLast().order().claim().cost();
    }
    for (Gate gate : gates) {
      gate.backlog.onRound(ROUND_MICROS + 2 * voteDelayMicros);
      cut.forEach(entered -> execute(gate, entered, thisHeight));
    }
    world.after(
        CERTIFYING_MICROS + voteDelayMicros,
        () -> {
          gates.forEach(gate -> gate.onCertified(thisHeight));
          cut.forEach(entered -> entered.onReceipt().run());
        });
  }

  private long orderingMicros() {
    return ORDERING_MICROS + 2 * voteDelayMicros;
  }

  private void execute(Gate gate, Entered entered, long height) {
    Order order = entered.order();
    gate.onExecuted(order.claim().id(), height, entered.atMicros() + orderingMicros() + CUT_MICROS)
        .ifPresent(
            claim -> {
              gate.shares.onJudged(claim, order.runs());
              if (claim.isDear() || !order.runs()) {
                gate.shares.onBalance(claim.payer(), order.balance());
              }
            });
  }
}
