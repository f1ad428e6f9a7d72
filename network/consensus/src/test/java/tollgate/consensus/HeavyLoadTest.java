package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Proposal;
import tollgate.consensus.Message.WantBlocks;
import tollgate.consensus.Message.Wanted;

/** What blocks cost when there are many. Times here are simulated. */
final class HeavyLoadTest {
  @Test
  void aSmallCommitteeSendsSmallBlocksToTheLeaderAloneAtThePaceOfBundles() {
    Cluster cluster = ready(4);
    cluster.members.forEach(member -> member.seemingBusyShare = 0.1);
    int door = (cluster.leader().index + 1) % 4;
    List<Message> sent = new ArrayList<>();
    cluster.isDropped =
        (from, message) -> from == door && message instanceof Blocks && !sent.add(message);
    cluster.load(1_000, 2);
    cluster.assertAllServed();
    assertThat(sent).hasSizeBetween(80, 105);
  }

  /** 16 MB a second is 53,000 deployments. */
  @Test
  void aLargerCapacityCarriesMoreWithNoQueue() {
    assertThat(longestWaitMs(1, 16_000_000)).isGreaterThan(1_500);
    assertThat(longestWaitMs(6, 16_000_000)).isLessThan(700);
  }

  @Test
  void noMemberForwardsAllOfItsRegionsBlocks() {
    Cluster cluster = ready(80);
    offer(cluster, 2_000_000, 1);
    Map<Integer, Long> bytesBySender = new HashMap<>();
    cluster.isDropped =
        (from, message) -> {
          if (message instanceof Blocks(_, _, List<Block> blocks)) {
            bytesBySender.merge(from, blocks.stream().mapToLong(Block::sizeBytes).sum(), Long::sum);
          }
          return false;
        };
    long mostBytes = 0;
    for (int span = 0; span < 5; span++) {
      bytesBySender.clear();
      offer(cluster, 2_000_000, 0.2);
      mostBytes += bytesBySender.values().stream().max(Long::compare).orElseThrow();
    }
    long regionsBytesToAllOfIt = 2_000_000 / 4 * 19;
    assertThat(mostBytes).isLessThan(regionsBytesToAllOfIt);
    cluster.assertAllServed();
  }

  @Test
  void aLeaderPublishesBlocksAgainOnlyIfManyVotersHaveHadToAskForThem() {
    assertThat(escortedAfterRequestsFrom(4)).isZero();
    assertThat(escortedAfterRequestsFrom(5)).isPositive();
  }

  private static long escortedAfterRequestsFrom(int voters) {
    Cluster cluster = ready(40);
    Cluster.Member leader = cluster.leader();
    Cluster.Member owner = cluster.get((leader.index + 1) % 40);
    List<Proposal> proposals = new ArrayList<>();
    cluster.isDropped = (_, message) -> message instanceof Proposal it && !proposals.add(it);
    owner.submit(8 << 10);
    cluster.world.runUntil(
        () -> proposals.stream().anyMatch(it -> !it.cut().blocks().isEmpty()), SECOND);
    Cut cut = proposals.getLast().cut();
    byte[] request = new WantBlocks(List.of(new Wanted(cut.height(), cut.blocks()))).toFrame();
    for (int i = 1; i <= voters; i++) {
      leader.consensus.onFrame((leader.index + i) % 40, request);
    }
    owner.submit(8 << 10);
    cluster.assertAllServed();
    assertThat(proposals).allMatch(it -> it.blocks().isEmpty());
    return leader.consensus.status().counters().getOrDefault("cuts_escorted", 0L);
  }

  private static long longestWaitMs(int capacity, int bytesPerSecond) {
    Cluster cluster = ready(4);
    cluster.capacity = capacity;
    offer(cluster, bytesPerSecond, 5);
    cluster.assertAllServed();
    return cluster.waitMs(1);
  }

  private static Cluster ready(int size) {
    Cluster cluster = new Cluster(1, size, Tuning.STANDARD);
    cluster.awaitReady();
    return cluster;
  }

  private static void offer(Cluster cluster, int bytesPerSecond, double seconds) {
    for (int i = 0; i < 500 * seconds; i++) {
      cluster.get(i % cluster.members.size()).submit(bytesPerSecond / 500);
      cluster.world.runFor(SECOND / 500);
    }
  }
}
