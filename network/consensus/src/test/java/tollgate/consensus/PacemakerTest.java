package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who leads, and for how long. Times here are simulated. */
final class PacemakerTest {
  @ParameterizedTest
  @CsvSource({"4, 100, 850", "16, 100, 850", "16, 100, 280", "16, 1, 850"})
  void aLeaderThatStuttersIsReplacedWithinTwoSeconds(int size, int rate, int pauseMs) {
    Cluster cluster = busy(size, rate);
    Cluster.Member leader = cluster.leader();
    cluster.isDoor = member -> member != leader;
    for (int ms = 0; ms < 2_000; ms += pauseMs + 50) {
      cluster.world.after(ms * 1_000L, leader.loop::pause);
      cluster.world.after((ms + pauseMs) * 1_000L, leader.loop::resume);
    }
    cluster.load(rate, 2);
    assertThat(cluster.members)
        .filteredOn(cluster.isDoor)
        .allMatch(it -> leaderAt(it) != leader.index);
  }

  @Test
  void shortStallsOfTheLeaderOrLongOnesOfAVoterCostNoTerm() {
    Cluster cluster = busy(16, 100);
    int leader = cluster.leader().index;
    long skips = skipVotes(cluster);
    for (int i = 0; i < 5; i++) {
      for (Cluster.Member victim : List.of(cluster.get(leader), cluster.get((leader + 1) % 16))) {
        victim.loop.pause();
        cluster.load(100, victim.index == leader ? 0.2 : 0.8);
        victim.loop.resume();
        cluster.load(100, 1);
      }
    }
    assertThat(skipVotes(cluster)).isEqualTo(skips);
  }

  /** No vote is cast under a paused leader, so none shows that the disks are quick again. */
  @Test
  void aLeaderThatWasPausedWhileDisksWereSlowIsReplacedSoonAfterTheyAreQuick() {
    Cluster cluster = new Cluster(1, 4, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.members.forEach(it -> it.loop.setJobMicros(_ -> 5 * Cluster.SECOND));
    cluster.load(1, 100);
    Cluster.Member leader = cluster.leader();
    leader.loop.pause();
    cluster.world.runFor(11 * Cluster.SECOND);
    cluster.members.forEach(it -> it.loop.setJobMicros(_ -> 500));
    Cluster.Member other = cluster.get((leader.index + 1) % 4);
    assertThat(leaderAt(other)).isEqualTo(leader.index);

    cluster.world.runFor(10 * Cluster.SECOND);
    assertThat(leaderAt(other)).isNotEqualTo(leader.index);
  }

  @Test
  void aVoterWhoseOwnLinkToTheLeaderIsDownVotesOn() {
    Cluster cluster = busy(40, 200);
    int leader = cluster.leader().index;
    long skips = skipVotes(cluster);
    cluster.seemsUnlinked = (from, to) -> from == 39 && to == leader;
    cluster.load(200, 2);
    assertThat(skipVotes(cluster)).isEqualTo(skips);
  }

  @Test
  void thoseWhoAloneTakeATermForGivenUpVoteAgain() {
    Cluster cluster = busy(16, 100);
    Cluster.Member leader = cluster.leader();
    long term = cluster.terms().termOf(leader.consensus.status().view());
    for (int member = 3; member < 16; member += 4) {
      cluster.get(member).consensus.onFrame(leader.index, new Message.Decline(term).toFrame());
    }
    cluster.load(100, 2);
    long skips = skipVotes(cluster);
    cluster.load(100, 2);
    assertThat(cluster.leader()).isSameAs(leader);
    assertThat(skipVotes(cluster)).isEqualTo(skips);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void theTwoRegionsThatAreFarthestApartGiveUpTheirTermsAtLittleCost(int size) {
    Cluster cluster = new Cluster(1, size, new Tuning(200, 5, 50_000, 20_000, 12));
    cluster.awaitReady();
    cluster.load(50, 15);
    cluster.measureFromNow();
    int[] tenthsByRegion = new int[4];
    for (int i = 0; i < 900; i++) {
      cluster.load(50, 0.1);
      tenthsByRegion[cluster.leader().index % 4]++;
    }
    assertThat(tenthsByRegion[0] + tenthsByRegion[3]).isLessThan(30);
    assertThat(Arrays.stream(tenthsByRegion, 1, 3)).allMatch(tenths -> tenths > 350);
    assertThat(cluster.waitMs(1)).isLessThan(800);
  }

  @Test
  void liarsWhoClaimToBeNearEndNoTerm() {
    Cluster cluster = busy(16, 50);
    cluster.load(50, 15);
    Cluster.Member leader = cluster.leader();
    for (int i = 0; i < 50; i++) {
      IntStream.range(11, 16)
          .forEach(liar -> leader.consensus.onFrame(liar, new Message.Reach(0).toFrame()));
      cluster.load(50, 0.1);
    }
    assertThat(cluster.leader()).isSameAs(leader);
  }

  @Test
  void noRegionFollowsItselfAndNeighboursAreFarApart() {
    List<List<Integer>> regions =
        List.of(range(0, 99), range(99, 166), range(166, 233), range(233, 300));
    int[] order = LeaderOrder.spread(regions);
    assertThat(order).containsExactlyInAnyOrder(IntStream.range(0, 300).toArray());
    for (int turn = 0; turn < order.length; turn++) {
      int leader = order[turn];
      int next = order[(turn + 1) % order.length];
      assertThat(regions).noneMatch(region -> region.contains(leader) && region.contains(next));
    }
    int[] inOneRegion = LeaderOrder.spread(List.of(range(0, 40)));
    assertThat(IntStream.range(1, 40).map(i -> Math.abs(inOneRegion[i] - inOneRegion[i - 1])))
        .allMatch(distance -> distance > 8);
  }

  /** The witness works it out for itself, and pins the same. */
  @Test
  void theOrderIsPinned() {
    List<List<Integer>> regions = List.of(List.of(0, 1, 4, 6, 7, 8), List.of(3, 5, 9));
    assertThat(LeaderOrder.spread(regions)).containsExactly(0, 5, 8, 9, 7, 3, 6, 4, 1);
  }

  private static Cluster busy(int size, int rate) {
    Cluster cluster = new Cluster(size, size, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(rate, 4);
    return cluster;
  }

  private static int leaderAt(Cluster.Member member) {
    return member.consensus.status().leader();
  }

  private static long skipVotes(Cluster cluster) {
    return cluster.members.stream()
        .mapToLong(it -> it.consensus.status().counters().getOrDefault("skip_votes", 0L))
        .sum();
  }

  private static List<Integer> range(int from, int until) {
    return IntStream.range(from, until).boxed().toList();
  }
}
