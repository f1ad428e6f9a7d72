package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first moments of an epoch, for validators that ran through the handover. */
final class HandoverTest {
  private static final int SIZE = 16;
  private static final int RATE = 100;
  private static final Tuning TUNING = Tuning.STANDARD.withRemoteRegions(Set.of("a", "e"));

  @ParameterizedTest
  @MethodSource(Seeds.TWELVE)
  void aFirstLeaderThatIsBehindCostsNoSkip(long seed) {
    Cluster cluster = ledByTheSecond(seed);
    Cluster.Member first = cluster.get(cluster.terms().scheduledFor(0));
    first.loop.pause();
    cluster.load(RATE, 1);
    cluster.measureFromNow();

    cluster.changeCommittee(cluster.leader());
    cluster.load(RATE, 2);
    cluster.assertAllServed();

    assertThat(cluster.members.stream().filter(cluster.isDoor))
        .allMatch(Cluster.Member::hasMoved)
        .noneMatch(it -> it.consensus.status().counters().containsKey("skip_votes"));
    assertThat(cluster.waitMs(1)).isLessThan(1_000);
  }

  @ParameterizedTest
  @MethodSource(Seeds.TWELVE)
  void aLastLeaderThatStopsAtTheHandoverCostsOneSkip(long seed) {
    Cluster cluster = ledByTheSecond(seed);
    Cluster.Member last = cluster.leader();
    cluster.isDoor = member -> member != last;
    cluster.changeCommittee(last);
    while (!last.hasEnded) {
      cluster.load(RATE, 1.0 / RATE);
    }
    last.losePower();
    cluster.seemAllLinked = true;

    assertThat(new Outage(cluster, RATE).watch(3).firstMicros()).isLessThan(2 * SECOND);
    assertThat(cluster.terms().termOf(cluster.newest().view())).isOne();
    cluster.assertAllServed();
  }

  /** Its relays may still be starting. But to send all its blocks to all would take long. */
  @Test
  void theFirstCutGoesToEveryoneAndItsBlocksToTheRelays() {
    Cluster cluster = ledByTheSecond(1);
    Cluster.Member leader = cluster.leader();
    BitSet told = new BitSet();
    List<Message.Proposal> laden = new ArrayList<>();
    cluster.loss =
        (from, to, message) -> {
          if (from == leader.index
              && message instanceof Message.Proposal it
              && it.cut().view() == 1) {
            told.set(to);
            if (!it.blocks().isEmpty() && to % 4 != from % 4) {
              laden.add(it);
            }
          }
          return false;
        };

    cluster.changeCommittee(leader);
    cluster.load(RATE, 2);

    assertThat(told.cardinality()).isEqualTo(SIZE - 1);
    assertThat(laden).isNotEmpty().allMatch(Message.Proposal::shouldForward);
  }

  /** The leader would have to send them all, and all that has waited comes at once. */
  @Test
  void underLoadNoBlockGoesToTheLeaderAlone() {
    Cluster cluster = ledByTheSecond(1);
    for (int i = 0; i < 40; i++) {
      cluster.get(i % SIZE).submit(100 << 10);
      cluster.world.runFor(SECOND / 20);
    }
    List<Message> alone = new ArrayList<>();
    cluster.loss =
        (_, _, message) ->
            message instanceof Message.Blocks it
                && it.hop() == Message.Hop.TO_LEADER
                && !alone.add(it);

    cluster.changeCommittee(cluster.leader());
    while (cluster.members.stream().anyMatch(it -> !it.hasMoved())) {
      cluster.load(RATE, 1.0 / RATE);
    }

    assertThat(alone).isEmpty();
  }

  /** Forty stand for 300, on uneven machines. No client leaves a door that is late. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/handover-makes-payments-wait-twice.md",
      withExceptions = AssertionError.class)
  void atFullLoadNoSecondsP99IsOverTwoSeconds() {
    Costs costs = new Costs(1.2);
    costs.machines = new Machine.Kind(2, 1.5, 0.06, 0.7, 0.04);
    Cluster cluster = new Cluster(1, 40, TUNING, costs);
    cluster.capacity = 2;
    cluster.awaitReady();
    cluster.load(10_000, 2);
    cluster.measureFromNow();

    cluster.changeCommittee(cluster.leader());
    cluster.load(10_000, 2);
    cluster.world.runFor(2 * SECOND);

    assertThat(cluster.p99MsBySecond()).allMatch(ms -> ms <= 2_000);
  }

  private static Cluster ledByTheSecond(long seed) {
    Cluster cluster = new Cluster(seed, SIZE, TUNING);
    cluster.awaitReady();
    Cluster.Member first = cluster.get(cluster.terms().scheduledFor(0));
    cluster.isDoor = member -> member != first;
    first.loop.pause();
    cluster.world.runFor(2 * SECOND);
    first.loop.resume();
    cluster.load(RATE, 1);
    assertThat(cluster.leader()).isNotSameAs(first);
    return cluster;
  }
}
