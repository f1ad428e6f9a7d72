package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Trouble must not make the work that deepens it. Times here are simulated. */
final class StrainTest {
  private static final int SIZE = 120;

  private final Cluster cluster = new Cluster(1, SIZE, Tuning.STANDARD);

  @Test
  void aNetworkThatWaitsForItsQuorumAsksNoOneTwice() {
    List<Cluster.Member> late = cluster.members.subList(SIZE / 2, SIZE);
    late.forEach(member -> member.loop.kill());
    cluster.world.runFor(10 * SECOND);
    long asksAndAnswers = 2 * SIZE / 2;
    long reminders = 2 * 10 * 4;
    assertThat(cluster.links.framesSent() / cluster.live().size())
        .isLessThan(asksAndAnswers + reminders);

    late.forEach(Cluster.Member::start);
    cluster.awaitReady();
  }

  @Test
  void aChangeOfLeaderNeedsNoRoundFromAllToAll() {
    cluster.awaitReady();
    cluster.load(100, 1);
    cluster.assertAllServed();
    Cluster.Member leader = cluster.leader();
    long frames = cluster.links.framesSent();
    leader.loop.kill();
    cluster.world.runUntil(() -> cluster.leader() != leader, SECOND);
    assertThat(cluster.leader()).isNotSameAs(leader);
    assertThat((cluster.links.framesSent() - frames) / SIZE).isLessThan(SIZE / 2);
  }

  @Test
  void aLeaderIsReplacedEvenIfAllTheAggregatorsAreDown() {
    cluster.awaitReady();
    Cluster.Member leader = cluster.leader();
    Arrays.stream(Aggregators.of(cluster.terms(), SIZE, leader.consensus.status().view()))
        .forEach(aggregator -> cluster.get(aggregator).loop.kill());
    leader.loop.kill();
    cluster.load(100, 1);
    cluster.assertAllServed();
    assertThat(cluster.leader()).isNotSameAs(leader);
  }

  @Test
  void cutsSlowDownWhileCoresAreShortAndSpeedUpAfterwards() {
    Cluster slow = new Cluster(1, 16, Tuning.STANDARD, new Costs(3));
    slow.awaitReady();
    assertThat(cutsPerSecond(slow, 100)).isGreaterThan(17);
    assertThat(cutsPerSecond(slow, 2_000)).isLessThan(12);
    assertThat(cutsPerSecond(slow, 100)).isGreaterThan(17);
    slow.assertAllServed();
  }

  @Test
  void cutsSlowDownForAQuorumsCoresThoughTheLeadersHasRoom() {
    Cluster seven = new Cluster(1, 7, Tuning.STANDARD);
    seven.awaitReady();
    Cluster.Member leader = seven.leader();
    seven.get((leader.index + 1) % 7).seemingBusyShare = 1;
    seven.get((leader.index + 2) % 7).seemingBusyShare = 1;
    assertThat(cutsPerSecond(seven, 100)).isGreaterThan(17);
    seven.get((leader.index + 3) % 7).seemingBusyShare = 1;
    assertThat(cutsPerSecond(seven, 100)).isLessThan(7);
    seven.members.forEach(member -> member.seemingBusyShare = 0);
    assertThat(cutsPerSecond(seven, 100)).isGreaterThan(17);
    assertThat(seven.leader()).isSameAs(leader);
  }

  @Test
  void inASmallCommitteeTheySpeedUpWithinASecondOrSo() {
    Cluster four = new Cluster(1, 4, Tuning.STANDARD);
    four.awaitReady();
    for (int round = 0; round < 3; round++) {
      four.members.forEach(member -> member.seemingBusyShare = 1);
      four.load(100, 5);
      four.members.forEach(member -> member.seemingBusyShare = 0);
      four.load(100, 1);
      long height = four.height();
      four.load(100, 1);
      assertThat(four.height() - height).isGreaterThan(14);
    }
  }

  private static long cutsPerSecond(Cluster cluster, int rate) {
    cluster.load(rate, 5);
    long height = cluster.height();
    cluster.load(rate, 2);
    return (cluster.height() - height) / 2;
  }
}
