package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UnrunTest {
  private final Cluster cluster = new Cluster(1, 7, Tuning.STANDARD);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaneThatHasFilledTheQueueWaitsAndTheOthersGoOn(boolean doesLeaderLie) {
    cluster.awaitReady();
    Cluster.Member leader = cluster.leader();
    leader.isReckless = doesLeaderLie;
    int full = (leader.index + 3) % 7;
    cluster.queuedBytes = Map.of(full, Allowance.POOL_BYTES);

    cluster.load(100, 10);

    assertThat(cluster.waits).hasSizeGreaterThan(400).noneMatch(it -> it.member() == full);
    assertThat(cluster.leader().index != leader.index).isEqualTo(doesLeaderLie);
    cluster.queuedBytes = Map.of();
    cluster.assertAllServed();
  }

  /** The cluster fails on a final block after the last cut. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underLoadNoBlockIsFinalAfterAnEpochsLastCut(boolean doesLeaderLie) {
    cluster.awaitReady();
    cluster.leader().isReckless = doesLeaderLie;
    cluster.endsEpoch = block -> block.lane() == 0 && block.id().sequence() == 50;

    cluster.load(1_000, 4);

    assertThat(cluster.members).allMatch(it -> it.hasEnded);
  }
}
