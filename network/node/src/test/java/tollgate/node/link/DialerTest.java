package tollgate.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

class DialerTest implements Dialer.Links {
  private static final int SIZE = 1_000;
  private static final long SECOND = 1_000_000;

  private final World world = new World(3);
  private final Dialer dialer = new Dialer(new FakeLoop(world), world.random(), this, 0, SIZE);
  private final BitSet linked = new BitSet();
  private final BitSet down = new BitSet();
  private final List<Integer> dials = new ArrayList<>();
  private boolean busy;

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
    dialer.start();
    world.runFor(10 * Dialer.TICK_MICROS);
    assertThat(dials.size()).isBetween(1, 10 * Dialer.DIALS_PER_TICK_MAX);
    world.runFor(60 * SECOND);
    assertThat(dials).hasSize(SIZE - 1).doesNotHaveDuplicates().doesNotContain(0);
  }

  @Test
  void waitsForRoom() {
    busy = true;
    dialer.start();
    world.runFor(SECOND);
    assertThat(dials).isEmpty();
    busy = false;
    world.runFor(2 * SECOND);
    assertThat(linked.cardinality()).isEqualTo(SIZE - 1);
  }

  @Test
  void backsOffFromDeadPeersAndFindsThemSoonAfterTheyReturn() {
    down.set(1, 334);
    dialer.start();
    world.runFor(60 * SECOND);
    dials.clear();
    world.runFor(10 * SECOND);
    assertThat(dials.size()).isBetween(333, 10 * 333);
    down.clear();
    world.runFor(Dialer.RETRY_MICROS_MAX + Dialer.DEFERENCE_MICROS + SECOND);
    assertThat(linked.cardinality()).isEqualTo(SIZE - 1);
  }

  @Test
  void theCallerRedialsALostLinkAtOnceAndTheOtherSideLater() {
    dialer.start();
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

  @Override
  public boolean isLinked(int peer) {
    return linked.get(peer);
  }

  @Override
  public boolean canDial() {
    return !busy;
  }

  @Override
  public void dial(int peer) {
    dials.add(peer);
    world.after(
        1_000,
        () -> {
          linked.set(peer, !down.get(peer));
          dialer.onDialEnded(peer);
        });
  }
}
