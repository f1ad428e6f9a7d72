package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class UnrunTest {
  private final Cluster cluster = new Cluster(1, 7, Tuning.STANDARD);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaneThatHasFilledTheQueueWaitsAndTheOthersGoOn(boolean doesLeaderLie) {
    cluster.awaitReady();
    Cluster.Member leader = cluster.leader();
    leader.isReckless = doesLeaderLie;
    int full = (leader.index + 3) % 7;
    cluster.queuedBytes = Map.of(full, Allowance.POOL_BYTES);

    cluster.load(100, 10);

    assertThat(cluster.waits).hasSizeGreaterThan(400).noneMatch(it -> it.member() == full);
    assertThat(cluster.leader().index != leader.index).isEqualTo(doesLeaderLie);
    cluster.queuedBytes = Map.of();
    cluster.assertAllServed();
  }

  /** Entries can take more in the ledger's queue than they did in their blocks. */
  @Test
  void aLaneWithinItsShareFitsWhateverAnotherOwes() {
    cluster.awaitReady();
    int leader = cluster.leader().index;
    int full = (leader + 3) % 7;
    cluster.queuedBytes = Map.of(full, 6 * Allowance.POOL_BYTES);
    cluster.isDoor = it -> it.index != full;

    cluster.load(100, 3);

    assertThat(cluster.waits).hasSizeGreaterThan(200);
    assertThat(cluster.leader().index).isEqualTo(leader);
  }

  /** The cluster fails on a final block after the last cut. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underLoadNoBlockIsFinalAfterAnEpochsLastCut(boolean doesLeaderLie) {
    cluster.awaitReady();
    cluster.leader().isReckless = doesLeaderLie;
    cluster.endsEpoch = block -> block.lane() == 0 && block.id().sequence() == 50;

    cluster.load(1_000, 4);

    assertThat(cluster.members).allMatch(it -> it.hasEnded);
  }

  @Test
  void doubtAboutTheLastCutExcusesNoCensor() {
    cluster.awaitReady();
    int censor = cluster.leader().index;
    int victim = (censor + 3) % 7;
    cluster.get(victim).isInDoubt = true;
    cluster.loss =
        (_, to, message) ->
            to == censor
                && message instanceof Message.Blocks it
                && it.blocks().stream().anyMatch(block -> block.lane() == victim);

    cluster.signingDelayMicros = 100_000;
    for (int i = 0; i < 120; i++) {
      cluster.get(victim).executableHeight = cluster.height() - 1;
      cluster.load(200, 0.05);
    }

    assertThat(cluster.leader().index).isNotEqualTo(censor);
    assertThat(cluster.waits).anyMatch(it -> it.member() == victim);
  }

  @Test
  void aLaneThatOwesNothingGetsALargeBlockInWhileOthersKeepThePoolFull() {
    Cluster wide = new Cluster(1, 24, Tuning.STANDARD);
    wide.awaitReady();
    int leader = wide.leader().index;
    Cluster.Member large = wide.get((leader + 3) % 24);
    wide.queuedBytes = Map.of((leader + 1) % 24, Allowance.POOL_BYTES / 2);
    wide.isDoor = it -> it != large;

    large.submit(600 << 10);
    wide.load(100, 3);

    assertThat(wide.waits).anyMatch(it -> it.member() == large.index);
    assertThat(wide.leader().index).isEqualTo(leader);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/full-queue-excuses-a-censor.md",
      withExceptions = AssertionError.class)
  void aFullQueueExcusesNoCensorOfALargeBlock() {
    Cluster wide = new Cluster(1, 24, Tuning.STANDARD);
    wide.awaitReady();
    int censor = wide.leader().index;
    Cluster.Member large = wide.get((censor + 3) % 24);
    wide.queuedBytes = Map.of(censor, Allowance.POOL_BYTES / 2);
    wide.isDoor = it -> it != large;
    wide.loss =
        (_, to, message) ->
            to == censor
                && message instanceof Message.Blocks it
                && it.blocks().stream().anyMatch(block -> block.lane() == large.index);

    large.submit(600 << 10);
    wide.load(20, 6);

    assertThat(wide.waits).anyMatch(it -> it.member() == large.index);
  }

  /** Those of 0.7.0 act as the reckless do. Three of seven are in every quorum. */
  @Test
  void overAThirdWhoKeepTheRulesAreEnough() {
    cluster.awaitReady();
    int leader = cluster.leader().index;
    IntStream.range(0, 4).forEach(i -> cluster.get((leader + i) % 7).isReckless = true);
    cluster.endsEpoch = block -> block.lane() == 0 && block.id().sequence() == 50;

    cluster.load(1_000, 4);

    assertThat(cluster.members).allMatch(it -> it.hasEnded);
  }
}
