package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Vote;
import tollgate.crypto.Ballot;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;

/** A few members that fail in their duties cost little. Times here are simulated. */
final class StragglerTest {
  private static final int SIZE = 40;

  private final Cluster cluster =
      new Cluster(1, SIZE, Tuning.STANDARD.withRemoteRegions(Set.of("a")));

  /** They vote, so they stay on the rosters. */
  @Test
  void membersThatPassNothingOnDelayNoBlock() {
    Set<Integer> idle = Set.of(36, 37, 38, 39);
    cluster.awaitReady();
    cluster.isDoor = member -> !idle.contains(member.index);
    cluster.isDropped =
        (from, message) ->
            idle.contains(from)
                && (message instanceof Blocks || message instanceof Message.Proposal);
    long fetches = total("block_fetches");
    cluster.load(200, 10);
    cluster.assertAllServed();
    assertThat(total("block_fetches")).isEqualTo(fetches);
    assertThat(total("blocks_resent")).isZero();
    assertThat(cluster.waitMs(0.99)).isLessThan(600);
  }

  /** Three in five of two regions sign no results, so the others' votes are needed. */
  @Test
  void aFewResultsOfARegionDoNotWaitForTheRest() {
    cluster.awaitReady();
    cluster.isDropped =
        (from, message) ->
            from % 4 >= 2
                && from >= 16
                && message instanceof Message.Vote(Votes votes)
                && votes.ballot().kind() == Ballot.Kind.CHECKPOINT
                && votes.count() == 1;
    offerLargeCuts(2);
    cluster.measureFromNow();
    offerLargeCuts(2);
    cluster.assertAllServed();
    assertThat(cluster.waitMs(0.5)).isLessThan(460);
  }

  private void offerLargeCuts(int seconds) {
    for (int i = 0; i < 200 * seconds; i++) {
      cluster.get(i % SIZE).submit(8 << 10);
      cluster.world.runFor(Cluster.SECOND / 200);
    }
  }

  /** Each leap makes them seem to keep up. Every one of their votes is needed. */
  @Test
  void membersThatTrailVoteButNeitherLeadNorRelay() {
    cluster.awaitReady();
    cluster.load(100, 4);
    Cluster.Member leader = cluster.leader();
    Cluster.Member other = cluster.get((leader.index + 1) % SIZE);
    leader.isTrailing = true;
    other.isTrailing = true;
    long skips = total("skip_votes");
    cluster.load(100, 4);

    assertThat(cluster.leader()).isNotIn(leader, other);
    assertThat(cluster.newestPresent().stream()).doesNotContain(leader.index, other.index);
    assertThat(total("skip_votes")).isEqualTo(skips);

    cluster.members.stream()
        .filter(it -> !it.isTrailing && !it.equals(cluster.leader()))
        .limit(cluster.committee.faultsMax())
        .toList()
        .forEach(Cluster.Member::losePower);
    cluster.load(100, 2);
    cluster.measureFromNow();
    cluster.load(100, 2);
    cluster.assertAllServed();
    assertThat(cluster.waitMs(0.5)).isLessThan(1_000);
  }

  @Test
  void falseVotesGetNoHonestRelayIgnored() {
    cluster.awaitReady();
    cluster.isDropped =
        (from, message) -> {
          if (from == 5 && message instanceof Vote(Votes vote) && vote.count() == 1) {
            Votes forged = Votes.single(vote.ballot(), 5, FakeSignatures.signer(5).vote(Hash.ZERO));
            for (int relay = 1; relay < SIZE; relay += 4) {
              Consensus receiver = cluster.get(relay).consensus;
              if (relay != 5) {
                cluster.world.after(0, () -> receiver.onFrame(5, new Vote(forged).toFrame()));
              }
            }
          }
          return from == 5;
        };
    cluster.isDoor = member -> member.index != 5;
    cluster.measureFromNow();
    cluster.load(200, 15);
    cluster.assertAllServed();
    assertThat(total("false_sums")).isPositive();
    assertThat(total("peers_ignored"))
        .as("only the liar, by its group, twice")
        .isLessThanOrEqualTo(18);
    assertThat(cluster.waitMs(0.99)).isLessThan(600);
  }

  private long total(String counter) {
    return cluster.members.stream()
        .mapToLong(it -> it.consensus.status().counters().getOrDefault(counter, 0L))
        .sum();
  }
}
