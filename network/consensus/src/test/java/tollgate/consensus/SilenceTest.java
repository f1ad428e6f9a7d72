package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A third of the committee stops with its links up, as when it is paused or cut off, and every
 * other vote is needed. Times here are simulated.
 */
final class SilenceTest {
  private static final int SIZE = 40;
  private static final int RATE = 100;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLeaderGetsRoundSilentRelays(long seed) {
    assertResumes(silence(seed, Tuning.STANDARD, 0), 4);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNewLeaderKnowsWhoIsSilent(long seed) {
    assertResumes(silence(seed, Tuning.STANDARD, 1), 3);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void silentLeadersInARowCostOneTimeout(long seed) {
    assertResumes(silence(seed, Tuning.STANDARD, 10), 5);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whoIsSilentIsNotForgottenWhenATermEnds(long seed) {
    Outage outage = silence(seed, new Tuning(40, 5, 50_000, 20_000, 12), 1);
    outage.watch(4);
    assertThat(outage.watch(15).laterMicros()).isLessThan(3 * SECOND / 2);
    assertThat(outage.cluster().waitMs(0.5)).isLessThan(700);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thoseWhoAreHeardButCatchingUpAreNotReliedOn(long seed) {
    Outage outage = silence(seed, Tuning.STANDARD, 0);
    outage.watch(5);
    List<Cluster.Member> returning = new ArrayList<>(outage.cluster().members);
    returning.removeAll(outage.cluster().live());
    for (Cluster.Member member : returning) {
      member.wipe();
      member.executableHeight = 0;
      member.start();
    }
    assertThat(outage.watch(8).laterMicros()).isLessThan(SECOND / 2);
    assertThat(outage.cluster().newestPresent().stream().mapToObj(outage.cluster()::get))
        .doesNotContainAnyElementsOf(returning);
  }

  /** Some give up on it before it wakes, and the rest must not wait for their own timeouts. */
  @ParameterizedTest
  @ValueSource(ints = {1_050, 1_100, 1_150, 1_200, 1_250, 1_300})
  void aLeaderThatWakesTooLateResigns(int pauseMs) {
    Cluster cluster = new Cluster(pauseMs, 13, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(RATE, 3);
    Cluster.Member leader = cluster.leader();
    leader.loop.pause();
    cluster.load(RATE, pauseMs / 1e3);
    leader.loop.resume();
    assertThat(new Outage(cluster, RATE).watch(3).firstMicros()).isLessThan(3 * SECOND / 2);
  }

  private static Outage silence(long seed, Tuning tuning, int leaders) {
    Cluster cluster = new Cluster(seed, SIZE, tuning);
    cluster.awaitReady();
    cluster.load(RATE, 3);
    Outage outage = new Outage(cluster, RATE);
    outage.takeLeaders(leaders);
    cluster.seemAllLinked = true;
    return outage;
  }

  private static void assertResumes(Outage outage, int withinSeconds) {
    Outage.Silences silences = outage.watch(withinSeconds + 3);
    assertThat(silences.firstMicros()).isLessThan(withinSeconds * SECOND);
    assertThat(silences.laterMicros()).isLessThan(2 * SECOND);
    outage.cluster().assertAllServed();
  }
}
