package tollgate.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

class DialerTest implements Dialer.Links {
  private static final int SIZE = 1_000;
  private static final int NEAR_END = 251;
  private static final long SECOND = 1_000_000;

  private final World world = new World(3);
  private final FakeLoop loop = new FakeLoop(world);
  private final Dialer dialer = new Dialer(loop, world.random(), new DialPace(loop), this, 0, SIZE);
  private final BitSet linked = new BitSet();
  private final BitSet down = new BitSet();
  private final List<Integer> dials = new ArrayList<>();
  private long handshakeMicros = 1_000;
  private long failureMicros = 1_000;

  /** Each handshake takes this long of something that all share. */
  private long crowdingMicros;

  private long uncrowdedMicros;
  private long slowestMicros;

  @Test
  void eachPairHasOneCallerAndTheWorkIsShared() {
    for (int member : List.of(0, 1, 500, 999)) {
      List<Integer> others = IntStream.range(0, SIZE).filter(i -> i != member).boxed().toList();
      assertThat(others).allMatch(i -> Dialer.isCaller(member, i) != Dialer.isCaller(i, member));
      assertThat(others.stream().filter(i -> Dialer.isCaller(member, i)).count())
          .isBetween(499L, 500L);
    }
  }

  @Test
  void dialsEveryoneOnceAtAPaceAndThenRests() {
    start();
    world.runFor(10 * Dialer.TICK_MICROS);
    assertThat(dials.size()).isBetween(1, 10 * Dialer.DIALS_PER_TICK_MAX);
    world.runFor(60 * SECOND);
    assertThat(dials).hasSize(SIZE - 1).doesNotHaveDuplicates().doesNotContain(0);
    assertThat(dials.subList(0, 499)).allMatch(peer -> Dialer.isCaller(0, peer));
    assertThat(dials.subList(333, 499)).allMatch(peer -> peer >= NEAR_END);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 50})
  void aCrowdedNetworkIsKeptBusyButNotFlooded(int handshakesPerSecond) {
    crowdingMicros = SECOND / handshakesPerSecond;
    start();
    world.runFor(SIZE * crowdingMicros + SECOND);
    assertThat(linked.cardinality()).isEqualTo(SIZE - 1);
    assertThat(slowestMicros).isLessThan(5 * SECOND);
  }

  @Test
  void aSilentThirdDoesNotHoldUpTheRestOverTheWidestDistance() {
    down.set(1, 334);
    failureMicros = 60 * SECOND;
    handshakeMicros = 3 * 237_000;
    start();
    world.runFor(20 * SECOND);
    assertThat(linked.cardinality()).isEqualTo(SIZE - 1 - down.cardinality());
  }

  @ParameterizedTest
  @ValueSource(ints = {99, 333, 999})
  void theRateOfDialsDoesNotGrowWithThePeersThatAreDown(int count) {
    down.set(1, count + 1);
    start();
    world.runFor(60 * SECOND);
    dials.clear();
    world.runFor(100 * SECOND);
    assertThat(dials.size()).isLessThanOrEqualTo(100 * DialPace.RETRIES_PER_SECOND + 1);
    assertThat(Set.copyOf(dials)).hasSize(count);
  }

  @Test
  void findsAllSoonAfterAPartitionHealsThoughOthersStayDown() {
    down.set(1, 501);
    start();
    world.runFor(60 * SECOND);
    down.clear(1, 334);
    world.runFor(Dialer.RETRY_MICROS_MAX + Dialer.DEFERENCE_MICROS + SECOND);
    assertThat(linked.cardinality()).isEqualTo(SIZE - 1 - down.cardinality());
  }

  @Test
  void theCallerRedialsALostLinkAtOnceAndTheOtherSideLater() {
    down.set(500, SIZE);
    start();
    world.runFor(10 * SECOND);
    for (int peer : List.of(1, 2)) {
      linked.clear(peer);
      dialer.onUnlinked(peer, 10 * SECOND);
    }
    world.runFor(Dialer.RETRY_MICROS_MIN + Dialer.TICK_MICROS);
    assertThat(List.of(linked.get(1), linked.get(2))).containsExactly(false, true);
    world.runFor(Dialer.DEFERENCE_MICROS);
    assertThat(linked.get(1)).isTrue();
  }

  private void start() {
    dialer.start(IntStream.range(1, SIZE), peer -> peer < NEAR_END);
  }

  @Override
  public boolean isLinked(int peer) {
    return linked.get(peer);
  }

  @Override
  public void dial(int peer) {
    dials.add(peer);
    uncrowdedMicros = Math.max(uncrowdedMicros, world.nowMicros()) + crowdingMicros;
    long micros = uncrowdedMicros - world.nowMicros() + handshakeMicros;
    slowestMicros = Math.max(slowestMicros, micros);
    world.after(
        down.get(peer) ? failureMicros : micros,
        () -> {
          linked.set(peer, !down.get(peer));
          dialer.onDialEnded(peer);
        });
  }
}
