package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A block of 2,000 deployments, at the freight workload's mean of 312 bytes. */
final class LargeBlockTest {
  private static final int PAYLOAD_BYTES = 2_000 * 312;

  private final Cluster cluster = new Cluster(1, 40, Tuning.STANDARD);

  @Test
  void isOrderedAmongSmallOnesWithNoResending() {
    cluster.awaitReady();
    cluster.load(200, 1);
    cluster.measureFromNow();
    for (int door = 30; door < 34; door++) {
      cluster.get(door).submit(PAYLOAD_BYTES);
      cluster.load(200, 0.5);
    }
    cluster.assertAllServed();
    assertThat(cluster.waitMs(1)).isLessThan(800);
    assertThat(cluster.members)
        .allSatisfy(
            it -> assertThat(it.consensus.status().counters()).doesNotContainKey("blocks_resent"));
  }
}
