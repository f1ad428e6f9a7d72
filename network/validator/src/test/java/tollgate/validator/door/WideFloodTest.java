package tollgate.validator.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;

/**
 * Whole committees of throttles under 10,000 hostile deployments a second, of the kinds, sizes and
 * bounds that {@code load --hostile} sends. Every honest deployment comes on a new connection,
 * which is the worst case for it. Costs are in microseconds of every validator's core.
 */
class WideFloodTest {
  private static final int SECONDS = 8;
  private static final int HOSTILE_PER_MS = 10;
  private static final int KEYS = 1_000;
  private static final int RECONNECTING = 0;
  private static final Hash TRANSFER = Hash.ofText("transfer");
  private static final Hash SLEEPER = Hash.ofText("sleeper");
  private static final Hash WAKER = Hash.ofText("waker");
  private static final long SMALL_COST = Cost.ofEntry(240, 1);

  private interface Abuse {
    void send(int door, long source, int bytes);
  }

  /** A throttle cannot tell apart the three kinds that fail their check, or the two that pass. */
  private final List<Abuse> allKinds =
      List.of(
          this::junk,
          this::failing,
          this::failing,
          this::bloated,
          this::failing,
          this::bloated,
          this::longRun);

  private final long[] dearCost = new long[SECONDS];
  private final long[] lightCost = new long[SECONDS];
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

    assertBounds(250_000, 50_000);
    assertThat(publisherWaitsMicros).hasSize(2).allMatch(wait -> wait < 4_000_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, RECONNECTING})
  void smallDeploymentsThatWakeLongRunsAreBoundedToo(int connections) {
    open(300);
    flood(connections, _ -> {}, List.of(this::longRun));

    assertBounds(600_000, 100_000);
  }

  @Test
  void aFloodThatReconnectsGetsTheNewcomersShareAndLeavesTheRestToAProvenSource() {
    open(300);
    long source = newSource();
    for (int i = 0; i < Manners.PROVEN_SCORE; i++) {
      doors.submit(0, transferFrom(source), _ -> {});
    }
    flood(
        RECONNECTING,
        ms -> {
          if (ms == 4_000) {
            doors.submit(0, newProgram(source, 60_000, 100), publisherWaitsMicros::add);
          }
        },
        allKinds);

    assertBounds(300_000, 70_000);
    assertThat(publisherWaitsMicros).singleElement().matches(wait -> wait < 3_000_000);
  }

  @Test
  void aLonePublisherOfTheDearestProgramWaitsUnderTwoSeconds() {
    open(300);
    for (int i = 0; i < 50; i++) {
      Claim dearest = newProgram(newSource(), 65_000, Long.MAX_VALUE);
      assertThat(doors.submit(i, dearest, publisherWaitsMicros::add)).isEmpty();
      doors.world.runFor(6_000_000);
    }

    assertThat(publisherWaitsMicros).hasSize(50).allMatch(wait -> wait < 2_000_000);
  }

  private void open(int size) {
    doors = new Doors(size, size);
    doors.makeFamiliar(TRANSFER);
    random = doors.world.random();
    startMicros = doors.world.nowMicros();
  }

  /** The worst second is an early one. The mean is over the second half. */
  private void assertBounds(long worstSecond, long meanLater) {
    long[] cost = new long[SECONDS];
    Arrays.setAll(cost, second -> dearCost[second] + lightCost[second]);
    String seconds = "dear " + Arrays.toString(dearCost) + ", light " + Arrays.toString(lightCost);
    assertThat(Arrays.stream(cost).max().orElseThrow()).as(seconds).isLessThan(worstSecond);
    assertThat(Arrays.stream(cost).skip(SECONDS / 2).average().orElseThrow())
        .as(seconds)
        .isLessThan((double) meanLater);
    assertThat(honestDenied).isZero();
  }

  private IntConsumer publishing(int bytes) {
    return ms -> {
      if (ms == 2_000 || ms == 4_000) {
        doors.submit(doors.any(), newProgram(newSource(), bytes, 100), publisherWaitsMicros::add);
      }
    };
  }

  /** {@code connections} is the number to each door. */
  private void flood(int connections, IntConsumer eachMs, List<Abuse> abuses) {
    for (int ms = 0; ms < 1_000 * SECONDS; ms++) {
      for (int i = 0; i < HOSTILE_PER_MS; i++) {
        long source = connections == RECONNECTING ? newSource() : random.nextInt(connections);
        Abuse abuse = abuses.get(random.nextInt(abuses.size()));
        abuse.send(doors.any(), source, 2048 << random.nextInt(6));
      }
      doors.submit(doors.any(), transferFrom(newSource()), _ -> {}).ifPresent(_ -> honestDenied++);
      eachMs.accept(ms);
      doors.world.runFor(1_000);
    }
  }

  private void junk(int door, long source, int bytes) {
    doors.junk(door, source);
  }

  private void failing(int door, long source, int bytes) {
    doors.offend(door, newProgram(source, bytes, 0));
  }

  /** A duplicate counts as a fresh one, though a real door often knows it. */
  private void bloated(int door, long source, int bytes) {
    submit(door, newProgram(source, bytes, 4L * bytes));
  }

  private void longRun(int door, long source, int bytes) {
    submit(
        door,
        random.nextBoolean()
            ? new Claim(source, payer(), SLEEPER, SMALL_COST, 4L << random.nextInt(8, 19), true)
            : new Claim(source, payer(), WAKER, SMALL_COST, 3, true));
  }

  private void submit(int door, Claim hostile) {
    long[] costs = hostile.isLight() ? lightCost : dearCost;
    doors.submit(
        door,
        hostile,
        _ -> {
          long second = (doors.world.nowMicros() - startMicros) / 1_000_000;
          costs[(int) Math.min(second, SECONDS - 1)] += hostile.cost();
        });
  }

  private Claim newProgram(long source, int bytes, long steps) {
    Hash program = new Hash(random.nextLong(), 1, 0, 0);
    return new Claim(source, payer(), program, Cost.withNewProgram(SMALL_COST, bytes), steps, true);
  }

  private static Claim transferFrom(long source) {
    return new Claim(source, Hash.ZERO, TRANSFER, SMALL_COST, 10, true);
  }

  private Hash payer() {
    return new Hash(1 + random.nextInt(KEYS), 0, 0, 0);
  }

  private long newSource() {
    return ++lastNewSource;
  }
}
