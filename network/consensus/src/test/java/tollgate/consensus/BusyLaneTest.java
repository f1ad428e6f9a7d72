package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import org.junit.jupiter.api.Test;

/** Among so many lanes that all have slowed down. Times here are simulated. */
final class BusyLaneTest {
  private static final int SIZE = 96;
  private static final int STEPS_PER_SECOND = 1_000;

  private final Cluster cluster = new Cluster(1, SIZE, Tuning.STANDARD);

  @Test
  void aLaneWithFarMoreLoadMakesMoreBlocksButNoMoreThanOneABundle() {
    cluster.awaitReady();
    offer(3);
    long busy = blocksOf(0);
    long quiet = blocksOf(1);
    offer(1);
    busy = blocksOf(0) - busy;
    quiet = blocksOf(1) - quiet;

    assertThat(busy).isBetween(3 * quiet / 2, SECOND / Tuning.STANDARD.bundleMicros() + 1);
    cluster.assertAllServed();
  }

  /** The first lane gets 1,000 deployments a second, and each of the others 40. */
  private void offer(int seconds) {
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      for (int lane = 0; lane < SIZE; lane++) {
        if (lane == 0 || (step + lane) % 25 == 0) {
          cluster.get(lane).submit(Costs.DEPLOYMENT_BYTES);
        }
      }
      cluster.world.runFor(SECOND / STEPS_PER_SECOND);
    }
  }

  private long blocksOf(int lane) {
    return cluster.get(lane).consensus.status().counters().getOrDefault("block_to_cut_count", 0L);
  }
}
