package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.consensus.Message.Blocks;

/** Blocks that are too large to go with cuts, among liars. Times here are simulated. */
@Execution(ExecutionMode.SAME_THREAD) // Several such clusters do not fit in the heap.
final class CrewsTest {
  private static final int SIZE = 128;
  private static final int PER_SECOND = 100;
  private static final int SECONDS = 4;

  private static final Tuning TUNING = Tuning.STANDARD.withRemoteRegions(Set.of("a", "e"));

  private Cluster cluster = new Cluster(1, SIZE, TUNING);
  private long skipsAtStart;

  @Test
  void withNoFaultEachIsSentABlockLittleMoreThanOnce() {
    long[] copies = {0};
    cluster.loss =
        (_, _, message) -> {
          copies[0] += message instanceof Blocks it ? it.blocks().size() : 0;
          return false;
        };
    offer();

    assertThat(copies[0]).isLessThan(PER_SECOND * SECONDS * SIZE * 6 / 5);
    assertThat(total("block_fetches") + total("bundles_stood_in_for")).isZero();
  }

  @ParameterizedTest
  @MethodSource(Seeds.TWELVE)
  void aThirdThatPassNothingOnDelayFewBlocks(long seed) {
    cluster = new Cluster(seed, SIZE, TUNING);
    offerBesideAMuteThird();

    assertAllGoesOn();
    assertThat(cluster.waitMs(0.99)).isLessThan(750);
  }

  /** How many depends on the draw: more where half of one region is mute. */
  @Test
  void andCostFewFetches() {
    offerBesideAMuteThird();

    assertThat(total("block_fetches")).isLessThan(10 * SIZE);
  }

  private void offerBesideAMuteThird() {
    cluster.awaitReady();
    Outage outage = new Outage(cluster, 0);
    outage.mute(outage.minority());
    offer();
  }

  @Test
  void aThirdThatWriteOnlyToTheirCrewsAndTheLeaderStopNoOne() {
    lie("hoard");
    offer();

    assertAllGoesOn();
  }

  /** A crew fails only if its first member lies, and not if any does. */
  @Test
  void norDoThoseThatAtOnceTellTheirCrewsToStandDown() {

    lie("echo");

    offer();

    assertAllGoesOn();
  }

  @Test
  void norDoLanesThatWriteOnlyToTheLeadersRegion() {
    lie("lure");
    offer();

    assertAllGoesOn();
  }

  @Test
  void peersThatKnowNoCrewsGetAndForwardBlocks() {
    cluster.understands = (peer, kind) -> peer % 3 == 0 || kind < Blocks.TO_CREW_TAG;
    offer();

    assertThat(total("block_fetches") + total("blocks_resent")).isZero();
  }

  private void lie(String name) {
    cluster.awaitReady();
    new Outage(cluster, 0).begin(name);
  }

  private void assertAllGoesOn() {
    assertThat(cluster.waitMs(0.9)).isLessThan(750);
    assertThat(cluster.waitMs(0.99)).isLessThan(1_200);
    assertThat(total("skip_votes")).isEqualTo(skipsAtStart);
  }

  private void offer() {
    cluster.awaitReady();
    cluster.world.runFor(SECOND);
    skipsAtStart = total("skip_votes");
    for (int i = 0; i < PER_SECOND * SECONDS; i++) {
      cluster.get(cluster.world.random().nextInt(SIZE)).submit(5 << 10);
      cluster.world.runFor(SECOND / PER_SECOND);
    }
    cluster.assertAllServed();
  }

  private long total(String counter) {
    return cluster.members.stream()
        .mapToLong(it -> it.consensus.status().counters().getOrDefault(counter, 0L))
        .sum();
  }
}
