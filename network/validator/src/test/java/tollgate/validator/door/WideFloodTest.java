package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.validator.door.Doors.AVERAGE_BALANCE;
import static tollgate.validator.door.Doors.SECOND;
import static tollgate.validator.door.Traffic.PAYMENT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.validator.door.Doors.Order;

/**
 * Whole committees of doors under 10,000 hostile deployments a second, of the kinds, sizes and
 * bounds that {@code load --hostile} sends. Every honest deployment comes on a new connection,
 * which is the worst case for it. Costs are in microseconds of every validator's core.
 */
class WideFloodTest {
  private static final int SECONDS = 8;
  private static final int HOSTILE_PER_MS = 10;
  private static final int KEYS = 1_000;
  private static final int RECONNECTING = 0;

  /** What gets in is reckoned at these prices, so that the bounds do not move with the door's. */
  private static final long STEPS_PER_MICRO = 8;

  private static final long HARMFUL_STEPS_MAX = 800_000;

  /** Of 83 new programs and 25 payouts of 500 rows a second, which must have room. */
  private static final long HONEST_SHAPES_COST = 83 * 750 + 25 * 2_450;

  private interface Abuse {
    void send(int door, long source, int bytes);
  }

  /** A door cannot tell apart the three kinds that fail their check, or the two that pass. */
  private final List<Abuse> allKinds =
      List.of(
          this::junk,
          this::failing,
          this::failing,
          this::bloated,
          this::failing,
          this::bloated,
          this::longRun);

  private final long[] largeCost = new long[SECONDS];
  private final long[] dearCost = new long[SECONDS];
  private final long[] ordinaryCost = new long[SECONDS];
  private final List<Long> publisherWaitsMicros = new ArrayList<>();
  private Doors doors;
  private SplittableRandom random;
  private long startMicros;
  private long lastNewSource = 1_000_000;
  private int honestDenied;

  @ParameterizedTest
  @ValueSource(ints = {16, 300, 1000})
  void aFloodOfAllKindsCostsAFewHundredthsOfACoreWhateverTheCommitteesSize(int size) {
    open(size);
    flood(4, publishing(2_000), allKinds);

    assertBounds(250_000, 50_000, dearCost, ordinaryCost);
    assertThat(publisherWaitsMicros).hasSize(2).allMatch(wait -> wait < 4_000_000);
  }

  /** Nothing of this flood fails, so it is a customer's: its ordinary half is load. */
  @ParameterizedTest
  @ValueSource(ints = {4, RECONNECTING})
  void longRunsThatAreAllValidGetOnlyTheSpareRoom(int connections) {
    open(300);
    flood(connections, _ -> {}, List.of(this::longRun));

    assertBounds(600_000, HONEST_SHAPES_COST * 5 / 4, dearCost);
  }

  /** Its small ones are like any newcomer's, and so may have the room that there is. */
  @Test
  void aFloodThatReconnectsGetsFewLargeOnesInAndLeavesTheRestToAProvenSource() {
    open(300);
    long source = newSource();
    for (int i = 0; i < 2 * Connections.PROVEN_RECORD; i++) {
      submit(0, source, newPayer(), PAYMENT, _ -> {});
    }
    flood(
        RECONNECTING,
        ms -> {
          if (ms == 4_000) {
            publish(0, source, Traffic.newProgram(60_000));
          }
        },
        allKinds);

    assertBounds(300_000, 70_000, largeCost);
    assertThat(publisherWaitsMicros).singleElement().matches(wait -> wait < 3_000_000);
  }

