package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are simulated, so they are exact and the same on every machine. */
final class AgreementTest {
  private static Cluster ready(int size) {
    Cluster cluster = new Cluster(size, size, Tuning.STANDARD);
    cluster.awaitReady();
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 7, 16, 40})
  void ordersEveryPayloadOnce(int size) {
    Cluster cluster = ready(size);
    cluster.load(100, 3);
    cluster.assertAllServed();
    assertThat(cluster.waits).hasSize(300);
    assertThat(cluster.waitMs(0.99)).isLessThan(700);
  }

  @Test
  void aRemoteRegionNeverLeadsAndIsStillServed() {
    Tuning shortTerms = new Tuning(8, 5, 50_000, 20_000, 12).withRemoteRegions(Set.of("a"));
    Cluster cluster = new Cluster(1, 16, shortTerms);
    cluster.awaitReady();
    Set<Integer> leaders = new HashSet<>();
    for (int i = 0; i < 100; i++) {
      cluster.load(100, 0.1);
      leaders.add(cluster.leader().index);
    }
    cluster.assertAllServed();
    assertThat(leaders).hasSize(12).noneMatch(leader -> leader % 4 == 3);
  }

  @Test
  void anIdleNetworkCutsSoonerWhileTheApplicationHasWorkLeft() {
    Cluster cluster = ready(4);
    cluster.world.runFor(3 * SECOND);
    long idleHeight = cluster.height();
    cluster.world.runFor(2 * SECOND);
    long height = cluster.height();
    for (int i = 0; i < 4; i++) {
      cluster.members.forEach(member -> member.consensus.hurry());
      cluster.world.runFor(SECOND / 2);
    }
    assertThat(cluster.height() - height).isGreaterThan(2 * (height - idleHeight));
  }

  @Test
  void messagesPerValidatorDoNotGrowWithTheCommittee() {
    assertThat(framesPerValidator(160)).isLessThan(framesPerValidator(40) * 5 / 4);
  }

  private static long framesPerValidator(int size) {
    Cluster cluster = ready(size);
    long before = cluster.links.framesSent();
    cluster.load(800, 2);
    return (cluster.links.framesSent() - before) / size;
  }

  @Test
  void twoHundredAndOneOfThreeHundredFinalizeAndTwoHundredDoNot() {
    Cluster cluster = ready(300);
    for (int i = 0; i < 300; i++) {
      if (i % 4 == 0 || i < 32) {
        cluster.get(i).loop.kill();
      }
    }
    assertThat(cluster.live()).hasSize(201);
    cluster.load(200, 2);
    cluster.assertAllServed();
    cluster.measureFromNow();
    cluster.load(200, 1);
    cluster.assertAllServed();
    assertThat(cluster.waitMs(0.99)).isLessThan(800);

    cluster.live().getLast().loop.kill();
    cluster.world.runFor(SECOND);
    long height = cluster.height();
    cluster.world.runFor(3 * SECOND);
    assertThat(cluster.height()).isEqualTo(height);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void aSilentLeaderIsReplacedWithinTwoSeconds(int size) {
    Cluster cluster = ready(size);
    cluster.load(100, 1);
    Cluster.Member leader = cluster.leader();
    leader.loop.pause();
    cluster.world.runFor(SECOND / 2);
    long height = cluster.height();
    assertThat(cluster.world.runUntil(() -> cluster.height() > height, 3 * SECOND / 2)).isTrue();
    cluster.load(100, 1);
    leader.loop.resume();
    cluster.assertAllServed();
  }

  @Test
  void timeoutsStretchUntilANetworkWithRoundTripsOfSixSecondsMakesProgress() {
    Cluster cluster = ready(7);
    cluster.extraDelayMicros = 3 * SECOND;
    cluster.load(2, 180);
    assertThat(cluster.waits).hasSizeGreaterThan(100);
  }

  @Test
  void neitherHalfOfAnEvenSplitFinalizes() {
    Cluster cluster = ready(16);
    cluster.isCut = (from, to) -> from % 2 != to % 2;
    cluster.world.runFor(SECOND);
    long height = cluster.height();
    cluster.load(50, 15);
    assertThat(cluster.height()).isEqualTo(height);
    cluster.isCut = (_, _) -> false;
    cluster.assertAllServed();
  }

  @Test
  void resendingABacklogLeavesRoomInTheLinksForVotes() {
    Cluster cluster = ready(4);
    cluster.isCut = (from, to) -> from % 2 != to % 2;
    for (int i = 0; i < 8; i++) {
      cluster.get(0).submit(200_000);
    }
    cluster.world.runFor(SECOND);
    cluster.bytesSent = 0;
    cluster.world.runFor(20 * SECOND);
    int peers = 3;
    assertThat(cluster.bytesSent / 20 / peers).isLessThan(1_000_000);
    cluster.isCut = (_, _) -> false;
    cluster.assertAllServed();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3600, 3600})
  void oneBadClockDoesNotHaltANetworkThatNeedsEveryVote(long skewSeconds) {
    Cluster cluster = ready(7);
    List.of(5, 6).forEach(i -> cluster.get(i).loop.kill());
    cluster.get(2).loop.setClockSkewMicros(skewSeconds * SECOND);
    cluster.load(20, 10);
    cluster.assertAllServed();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void leadersMayAlsoChangeWithEveryView(int size) {
    Cluster cluster = new Cluster(1, size, new Tuning(1, 0, 50_000, 20_000, 12));
    cluster.awaitReady();
    cluster.get(1).loop.kill();
    cluster.load(100, 3);
    cluster.assertAllServed();
  }
}
