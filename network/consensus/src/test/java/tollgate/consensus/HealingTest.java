package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A validator that was cut off comes back with a lane full of blocks. Times here are simulated. */
final class HealingTest {
  private static final int SIZE = 13;
  private static final int RATE = 800;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void newPayloadsDoNotQueueBehindThoseThatWerePassedOver(long seed) {
    Cluster cluster = new Cluster(seed, SIZE, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(RATE, 1);
    Cluster.Member victim = cluster.get(cluster.leader().index == 1 ? 2 : 1);
    cluster.isCut = (from, to) -> from == victim.index || to == victim.index;
    cluster.load(RATE, 5);

    cluster.isCut = (_, _) -> false;
    cluster.load(RATE, 1);
    cluster.measureFromNow();
    cluster.load(RATE, 3);
    cluster.assertAllServed();

    assertThat(victim.consensus.status().counters().get("blocks_passed_over")).isGreaterThan(50);
    assertThat(cluster.waitMs(0.99)).isLessThan(700);
  }
}
