package tollgate.validator.door;

import static tollgate.validator.door.Doors.AVERAGE_BALANCE;
import static tollgate.validator.door.Doors.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import tollgate.codec.Hash;
import tollgate.validator.door.Doors.Order;

/** The shapes that {@code tollgate load} sends, by their costs and payers, at modelled doors. */
final class Traffic {
  static final int PEAK = 833;
  static final long PAYMENT = 125;

  /** All but strangers share one connection to each door. */
  private static final long SOURCE = 0;

  /** From then on a client says that it is retrying. */
  private static final int SETBACKS_OF_A_RETRY = 2;

  /** {@code -Dtollgate.doors=N} gives every test of the doors other random numbers. */
  private static final long OTHER_SEEDS = 1_000 * Long.getLong("tollgate.doors", 0);

  private static final int USERS = 40_000;
  private static final int COMPANIES = 64;
  private static final long PATIENCE_MICROS = 30 * SECOND;
  private static final long STEP_MICROS = 1_000;

  /** One kind of sender, and what became of all that it sent. */
  static final class Flow {
    private final List<Long> waitsMicros = new ArrayList<>();
    private final long[] costBySecond = new long[120];
    private int perSecond;
    private Runnable sendOne;
    private int sent;
    private int setbacksOfARetry = SETBACKS_OF_A_RETRY;

    /** As the clients of release 0.5.0 do, and any that cheats. */
    Flow neverMarkingRetries() {
      setbacksOfARetry = Integer.MAX_VALUE;
      return this;
    }

    void stop() {
      perSecond = 0;
    }

    /** What has no receipt waits for ever. */
    long waitMicros(double quantile) {
      int place = Math.min(sent - 1, (int) (quantile * sent));
      return waitsMicros.stream().sorted().skip(place).findFirst().orElse(Long.MAX_VALUE);
    }

    /** The mean cost that it got into lanes in each of these seconds. */
    long costPerSecond(int from, int to) {
      return Arrays.stream(costBySecond, from, to).sum() / (to - from);
    }
  }

  final Doors doors;
  private final List<Flow> flows = new ArrayList<>();
  private final long startMicros;
  private long ids;

  Traffic(long seed, int size, long costPerSecond) {
    doors = new Doors(seed + OTHER_SEEDS, size, costPerSecond);
    startMicros = doors.world.nowMicros();
  }

  /** The busiest user sends one in forty, and one deployment in ten is nearly dear. */
  Flow freight(int perSecond) {
    return honest(
        perSecond,
        () -> {
          long user = (long) Math.pow(0.87 + 7.46 * doors.random.nextDouble(), 5);
          long cost = doors.random.nextInt(10) == 0 ? doors.random.nextLong(230, 320) : 150;
          return order(key(0, user), cost, AVERAGE_BALANCE, doors.random.nextInt(40) > 0);
        });
  }

  /** They are nearly empty, pay their own fuel, and have two in three spends refused. */
  Flow companies(int perSecond) {
    return honest(
        perSecond,
        () -> order(key(1, skewed(COMPANIES)), PAYMENT, 50_000, doors.random.nextInt(3) == 0));
  }

  Flow backend(int perSecond) {
    return honest(perSecond, () -> order(key(2, 0), PAYMENT, AVERAGE_BALANCE, true));
  }

  Flow newPrograms(int perSecond) {
    return honest(perSecond, () -> fromAnyUser(newProgram(doors.random.nextInt(1024, 6144))));
  }

  Flow longPayouts(int perSecond) {
    return fromAnyUser(perSecond, 3_400);
  }

  Flow occasionalPayments(int perSecond) {
    return fromAnyUser(perSecond, PAYMENT);
  }

  Flow fromAnyUser(int perSecond, long cost) {
    return honest(perSecond, () -> fromAnyUser(cost));
  }

  /** Auctions, say, from any user, or all from one. */
  Flow openings(int perSecond, int users) {
    return honest(
        perSecond,
        () -> {
          Claim claim = new Claim(key(9, ++ids), key(0, doors.random.nextInt(users)), 200, true);
          return new Order(claim, AVERAGE_BALANCE, true);
        });
  }

  /** New programs of 2 to 64 KiB, whose fuel is four steps for each byte. */
  Flow bloated(int perSecond, int keys) {
    return hostile(
        perSecond,
        () -> {
          int bytes = 2048 << doors.random.nextInt(6);
          return order(
              hostileKey(keys),
              newProgram(bytes) + Cost.ofSteps(4L * bytes),
              AVERAGE_BALANCE,
              true);
        });
  }

  /** All are dear. Ordinary ones that run and pay are load like any other. */
  Flow longRuns(int perSecond, int keys) {
    return hostile(
        perSecond,
        () -> {
          long cost = PAYMENT + (1L << doors.random.nextInt(9, 17));
          return order(hostileKey(keys), cost, AVERAGE_BALANCE, true);
        });
  }

  Flow payments(int perSecond, int keys, long balance, boolean runs) {
    return hostile(perSecond, () -> order(hostileKey(keys), PAYMENT, balance, runs));
  }

