package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.consensus.Cluster.SECOND;

import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.consensus.Cluster.Member;
import tollgate.host.fake.MemoryDisk;

final class RecoveryTest {
  private static Cluster busy(int size) {
    Cluster cluster = new Cluster(size, size, Tuning.STANDARD);
    cluster.awaitReady();
    cluster.load(100, 2);
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 16})
  void aPowerCutEverywhereLosesNothingAndNeedsNoOperator(int size) {
    Cluster cluster = busy(size);
    long height = cluster.height();
    cluster.members.forEach(Member::losePower);
    cluster.members.forEach(Member::start);
    cluster.awaitReady();
    assertThat(cluster.members).allMatch(member -> member.executedHeight > height);
  }

  /** It takes megabytes of blocks before a vote log drops a file, which no simulated seed has. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "1, 3", "4, 4", "4, 5", "4, 6"})
  void norDoesOneJustAsAVoteLogDropsItsOldestFile(int size, long seed) {
    Cluster cluster = new Cluster(seed, size, Tuning.STANDARD);
    cluster.awaitReady();
    for (int round = 0; round < 3; round++) {
      Member first = cluster.get(0);
      String oldest = oldestVoteFile(first);
      for (int i = 0; i < 1_000 && oldestVoteFile(first).equals(oldest); i++) {
        cluster.get(i % size).submit(100_000);
        cluster.world.runUntil(() -> !oldestVoteFile(first).equals(oldest), SECOND / 50);
      }
      assertThat(oldestVoteFile(first)).isNotEqualTo(oldest);
      long height = cluster.height();
      cluster.members.forEach(Member::losePower);
      cluster.members.forEach(Member::start);
      assertResumes(cluster);
      assertThat(cluster.members).allMatch(member -> member.executedHeight > height);
    }
  }

  private static String oldestVoteFile(Member member) {
    return member.disk.names().stream()
        .filter(name -> name.startsWith("votes-v1-"))
        .min(String::compareTo)
        .orElseThrow();
  }

  /** The last final cuts are in vote logs alone, and wait behind all that is replayed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 7})
  void aSlowReplayAfterAPowerCutEverywhereKeepsTheLastBlocks(int size) {
    Cluster cluster = busy(size);
    cluster.load(100, 20.5);
    long height = cluster.height();
    cluster.members.forEach(Member::losePower);
    cluster.members.forEach(member -> member.executableHeight = 0);
    cluster.members.forEach(Member::start);
    cluster.world.runFor(30 * SECOND);
    cluster.members.forEach(member -> member.executableHeight = Long.MAX_VALUE);
    cluster.awaitReady();
    assertThat(cluster.members).allMatch(member -> member.executedHeight > height);
  }

  @Test
  void aWipedValidatorStaysLostThroughASecondRestart() {
    Cluster cluster = busy(4);
    cluster.get(2).loop.kill();
    Member wiped = cluster.get(3);
    wiped.wipe();
    wiped.start();
    cluster.world.runFor(3 * SECOND);
    wiped.losePower();
    wiped.start();
    long height = cluster.height();
    cluster.world.runFor(10 * SECOND);
    assertThat(wiped.consensus.status().standing()).isEqualTo(Standing.LOST);
    assertThat(cluster.height()).isEqualTo(height);

    cluster.get(2).start();
    cluster.awaitReady();
  }

  @Test
  void rollingWipesEraseNoFinalCut() {
    Cluster cluster = busy(4);
    for (Member member : cluster.members) {
      member.wipe();
      member.start();
      cluster.load(50, 1);
      cluster.awaitReady();
    }
    cluster.assertAllServed();
  }

  @Test
  void anOldDiskCatchesUpBeforeItIsReady() {
    Cluster cluster = busy(16);
    Member member = cluster.get(5);
    MemoryDisk old = member.disk.copy();
    cluster.load(100, 5);
    member.loop.kill();
    member.disk = old;
    long height = cluster.height();
    member.start();
    cluster.world.runUntil(member.consensus::isReady, 10 * SECOND);
    assertThat(member.consensus.isReady()).isTrue();
    assertThat(member.executedHeight).isGreaterThan(height);
  }

  @Test
  void disksThatAreKnownToBeCopiesNeverOutwaitThePeerThatKnowsBetter() {
    Cluster cluster = busy(4);
    cluster.get(1).loop.kill();
    List<Member> restored = List.of(cluster.get(2), cluster.get(3));
    List<MemoryDisk> backups = restored.stream().map(member -> member.disk.copy()).toList();
    cluster.load(100, 5);
    cluster.members.forEach(member -> member.loop.kill());
    for (int i = 0; i < 2; i++) {
      restored.get(i).disk = backups.get(i);
      restored.get(i).isCopy = true;
    }
    cluster.members.subList(1, 4).forEach(Member::start);
    cluster.world.runFor(120 * SECOND);
    assertThat(restored).allMatch(member -> member.consensus.status().votedView() == 0);

    cluster.get(0).start();
    cluster.world.runFor(5 * SECOND);
    assertThat(restored).allMatch(member -> member.consensus.status().standing() == Standing.LOST);
  }

  @Test
  void aCopyGoesOnOnceAllHaveAnsweredAndNineTenthsAreOriginals() {
    Cluster cluster = busy(10);
    cluster.members.forEach(Member::losePower);
    cluster.get(0).isCopy = true;
    cluster.members.forEach(Member::start);
    cluster.awaitReady();
  }

  @Test
  void fourCopiesOfFourWaitUntilTheyAreVouchedFor() {
    Cluster cluster = busy(4);
    cluster.members.forEach(Member::losePower);
    cluster.members.forEach(member -> member.isCopy = true);
    cluster.members.forEach(Member::start);
    var votedViews = cluster.members.stream().map(it -> it.consensus.status().votedView()).toList();
    cluster.world.runFor(30_000_000);
    assertThat(cluster.members)
        .map(it -> it.consensus.status())
        .noneMatch(it -> it.standing() == Standing.READY)
        .map(Status::votedView)
        .isEqualTo(votedViews);

    cluster.members.forEach(member -> member.consensus.vouchForDisk());
    cluster.awaitReady();
    assertResumes(cluster);
  }

  @Test
  void aLostDiskDoesNotPassTheFenceOfAnEpochThatItKnowsHasEnded() {
    Cluster cluster = busy(4);
    Member wiped = cluster.get(3);
    wiped.wipe();
    wiped.start();
    wiped.consensus.onProvenFinal(Hash.ofText("the last cut"));
    cluster.load(100, 10);
    assertThat(wiped.consensus.voteMemory()).isEqualTo(VoteMemory.NONE);
  }

  @Test
  void aDiskThatWasKeptFromAForkIsHeldToLaterMarks() {
    Cluster cluster = busy(4);
    Member member = cluster.get(1);
    member.consensus.stop();
    member.loop.kill();
    MemoryDisk kept = member.disk.copy();
    member.start();
    assertResumes(cluster);

    member.loop.kill();
    member.markedView = member.consensus.status().votedView();
    member.disk = kept;
    member.snapshot = Anchor.genesis(cluster.committee);
    member.start();
    assertThat(member.consensus.status().standing()).isEqualTo(Standing.LOST);
  }

  @Test
  void aTwinStopsVotingUntilTheOtherHasGone() {
    Cluster cluster = busy(4);
    Member twin = cluster.get(2);
    long votedView = 0;
    for (int second = 0; second < 30; second++) {
      List.of(0, 1).forEach(peer -> cluster.get(peer).consensus.onTwin(twin.index));
      cluster.load(10, 1);
      votedView = second == 0 ? twin.consensus.status().votedView() : votedView;
    }
    assertThat(twin.consensus.status().votedView()).isEqualTo(votedView);
    assertThat(twin.consensus.isReady()).isFalse();

    cluster.awaitReady();
    cluster.get(0).loop.kill();
    long height = cluster.height();
    cluster.load(10, 5);
    assertThat(cluster.height()).isGreaterThan(height);
  }

  @Test
  void damageToSyncedVotesMakesAValidatorLost() {
    Cluster cluster = busy(4);
    Member member = cluster.get(1);
    member.loop.kill();
    member.disk.corrupt("votes-v1-0000000000000000000", 300);
    member.start();
    assertThat(member.consensus.status().standing()).isEqualTo(Standing.LOST);
    cluster.awaitReady();
  }

  @Test
  void damageIsNotForgottenByAStartThatEndsRightAfterCuttingItOff() {
    Member member = busy(4).get(1);
    member.loop.kill();
    member.disk.corrupt("votes-v1-0000000000000000000", 300);
    member.disk.open("cuts-v2-0");
    assertThatThrownBy(member::start).hasMessageContaining("later release");
    member.loop.kill();
    member.disk.delete("cuts-v2-0");
    member.start();
    assertThat(member.consensus.status().standing()).isEqualTo(Standing.LOST);
  }

  @Test
  void aDiskWithADamagedCutDoesNotPassForWhole() {
    Member member = busy(4).get(1);
    member.loop.kill();
    assertThat(Consensus.remembersVotes(member.disk, 0)).isTrue();
    member.disk.corrupt("cuts-v1-0000000000000000000", 300);
    assertThat(Consensus.remembersVotes(member.disk, 0)).isFalse();
  }

  @Test
  void aValidatorBehindThePrunedHistoryAsksForASnapshot() {
    Cluster cluster = busy(7);
    Member member = cluster.get(3);
    member.wipe();
    cluster.load(100, 2);
    cluster.live().forEach(Member::takeSnapshotAndPrune);
    member.start();
    cluster.awaitReady();
    assertThat(member.snapshot.height()).isPositive();
  }

  @Test
  void aUsedDiskCannotBeFormatted() {
    MemoryDisk disk = busy(1).get(0).disk;
    assertThatThrownBy(() -> Consensus.format(disk)).hasMessageContaining("already holds votes");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomFaultsNeverForkAndProgressResumes(int seed) {
    assertResumes(afterRandomFaults(seed, /* outwaitsSilence= */ true));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void byDefaultThatTakesAnOperatorOnlyIfFewAreReadyAndATenthIsLost(int seed) {
    Cluster cluster = afterRandomFaults(seed, /* outwaitsSilence= */ false);
    cluster.world.runFor(10 * SECOND);
    var standings = cluster.members.stream().map(it -> it.consensus.status().standing()).toList();
    if (Collections.frequency(standings, Standing.READY) <= cluster.committee.faultsMax()
        && 10 * Collections.frequency(standings, Standing.LOST) > standings.size()) {
      cluster.members.forEach(member -> member.consensus.vouchForDisk());
    }
    assertResumes(cluster);
  }

  private static Cluster afterRandomFaults(int seed, boolean outwaitsSilence) {
    int size = new int[] {4, 7, 13}[seed % 3];
    Tuning tuning = new Tuning(seed % 2 == 0 ? 8 : 1024, 3, 50_000, 20_000, 7);
    Cluster cluster = new Cluster(seed, size, tuning.withOutwaitsSilence(outwaitsSilence));
    cluster.awaitReady();
    RandomGenerator random = cluster.world.random().split();
    for (int step = 0; step < 25; step++) {
      strike(cluster, cluster.get(random.nextInt(size)), random);
      cluster.load(40, random.nextDouble(0.05, 1.5));
    }
    cluster.isCut = (_, _) -> false;
    cluster.members.forEach(member -> member.loop.resume());
    cluster.members.stream().filter(member -> !member.loop.isAlive()).forEach(Member::start);
    return cluster;
  }

  private static void assertResumes(Cluster cluster) {
    cluster.awaitReady();
    cluster.load(40, 1);
    cluster.assertAllServed();
  }

  private static void strike(Cluster cluster, Member member, RandomGenerator random) {
    long sides = random.nextLong();
    switch (member.loop.isAlive() ? random.nextInt(8) : -1) {
      case -1 -> member.start();
      case 0 -> member.losePower();
      case 1 -> cluster.leader().losePower();
      case 2 -> member.loop.pause();
      case 3 -> cluster.isCut = (from, to) -> (sides >> from & 1) != (sides >> to & 1);
      case 4 -> {
        if (cluster.members.stream().allMatch(each -> each.consensus.isReady())) {
          member.wipe();
          member.start();
        }
      }
      default -> {
        cluster.isCut = (_, _) -> false;
        cluster.members.forEach(each -> each.loop.resume());
        cluster.members.stream().filter(each -> !each.loop.isAlive()).forEach(Member::start);
      }
    }
  }
}