  /** The bound of release 0.3.0, which counts ordinary ones too. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/floods-get-more-in.md",
      withExceptions = AssertionError.class)
  void longRunsCostATenthOfACoreInAll() {
    open(300);
    flood(4, _ -> {}, List.of(this::longRun));

    assertBounds(600_000, 100_000, dearCost, ordinaryCost);
  }

  /** The bound of release 0.3.0, which counts small ones too. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/floods-get-more-in.md",
      withExceptions = AssertionError.class)
  void aFloodThatReconnectsGetsFewOfAnySizeIn() {
    open(300);
    flood(RECONNECTING, _ -> {}, allKinds);

    assertBounds(300_000, 70_000, dearCost, ordinaryCost);
  }

  @Test
  void aLonePublisherOfTheDearestProgramWaitsUnderTwoSeconds() {
    open(300);
    for (int i = 0; i < 50; i++) {
      publish(i, newSource(), Traffic.newProgram(65_000) + Cost.ofSteps(Long.MAX_VALUE));
      doors.world.runFor(6_000_000);
    }

    assertThat(publisherWaitsMicros).hasSize(50).allMatch(wait -> wait < 2_000_000);
  }

  private void open(int size) {
    doors = new Doors(size, size, SECOND);
    random = doors.random;
    startMicros = doors.world.nowMicros();
  }

  /** The worst second is an early one. The mean is over the second half. */
  private void assertBounds(long worstSecond, long meanLater, long[]... parts) {
    long[] cost = new long[SECONDS];
    Arrays.setAll(cost, second -> Arrays.stream(parts).mapToLong(part -> part[second]).sum());
    String seconds = Arrays.deepToString(parts);
    assertThat(Arrays.stream(cost).max().orElseThrow()).as(seconds).isLessThan(worstSecond);
    assertThat(Arrays.stream(cost).skip(SECONDS / 2).average().orElseThrow())
        .as(seconds)
        .isLessThan((double) meanLater);
    assertThat(honestDenied).isZero();
  }

  private IntConsumer publishing(int bytes) {
    return ms -> {
      if (ms == 2_000 || ms == 4_000) {
        publish(anyDoor(), newSource(), Traffic.newProgram(bytes));
      }
    };
  }

  /** {@code connections} is the number to each door. */
  private void flood(int connections, IntConsumer eachMs, List<Abuse> abuses) {
    for (int ms = 0; ms < 1_000 * SECONDS; ms++) {
      for (int i = 0; i < HOSTILE_PER_MS; i++) {
        long source = connections == RECONNECTING ? newSource() : random.nextInt(connections);
        Abuse abuse = abuses.get(random.nextInt(abuses.size()));
        abuse.send(anyDoor(), source, 2048 << random.nextInt(6));
      }
      honestDenied +=
          doors.passes(anyDoor(), newSource(), order(newPayer(), PAYMENT).claim()) ? 0 : 1;
      eachMs.accept(ms);
      doors.world.runFor(1_000);
    }
  }

  private void junk(int door, long source, int bytes) {
    doors.junk(door, source);
  }

  private void failing(int door, long source, int bytes) {
    doors.offend(door, source, order(hostilePayer(), Traffic.newProgram(bytes)).claim());
  }

  /** A duplicate counts as a fresh one, though a real door often knows it. */
  private void bloated(int door, long source, int bytes) {
    abuse(door, source, Traffic.newProgram(bytes), 4L * bytes);
  }

  private void longRun(int door, long source, int bytes) {
    abuse(door, source, PAYMENT, random.nextBoolean() ? 4L << random.nextInt(8, 19) : 3);
  }

  private void abuse(int door, long source, long carryingCost, long steps) {
    long harm = carryingCost + Math.min(steps, HARMFUL_STEPS_MAX) / STEPS_PER_MICRO;
    submit(
        door,
        source,
        hostilePayer(),
        carryingCost + Cost.ofSteps(steps),
        cost -> {
          int second = (int) Math.min((now() - startMicros) / SECOND, SECONDS - 1);
          (cost > Cost.ORDINARY ? dearCost : ordinaryCost)[second] += harm;
          largeCost[second] += cost > Connections.SMALL_COST_MAX ? harm : 0;
        });
  }

  private void publish(int door, long source, long cost) {
    long sentMicros = now();
    submit(door, source, newPayer(), cost, _ -> publisherWaitsMicros.add(now() - sentMicros));
  }

  /** An ordinary one takes no spare room, so the other doors need not hear of it. */
  private void submit(int door, long source, Hash payer, long cost, LongConsumer onEntered) {
    Order order = order(payer, cost);
    if (order.claim().isDear()) {
      doors.submit(door, source, order, onEntered, () -> {}, () -> {});
    } else if (doors.passes(door, source, order.claim())) {
      onEntered.accept(cost);
    }
  }

  private Order order(Hash payer, long cost) {
    Claim claim = new Claim(new Hash(random.nextLong(), 1, 0, 0), payer, cost);
    return new Order(claim, AVERAGE_BALANCE, true);
  }

  private Hash hostilePayer() {
    return new Hash(1 + random.nextInt(KEYS), 0, 0, 0);
  }

  private Hash newPayer() {
    return new Hash(random.nextLong(), 2, 0, 0);
  }

  private long newSource() {
    return ++lastNewSource;
  }

  private int anyDoor() {
    return random.nextInt(doors.size());
  }

  private long now() {
    return doors.world.nowMicros();
  }
}
