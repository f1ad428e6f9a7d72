package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Validators that were cut off come back, with lanes full of blocks. Times here are simulated. */
final class HealingTest {
  private static final int SIZE = 13;
  private static final int RATE = 800;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void newPayloadsDoNotQueueBehindThoseThatWerePassedOver(long seed) {
    Cluster cluster = new Cluster(seed, SIZE, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(RATE, 1);
    Cluster.Member victim = cluster.get(cluster.leader().index == 1 ? 2 : 1);
    cluster.isCut = (from, to) -> from == victim.index || to == victim.index;
    cluster.load(RATE, 5);

    cluster.isCut = (_, _) -> false;
    // Its first resending is lost, so that the leader sees a later block first.
    cluster.isDropped =
        (from, message) ->
            from == victim.index && message instanceof Message.Blocks it && it.blocks().size() > 50;
    cluster.load(RATE, 0.6);
    cluster.isDropped = null;
    cluster.load(RATE, 0.4);
    cluster.measureFromNow();
    cluster.load(RATE, 3);
    cluster.assertAllServed();

    assertThat(victim.consensus.status().counters().get("blocks_passed_over")).isGreaterThan(50);
    assertThat(cluster.waitMs(0.99)).isLessThan(700);
  }

  /** Its links come back one by one, over 3.5 s. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anEvenSplitHasHealedHalfASecondAfterItsLastLink(long seed) {
    Cluster cluster = new Cluster(seed, 16, Tuning.STANDARD);
    cluster.awaitReady();
    Outage outage = new Outage(cluster, 100);
    outage.begin("split");

    assertThat(outage.watch(5).firstMicros()).isLessThan(4 * Cluster.SECOND);
  }

  /** The term ends just as the next third of the leaders begin to rejoin, link by link. */
  @Test
  void leadersThatAreOnlyHalfLinkedCostNoWaitOverTwoSeconds() {
    Cluster cluster = new Cluster(1, 22, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(100, 2);
    Terms terms = cluster.terms();
    long term = terms.termOf(cluster.leader().consensus.status().view());
    List<Cluster.Member> next =
        LongStream.rangeClosed(1, 7)
            .mapToObj(i -> cluster.get(terms.leaderOfTerm(term + i)))
            .toList();
    new Outage(cluster, 100).rejoin(next, 8);
    byte[] end = new Message.Decline(term).toFrame();
    cluster.members.forEach(it -> it.consensus.onFrame(terms.leaderOfTerm(term), end));
    cluster.measureFromNow();
    cluster.load(100, 5);
    cluster.assertAllServed();

    assertThat(cluster.waitMs(1)).isLessThan(2_000);
  }

  /** Its blocks have waited long, but not while cuts were being finalized. */
  @Test
  void oneThatIsCutOffObjectsToNoLeader() {
    Cluster cluster = new Cluster(1, SIZE, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(100, 4);
    Cluster.Member leader = cluster.leader();
    int victim = (leader.index + 1) % SIZE;
    List<Message> sent = new ArrayList<>();
    cluster.isDropped = (_, message) -> !sent.add(message);
    cluster.seemsUnlinked = (from, to) -> to == victim && from != victim;
    cluster.isCut = (from, to) -> from == victim && to == leader.index;
    cluster.get(victim).submit();
    cluster.load(100, 5);

    assertThat(sent).noneMatch(Message.Objection.class::isInstance);
  }

  /** They have only just caught up, and could take the links that they lose for their own fault. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void thoseWhoHaveJustRestartedHelpToReplaceADeadLeader(long seed) {
    Cluster cluster = new Cluster(seed, SIZE, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(100, 2);
    Outage outage = new Outage(cluster, 100);
    List<Cluster.Member> first = outage.minority();
    first.forEach(Cluster.Member::losePower);
    cluster.load(100, 3);
    first.forEach(Cluster.Member::start);
    cluster.awaitReady();
    cluster.load(100, 1);
    outage.takeLeaders(1);

    assertThat(outage.watch(4).firstMicros()).isLessThan(2 * Cluster.SECOND);
  }

  @ParameterizedTest
  @MethodSource(Seeds.TWELVE)
  void thoseWhoRejoinLinkByLinkCostTheOthersNothing(long seed) {
    Cluster cluster =
        new Cluster(seed, 40, Tuning.STANDARD.withRemoteRegions(Set.of("a")), new Costs(3));
    cluster.awaitReady();
    Outage outage = new Outage(cluster, 100);
    List<Cluster.Member> away = outage.minority();
    Cluster.Member leader = cluster.leader();
    outage.rejoin(away, 8);
    long usualMs =
        Cluster.waitMs(
            0.99, cluster.waits.subList(cluster.waits.size() - 200, cluster.waits.size()));
    cluster.measureFromNow();
    for (int i = 0; i < 20; i++) {
      cluster.load(100, 0.1);
      assertThat(cluster.newestPresent().stream().mapToObj(cluster::get))
          .doesNotContainAnyElementsOf(away);
    }
    cluster.load(100, 4);
    cluster.assertAllServed();

    assertThat(cluster.waitMs(0.99)).isLessThan(usualMs + 50);
    assertThat(cluster.leader()).isSameAs(leader);
    assertThat(cluster.newestPresent().cardinality()).isGreaterThan(35);
  }
}
