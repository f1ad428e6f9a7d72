package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.consensus.Cluster.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader keeps its voters' brakes on with blocks of its own. Times here are simulated. */
@Execution(ExecutionMode.SAME_THREAD) // Several such clusters do not fit in the heap.
final class BrakeTest {
  /** Six before the usual wait, and six after it. */
  private static final int CUTS_UNDER_WAY = 12;

  /** Its blocks are dear by their signatures, which voters can count. */
  @ParameterizedTest
  @CsvSource({"1, 4, 400", "2, 4, 630", "3, 7, 900"})
  void oneThatOrdersMoreCheckingThanVotersAllowIsReplacedBeforeTheBrakeIsOn(
      long seed, int size, long cutMs) {
    Term term = new Term(seed, size, cutMs);
    term.cluster.dearness = block -> block.lane() == term.leader.index ? 5 : 1;

    assertThat(term.lastsMs(20)).isLessThan(2_000);
    term.cluster.load(10, 2);
    term.cluster.assertAllServed();
    assertThat(term.cluster.waitMs(1)).isLessThan(3_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 400", "2, 4, 630", "3, 7, 900"})
  void oneThatLeavesTheOthersOutIsReplaced(long seed, int size, long cutMs) {
    Term term = new Term(seed, size, cutMs).onceBraked();
    term.leader.takesOthers = false;

    assertThat(term.lastsMs(20)).isLessThan(3_500 + CUTS_UNDER_WAY * cutMs);
  }

  /** Each begins at another moment of the brake's cycle. */
  @ParameterizedTest
  @MethodSource(Seeds.TWELVE)
  void andWithinFiveSeconds(long seed) {
    Term term = new Term(seed, 4, 400).onceBraked();
    term.cluster.load(10, seed / 4.0);
    term.leader.takesOthers = false;

    assertThat(term.lastsMs(5)).isLessThan(5_000);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-cuts-put-off-a-skip.md",
      withExceptions = AssertionError.class)
  void evenIfEachCutTakesNearlyASecond() {
    Term term = new Term(3, 7, 900).onceBraked();
    term.leader.takesOthers = false;

    assertThat(term.lastsMs(5)).isLessThan(5_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 400", "2, 4, 630"})
  void soIsOneThatHoldsTimeBack(long seed, int size, long cutMs) {
    Term term = new Term(seed, size, cutMs).onceBraked();
    term.leader.holdsTimeBack = true;

    assertThat(term.lastsMs(20)).isLessThan(5_000 + CUTS_UNDER_WAY * cutMs);
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 400", "2, 4, 630", "3, 7, 900"})
  void theBrakeAloneEndsNoTerm(long seed, int size, long cutMs) {
    assertThat(new Term(seed, size, cutMs).lastsMs(20)).isEqualTo(20_000);
  }

  private static final class Term {
    final DearLeader leader;
    private final Cluster cluster;
    private final long first;

    Term(long seed, int size, long cutMs) {
      cluster = new Cluster(seed, size, Tuning.STANDARD);
      cluster.awaitReady();
      cluster.world.runFor(4 * SECOND);
      cluster.runMicros = cut -> 1_000 * cutMs * cut.sizeBytes() / DearLeader.CUT_BYTES;
      leader = new DearLeader(cluster);
      cluster.isDoor = member -> member.index != leader.index;
      cluster.doorAmong = cluster.world.random()::nextInt;
      first = current();
    }

    Term onceBraked() {
      assertThat(lastsMs(4)).isEqualTo(4_000);
      return this;
    }

    long lastsMs(int secondsMax) {
      long ms = 0;
      for (; ms < 1_000L * secondsMax && current() == first; ms += 100) {
        cluster.load(10, 0.1);
      }
      return ms;
    }

    private long current() {
      Cluster.Member honest = cluster.get((leader.index + 1) % cluster.members.size());
      return cluster.terms().termOf(honest.consensus.status().view());
    }
  }
}
