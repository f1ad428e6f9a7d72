package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong clocks, past any limit on their number. Times here are simulated. */
final class ClockTest {
  private static final long HOUR_MS = 3_600_000;

  @ParameterizedTest
  @CsvSource({"4, 2", "7, 4", "16, 10"})
  void fastClocksShortOfAQuorumMoveNoTimeAndAreNamed(int size, int fast) {
    Cluster cluster = ready(size);
    for (int first = 0; first < size; first += size / 4) {
      List<Integer> wrong =
          IntStream.range(first, first + fast).map(i -> i % size).boxed().toList();
      setClocks(cluster, wrong, HOUR_MS);
      cluster.load(10, 8);
      assertThat(lagMs(cluster)).isBetween(0L, 1_000L);
      assertThat(warningsAt(cluster, first).clockLeadMs()).isBetween(HOUR_MS, HOUR_MS + 1_000);
      Warnings right = warningsAt(cluster, (first + fast) % size);
      assertThat(right.clockLeadMs()).isZero();
      assertThat(right.differingClocks()).isNotEmpty().isSubsetOf(wrong);
      setClocks(cluster, wrong, 0);
      cluster.load(10, 11);
      assertThat(warningsAt(cluster, first)).isEqualTo(Warnings.NONE);
    }
    cluster.assertAllServed();
    assertThat(cluster.waitMs(1)).isLessThan(700);
  }

  @ParameterizedTest
  @CsvSource({"4, 2", "4, 3", "4, 4", "16, 6"})
  void slowClocksHoldTimeBackButStopNoCuts(int size, int slow) {
    Cluster cluster = ready(size);
    List<Integer> wrong = IntStream.range(size - slow, size).boxed().toList();
    setClocks(cluster, wrong, -HOUR_MS);
    cluster.load(10, 5);
    assertServesPromptly(cluster);
    assertThat(lagMs(cluster)).isGreaterThan(20_000);
    setClocks(cluster, wrong, 0);
    cluster.load(10, 5);
    assertThat(lagMs(cluster)).isBetween(0L, 1_000L);
  }

  @Test
  void slowClocksThatAQuorumCanSpareHoldNothingBack() {
    Cluster cluster = ready(7);
    setClocks(cluster, List.of(0, 1), -HOUR_MS);
    assertServesPromptly(cluster);
    assertThat(lagMs(cluster)).isBetween(0L, 1_000L);
  }

  @Test
  void aNetworkWhoseTimeIsAheadOfEveryClockGoesOnCuttingEvenAfterARestart() {
    Cluster cluster = ready(4);
    setClocks(cluster, List.of(0, 1, 2, 3), HOUR_MS);
    cluster.load(10, 5);
    setClocks(cluster, List.of(0, 1, 2, 3), 0);
    cluster.load(10, 5);
    cluster.members.forEach(Cluster.Member::losePower);
    cluster.members.forEach(Cluster.Member::start);
    cluster.awaitReady();
    assertServesPromptly(cluster);
    assertThat(warningsAt(cluster, 2).clockLeadMs()).isLessThan(-HOUR_MS + 60_000);
  }

  @Test
  void aTimeThatAQuorumHasTakenBackIsNotCarriedOnToJumpLater() {
    Cluster cluster = ready(4);
    setClocks(cluster, List.of(0, 1, 2, 3), 30_000);
    cluster.load(10, 5);
    setClocks(cluster, List.of(0, 1, 2, 3), 0);
    cluster.load(10, 40);
    cluster.get(3).losePower();
    setClocks(cluster, List.of(0, 1), HOUR_MS);
    cluster.load(10, 20);

    assertThat(lagMs(cluster)).isBetween(-Clocks.EARLY_MS, 1_000L);
  }

  @Test
  void norIsOneThatMoreThanMayBeFaultyHaveDeniedWhenOneOfThoseDies() {
    Cluster cluster = ready(4);
    setClocks(cluster, List.of(0, 1, 2), HOUR_MS);
    cluster.load(10, 5);
    setClocks(cluster, List.of(2), 0);
    cluster.load(10, 20);
    long timeMs = cluster.newest().timeMs();
    long height = cluster.height();
    cluster.get(3).losePower();
    cluster.load(10, 20);

    assertThat(cluster.newest().timeMs() - timeMs)
        .isPositive()
        .isEqualTo(cluster.height() - height);
  }

  /**
   * They say that a quorum's clocks are right, so every leader's time runs ahead of the slow one.
   */
  @Test
  void liarsWhoShowAClockButNeverVoteCannotMakeASlowOneStopCuts() {
    Cluster cluster = ready(7);
    cluster.isDropped = (from, message) -> from >= 5 && !(message instanceof Message.Answer);
    setClocks(cluster, List.of(4), -HOUR_MS);
    for (int i = 0; i < 5; i++) {
      long height = cluster.height();
      cluster.load(10, 15);
      assertThat(cluster.height()).isGreaterThan(height);
    }
  }

  /** After a stop of all, the slow one cannot carry the time. */
  @ParameterizedTest
  @ValueSource(ints = {4, 13})
  void theClocksOfThoseWhoAreCatchingUpDoNotStandInForASlowOne(int size) {
    Cluster cluster = ready(size, Tuning.STANDARD.withOutwaitsSilence(true));
    cluster.members.forEach(Cluster.Member::losePower);
    cluster.world.runFor(20 * SECOND);
    cluster.get(1).skewMicros = -HOUR_MS * 1000;
    List<Cluster.Member> late = cluster.members.subList(cluster.committee.quorum(), size);
    late.forEach(Cluster.Member::wipe);
    late.forEach(member -> member.executableHeight = 0);
    cluster.members.forEach(Cluster.Member::start);
    cluster.isDoor = member -> !late.contains(member);
    cluster.load(10, 10);

    assertServesPromptly(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void onSlowLinksOnlyAClockThatIsSlowIsNamed(int journeySeconds) {
    Cluster cluster = ready(4);
    setClocks(cluster, List.of(3), -HOUR_MS);
    cluster.extraDelayMicros = journeySeconds * SECOND;
    Set<Integer> named = new HashSet<>();
    for (int second = 0; second < 90; second++) {
      cluster.load(1, 1);
      IntStream.range(0, 3).forEach(it -> named.addAll(warningsAt(cluster, it).differingClocks()));
    }
    assertThat(named).containsExactly(3);
  }

  private static Cluster ready(int size) {
    return ready(size, Tuning.STANDARD);
  }

  private static Cluster ready(int size, Tuning tuning) {
    Cluster cluster = new Cluster(size, size, tuning);
    cluster.awaitReady();
    cluster.load(10, 1);
    cluster.measureFromNow();
    return cluster;
  }

  private static void assertServesPromptly(Cluster cluster) {
    cluster.measureFromNow();
    cluster.load(10, 20);
    cluster.assertAllServed();
    assertThat(cluster.waitMs(1)).isLessThan(700);
  }

  private static void setClocks(Cluster cluster, List<Integer> members, long skewMs) {
    members.forEach(member -> cluster.get(member).loop.setClockSkewMicros(skewMs * SECOND / 1000));
  }

  private static long lagMs(Cluster cluster) {
    return cluster.world.nowMicros() / 1000 - cluster.newest().timeMs();
  }

  private static Warnings warningsAt(Cluster cluster, int member) {
    return cluster.get(member).consensus.status().warnings();
  }
}
