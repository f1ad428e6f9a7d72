package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of what is still on its way must not fill the links. Times here are simulated. */
final class ThinLinksTest {
  private static final int PAYLOADS = 130;
  private static final int PAYLOAD_BYTES = 30_000;

  /** Two doors take it, of which one may be the leader. */
  @ParameterizedTest
  @CsvSource({"4, 0", "4, 1", "4, 2", "7, 0"})
  void aBurstIsServedInTwiceTheTimeThatSendingItTakes(int size, int firstDoor) {
    assertServedInTwiceTheTime(size, firstDoor, 500_000, 2_000);
  }

  /** In these, voters ask the leader for blocks that are on their way, and then ask again. */
  @ParameterizedTest
  @ValueSource(ints = {8, 14, 16})
  void soIsOneThatMakesVotersFetch(int firstDoor) {
    assertServedInTwiceTheTime(4, firstDoor, 500_000, 2_000 + 2_000 * (firstDoor / 4));
  }

  @Test
  void soIsOneOnThinnerLinks() {
    for (int firstDoor = 0; firstDoor < 8; firstDoor++) {
      assertServedInTwiceTheTime(4, firstDoor, 300_000, 2_000);
    }
  }

  private static void assertServedInTwiceTheTime(
      int size, int firstDoor, int uplinkBytes, long gapMicros) {
    Cluster cluster = new Cluster(firstDoor + 1, size, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(10, 2);
    cluster.uplinkBytes = uplinkBytes;
    int door = cluster.leader().index + firstDoor;
    for (int i = 0; i < PAYLOADS; i++) {
      cluster.get((door + i % 2) % size).submit(PAYLOAD_BYTES);
      cluster.world.runFor(gapMicros);
    }
    cluster.load(2, 10);
    cluster.assertAllServed();

    long sendingMs = 1_000L * PAYLOADS / 2 * PAYLOAD_BYTES * (size - 1) / cluster.uplinkBytes;
    assertThat(cluster.waitMs(1)).isLessThan(2 * sendingMs);
  }

  /** A marker is always on its way to it, though nothing queues. It must fetch one whole lane. */
  @Test
  void aFarValidatorUnderSteadyLoadIsSentWhatItAsksFor() {
    Cluster cluster = new Cluster(1, 4, Tuning.STANDARD);
    cluster.awaitReady();
    int leader = cluster.leader().index;
    int far = (leader + 2) % 4;
    int unlinked = (leader + 1) % 4;
    cluster.distanceMicros = member -> member == far ? 350_000 : 0;
    int[] doors = {leader, unlinked, (leader + 3) % 4};
    for (int i = 0; i < 600; i++) {
      if (i == 100) {
        cluster.isCut = (from, to) -> from == unlinked && to == far;
      }
      cluster.get(doors[i % 3]).submit(PAYLOAD_BYTES);
      cluster.world.runFor(SECOND / 30);
    }

    assertThat(cluster.get(far).executedHeight).isGreaterThan(cluster.height() - 100);
  }

  @Test
  void aBurstThatWasLostWithItsMarkersIsSentAgain() {
    Cluster cluster = new Cluster(1, 4, Tuning.STANDARD);
    cluster.awaitReady();
    Cluster.Member door = cluster.get((cluster.leader().index + 1) % 4);
    cluster.isCut = (from, _) -> from == door.index;
    for (int i = 0; i < 10; i++) {
      door.submit(PAYLOAD_BYTES);
    }
    cluster.world.runFor(3 * SECOND);
    cluster.isCut = (_, _) -> false;
    cluster.assertAllServed();

    assertThat(cluster.waitMs(1)).isLessThan(7_000);
  }
}
