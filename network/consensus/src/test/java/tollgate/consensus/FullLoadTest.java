package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * 10,000 a second on uneven machines of two cores, from which hosts steal. It is {@link Forecast}'s
 * model, with fewer validators. Times here are simulated.
 */
@Execution(ExecutionMode.SAME_THREAD) // Several such clusters do not fit in the heap.
final class FullLoadTest {
  private static final int SIZE = 48;
  private static final int PER_SECOND = 10_000;
  private static final int SECONDS = 3;

  private final Costs costs = new Costs(1);

  @Test
  void isCarriedWhenEveryVoteIsNeeded() {
    assertThat(loaded("kill-east").waitMs(0.99)).isLessThan(2_000);
  }

  @Test
  void isCarriedWhileAThirdPassNothingOn() {
    assertThat(loaded("mute").waitMs(0.99)).isLessThan(2_000);
  }

  @Test
  void isCarriedInOrdinaryPackets() {
    costs.packets = new Tcp.Packets(1_500, 0.001);

    assertThat(loaded("none").waitMs(0.99)).isLessThan(1_000);
  }

  private Cluster loaded(String fault) {
    costs.machines = new Machine.Kind(2, 1.5, 0.04, 0.3, 0.04);
    Cluster cluster =
        new Cluster(1, SIZE, Tuning.STANDARD.withRemoteRegions(Set.of("a", "e")), costs);
    cluster.capacity = 2;
    cluster.awaitReady();
    cluster.load(PER_SECOND, 1);
    new Outage(cluster, PER_SECOND).begin(fault);
    cluster.load(PER_SECOND, SECONDS);
    cluster.measureFromNow();
    cluster.load(PER_SECOND, SECONDS);
    cluster.assertAllServed();
    assertThat(cluster.waits).hasSize(PER_SECOND * SECONDS);
    return cluster;
  }
}
