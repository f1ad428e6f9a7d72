package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Terms that others lead than those whose turn it is. Times here are simulated. */
final class ElectionTest {
  private static final int RATE = 50;
  private static final Tuning TUNING = Tuning.STANDARD.withRemoteRegions(Set.of("a"));
  private static final Tuning SHORT_TERMS = new Tuning(100, 5, 50_000, 20_000, 12);

  @ParameterizedTest
  @CsvSource({"13, 4, true", "40, 13, true", "40, 13, false", "40, 2, true"})
  void anyRunOfLeadersThatAreOutCostsOneTimeout(int size, int leaders, boolean seemLinked) {
    Cluster cluster = busy(new Cluster(size, size, TUNING));
    Outage outage = new Outage(cluster, RATE);
    outage.takeLeaders(leaders);
    cluster.seemAllLinked = seemLinked;
    assertThat(outage.watch(4).firstMicros()).isLessThan(3 * SECOND / 2);
  }

  /** A third of the relays and forwarders are silent too, and every other vote is needed. */
  @ParameterizedTest
  @MethodSource(Seeds.TWELVE)
  void aStandInsFirstCutTakesWhatHasWaitedAndNeedsNoFetch(long seed) {
    Cluster cluster = new Cluster(seed, 60, TUNING, new Costs(1.5));
    cluster.awaitReady();
    cluster.load(400, 2);
    Outage outage = new Outage(cluster, 400);
    outage.takeLeaders(10);
    cluster.seemAllLinked = true;

    assertThat(outage.watch(2).firstMicros()).isLessThan(1_250_000);
    cluster.assertAllServed();
    assertThat(cluster.waitMs(1)).isLessThan(1_300);
  }

  @Test
  void aLeaderThatIsKnownToBeSilentOrDeclinesCostsNoSkip() {
    Cluster cluster = busy(new Cluster(1, 16, SHORT_TERMS));
    cluster.load(RATE, 10);
    long term = term(cluster);
    cluster.get(cluster.terms().scheduledFor(term + 2)).losePower();
    cluster.seemAllLinked = true;
    long skips = total(cluster, "skip_votes");
    cluster.measureFromNow();
    cluster.load(RATE, 45);
    assertThat(term(cluster)).isGreaterThan(term + 5);
    assertThat(total(cluster, "skip_votes")).isEqualTo(skips);
    assertThat(cluster.waitMs(1)).isLessThan(700);
  }

  @Test
  void aLeaderThatIsSlowerThanTheRestHandsItsTermOverWithNoSkip() {
    Cluster cluster = busy(new Cluster(1, 24, TUNING, new Costs(1)));
    Cluster.Member leader = cluster.leader();
    cluster.isDoor = member -> member != leader;
    long skips = total(cluster, "skip_votes");
    stealFrom(leader, cluster);
    cluster.load(RATE, 7);
    assertThat(cluster.leader()).isNotSameAs(leader);
    assertThat(total(cluster, "skip_votes")).isEqualTo(skips);
  }

  @Test
  void oneThatIsNoSlowerThanTheRestKeepsIt() {
    Cluster cluster = busy(new Cluster(1, 24, TUNING, new Costs(1)));
    Cluster.Member leader = cluster.leader();
    cluster.members.forEach(member -> stealFrom(member, cluster));
    cluster.load(RATE, 10);
    assertThat(cluster.leader()).isSameAs(leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void noOneStandsInWhileAPeerCouldNotFollow(int every) {
    Cluster cluster = new Cluster(1, 22, TUNING);
    cluster.understands = (peer, kind) -> peer % every != 0 || kind < Message.Nomination.TAG;
    List<Message> sent = new ArrayList<>();
    busy(cluster).isDropped = (from, message) -> from % every != 0 && !sent.add(message);
    Outage outage = new Outage(cluster, RATE);
    outage.takeLeaders(4);
    cluster.seemAllLinked = true;
    assertThat(outage.watch(5).firstMicros()).isLessThan(3 * SECOND);
    assertThat(sent).noneMatch(Message.Nomination.class::isInstance);
  }

  /** Takes 65 ms of every 100. */
  private static void stealFrom(Cluster.Member member, Cluster cluster) {
    member.loop.run(() -> member.core.submit(() -> member.core.charge(65_000)));
    cluster.world.after(100_000, () -> stealFrom(member, cluster));
  }

  private static Cluster busy(Cluster cluster) {
    cluster.awaitReady();
    cluster.load(RATE, 8);
    return cluster;
  }

  private static long term(Cluster cluster) {
    return cluster.terms().termOf(cluster.live().getFirst().consensus.status().view());
  }

  private static long total(Cluster cluster, String counter) {
    return cluster.members.stream()
        .mapToLong(it -> it.consensus.status().counters().getOrDefault(counter, 0L))
        .sum();
  }
}