  /** Each on a new connection: half are payments, and half are runs that are past any share. */
  Flow validStrangers(int perSecond) {
    return start(
        new Flow(),
        perSecond,
        () -> {
          long cost = doors.random.nextBoolean() ? PAYMENT : 5_000;
          Order order = order(hostileKey(USERS), cost, AVERAGE_BALANCE, true);
          doors.submit(anyDoor(), ids, order, _ -> {}, () -> {}, () -> {});
        });
  }

  /** One great balance moves to a fresh key twice a second, whose spends are all refused. */
  Flow passedBalance(int perSecond) {
    long balance = 1_000 * AVERAGE_BALANCE;
    long[] holder = {-1};
    return hostile(
        perSecond,
        () -> {
          long hop = 2 * elapsedMicros() / SECOND;
          if (hop != holder[0]) {
            holder[0] = hop;
            doors.credit(key(4, hop), balance);
          }
          return order(key(4, hop), PAYMENT, balance, false);
        });
  }

  /** Each payment goes to every door at once. */
  Flow copies(int perSecond, int keys) {
    Flow flow = new Flow();
    return start(
        flow,
        perSecond / doors.size(),
        () -> {
          Order order = order(hostileKey(keys), PAYMENT, AVERAGE_BALANCE, true);
          for (int door = 0; door < doors.size(); door++) {
            doors.submit(door, SOURCE, order, cost -> count(flow, cost), () -> {}, () -> {});
          }
        });
  }

  /** Lanes that ship new programs from fresh keys, and ask no door. */
  Flow liars(int perSecond, int lanes, long cost) {
    return start(
        new Flow(),
        perSecond,
        () ->
            doors.ship(
                doors.size() - 1 - doors.random.nextInt(lanes),
                order(key(5, ids), cost, 0, false),
                () -> {}));
  }

  void run(int seconds) {
    for (long step = 0; step < seconds * SECOND / STEP_MICROS; step++) {
      for (Flow flow : flows) {
        long due = (step + 1) * flow.perSecond / 1000 - step * flow.perSecond / 1000;
        for (int i = 0; i < due; i++) {
          flow.sent++;
          flow.sendOne.run();
        }
      }
      doors.world.runFor(STEP_MICROS);
    }
  }

  /** Stops all senders, and lets what is under way end. */
  void finish() {
    flows.forEach(Flow::stop);
    doors.world.runFor(PATIENCE_MICROS);
  }

  /** A few doors are far busier than the rest. A client that is turned away tries any other. */
  private Flow honest(int perSecond, Supplier<Order> next) {
    Flow flow = new Flow();
    return start(
        flow, perSecond, () -> deliver(flow, next.get(), skewed(doors.size()), elapsedMicros(), 0));
  }

  private void deliver(Flow flow, Order order, int door, long sentMicros, int setbacks) {
    Runnable onDenied =
        () -> {
          if (elapsedMicros() - sentMicros < PATIENCE_MICROS) {
            long pauseMicros = Math.min(SECOND, 25_000L << Math.min(setbacks, 10));
            doors.world.after(
                doors.random.nextLong(pauseMicros / 2, 3 * pauseMicros / 2),
                () -> deliver(flow, order, anyDoor(), sentMicros, setbacks + 1));
          }
        };
    if (setbacks >= flow.setbacksOfARetry) {
      doors.markAsRetry(door, order.claim());
    }
    doors.submit(
        door,
        SOURCE,
        order,
        cost -> count(flow, cost),
        () -> flow.waitsMicros.add(elapsedMicros() - sentMicros),
        onDenied);
  }

  private Flow hostile(int perSecond, Supplier<Order> next) {
    Flow flow = new Flow();
    return start(
        flow,
        perSecond,
        () ->
            doors.submit(
                anyDoor(), SOURCE, next.get(), cost -> count(flow, cost), () -> {}, () -> {}));
  }

  private Flow start(Flow flow, int perSecond, Runnable sendOne) {
    flow.perSecond = perSecond;
    flow.sendOne = sendOne;
    flows.add(flow);
    return flow;
  }

  private void count(Flow flow, long cost) {
    flow.costBySecond[(int) (elapsedMicros() / SECOND)] += cost;
  }

  private Order fromAnyUser(long cost) {
    return order(key(0, doors.random.nextInt(USERS)), cost, AVERAGE_BALANCE, true);
  }

  private Order order(Hash payer, long cost, long balance, boolean runs) {
    return new Order(new Claim(key(9, ++ids), payer, cost), balance, runs);
  }

  static long newProgram(int bytes) {
    return PAYMENT + Cost.ofProgram(bytes);
  }

  private Hash hostileKey(int keys) {
    return key(3, doors.random.nextInt(keys));
  }

  private static Hash key(long kind, long number) {
    return new Hash(number * 0x9E3779B97F4A7C15L + kind, kind, 0, 0);
  }

  private int skewed(int size) {
    return (int) Math.pow(size + 1, doors.random.nextDouble()) - 1;
  }

  private int anyDoor() {
    return doors.random.nextInt(doors.size());
  }

  private long elapsedMicros() {
    return doors.world.nowMicros() - startMicros;
  }
}
