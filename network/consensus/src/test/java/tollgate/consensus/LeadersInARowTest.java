package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import org.junit.jupiter.api.Test;

/** Times here are simulated. */
final class LeadersInARowTest {
  @Test
  void finalityResumesInFiveSecondsThoughTheNextThirdOfTheLeadersAreSilent() {
    Cluster cluster = new Cluster(1, 100, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(20, 2);
    Outage outage = new Outage(cluster, 20);
    outage.takeLeaders(cluster.committee.faultsMax());
    cluster.seemAllLinked = true;
    assertThat(outage.watch(8).firstMicros()).isLessThan(5 * SECOND);
  }
}
