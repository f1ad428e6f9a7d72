package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Hash;
import tollgate.consensus.Standing;
import tollgate.consensus.VoteTrace;
import tollgate.crypto.Ballot;
import tollgate.host.Loop.Worker;
import tollgate.host.fake.MemoryDisk;
import tollgate.sim.world.Member;
import tollgate.validator.epoch.Challenge;
import tollgate.validator.peers.Guest;

/** When a restarted validator votes on its disk's word, under the default settings. */
class RestoredDisksTest {
  private static final VoteTrace.Note LATER_VOTE =
      new VoteTrace.Note(9, new Ballot(Ballot.Kind.SKIP, 1, Hash.ZERO), 0);

  private Rig rig;

  @Test
  void imagesWaitForTheOneWhoKnowsBetterHoweverLongItIsSilent() {
    restoreTwoOfFour();
    range(1, 4).forEach(rig::start);
    assertWait(range(1, 4), List.of(0));
  }

  @Test
  void itsAnswerIsWorthNothingOnceItHasLostItsDisk() {
    restoreTwoOfFour();
    rig.member(0).rollBack(new MemoryDisk());
    rig.members().forEach(rig::start);
    assertWait(range(1, 4), List.of(0));
  }

  @Test
  void norOnceItIsKnownToBeACopy() {
    MemoryDisk backup = restoreTwoOfFour().getFirst();
    rig.member(0).rollBack(backup);
    rig.members().forEach(rig::start);
    rig.at(0).doubtDisk();
    assertWait(range(0, 4), List.of(0));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "4, 4", "10, 9", "21, 19"})
  void nineTenthsComeBackWithNoOperator(int size, int back) {
    blackOut(size);
    range(0, back).forEach(rig::start);
    range(0, back).forEach(rig::assertHasAllSaved);
  }

  @ParameterizedTest
  @CsvSource({"4, 3", "9, 8", "10, 8", "21, 18"})
  void fewerNeedTheirOperatorsWordAtEachRestart(int size, int back) {
    blackOut(size);
    for (int round = 0; round < 2; round++) {
      range(0, back).forEach(rig::start);
      assertWait(range(0, back), range(back, size));
      range(0, back).forEach(it -> assertThat(rig.at(it).vouchForDisk()).isTrue());
      range(0, back).forEach(rig::assertHasAllSaved);
    }
  }

  /** To pass this is to fail {@link #imagesWaitForTheOneWhoKnowsBetterHoweverLongItIsSilent}. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/restart-of-many-needs-resume.md",
      withExceptions = AssertionError.class)
  void aQuorumComesBackFromAPowerCutWithNoOperator() {
    blackOut(4);
    range(0, 3).forEach(rig::start);
    rig.world.runFor(60 * SECOND);
    assertThat(rig.at(0).isReady()).isTrue();
  }

  /** They cannot be told from those of {@link #nineTenthsComeBackWithNoOperator}. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/restored-disks-can-still-fork.md",
      withExceptions = AssertionError.class)
  void imagesOfEveryDiskBeginNoSecondHistory() {
    assertNoneVotesAfter(Member::rollBack);
  }

  @Test
  void norDoTheyOnMachinesThatStayedUp() {
    assertNoneVotesAfter(Member::rollBackWithNoReboot);
  }

  private void assertNoneVotesAfter(BiConsumer<Member, MemoryDisk> restore) {
    rig = new Rig(2);
    rig.payFor(1);
    List<MemoryDisk> images = rig.members().mapToObj(it -> rig.member(it).disk().copy()).toList();
    rig.payFor(2);
    rig.cluster.expectFork();
    rig.members().forEach(it -> restore.accept(rig.member(it), images.get(it)));
    rig.world.runFor(SECOND);
    rig.members().forEach(rig::start);
    rig.world.runFor(10 * SECOND);
    assertThat(rig.at(0).status().consensus().votedView()).isZero();
  }

  @Test
  void aReadyThirdBearsOutThoseWhoRestartWhileAThirdIsDown() {
    rig = new Rig(3, 7, Rig.SETTINGS);
    rig.payFor(1);
    range(5, 7).forEach(rig::kill);
    range(3, 5).forEach(rig::start);
    range(0, 5).forEach(rig::assertHasAllSaved);
  }

  @Test
  void knownCopiesWaitForTheLastTenthWhateverAnOperatorSays() {
    blackOut(10);
    range(0, 9).forEach(rig::start);
    range(0, 9).forEach(it -> rig.at(it).doubtDisk());
    rig.world.runFor(10 * SECOND);
    range(0, 9).forEach(it -> assertThat(rig.at(it).vouchForDisk()).isFalse());
    assertWait(range(0, 9), List.of(9));
    rig.start(9);
    assertWait(range(0, 9), range(0, 9));
    range(0, 9).forEach(it -> assertThat(rig.at(it).vouchForDisk()).isTrue());
    rig.members().forEach(rig::assertHasAllSaved);
  }

  /** They may be the restored founders of a committee that has grown since. */
  @ParameterizedTest
  @CsvSource({"1, 1", "4, 4", "4, 3", "7, 5"})
  void aQuorumOfCopiesNeedsItsOperatorsWordThoughAllHaveAnswered(int size, int copies) {
    blackOut(size);
    rig.members().forEach(rig::start);
    range(0, copies).forEach(it -> rig.at(it).doubtDisk());
    assertWait(range(0, copies), range(0, copies));
    range(0, copies).forEach(it -> assertThat(rig.at(it).vouchForDisk()).isTrue());
    rig.members().forEach(rig::assertHasAllSaved);
  }

  /** As after a fork, if only the dropped branch had a handover. */
  @Test
  void aTraceOfALaterEpochLastsOnlyUntilItsKeyHasVotedInThisOne() {
    rig = new Rig(2);
    rig.payFor(1);
    rig.member(3).wipe();
    rig.member(3).memory().write(LATER_VOTE);
    rig.start(3);
    rig.assertHasAllSaved(3);
    rig.kill(0);
    rig.payFor(3);

    rig.start(3);
    rig.assertHasAllSaved(3);
  }

  @Test
  void norDoesItKeepALostDiskOutOfARecovery() {
    EpochRig epochs = new EpochRig(1, 4, 4);
    var recovery = epochs.change(range(0, 4), 0, 1);
    epochs.machines.forEach(it -> it.loop().kill());
    for (EpochRig.Machine lost : epochs.machines.subList(2, 4)) {
      lost.wipe(0);
      lost.memory.write(LATER_VOTE);
    }
    epochs.machines.forEach(it -> it.start(recovery));
    epochs.awaitEpoch(1);
    epochs.audit();
  }

  @Test
  void survivorsThatAreCopiesCarryNoRecovery() {
    EpochRig epochs = new EpochRig(1, 4, 4);
    var recovery = epochs.change(range(0, 4), 0, 1);
    epochs.machines.subList(2, 4).forEach(it -> it.wipe(0));
    epochs.machines.forEach(it -> it.start(recovery));
    range(0, 2).forEach(it -> epochs.at(it).validator().doubtDisk());
    epochs.world.runFor(30 * SECOND);
    assertThat(epochs.handovers).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void unlessTheirOperatorsResumeThem(int copies) {
    EpochRig epochs = new EpochRig(1, 4, 4);
    var recovery = epochs.change(range(0, 4), 0, 1);
    epochs.machines.subList(2, 4).forEach(it -> it.wipe(0));
    epochs.machines.forEach(it -> it.start(recovery));
    range(0, copies).forEach(it -> epochs.at(it).validator().doubtDisk());
    for (EpochRig.Machine copy : epochs.machines.subList(0, copies)) {
      epochs.world.runFor(15 * SECOND);
      assertThat(epochs.handovers).isEmpty();
      assertThat(copy.validator().status().warnings().awaited()).isNotEmpty();
      assertThat(copy.validator().vouchForDisk()).isTrue();
    }
    epochs.awaitEpoch(1);
    epochs.audit();
  }

  @Test
  void oneRestartAtAHandoverWithAMemberDownNeedsNoOperator() {
    restartOneAtAHandover(new EpochRig(1, 4), range(0, 4));
  }

  @Test
  void norDoesOneAtAReplacement() {
    EpochRig epochs = new EpochRig(1, 4);
    epochs.at(4).follow();
    restartOneAtAHandover(epochs, List.of(0, 1, 4, 3));
  }

  @Test
  void threeVouchedJoinersWithOneDownNeedNoOperator() {
    growFromOneToFourWithOneDown(EpochRig.Machine::follow);
  }

  @Test
  void norDoThreeThatFormattedThemselves() {
    growFromOneToFourWithOneDown(EpochRig.Machine::followUnvouched);
  }

  /** The founder that missed the end answers their challenges, but is no quorum. */
  @Test
  void restoredJoinersWaitThoughAMemberOfTheEndedEpochIsStillInOffice() {
    EpochRig epochs = new EpochRig(1, 4);
    List<EpochRig.Machine> joiners = epochs.machines.subList(4, 10);
    joiners.forEach(EpochRig.Machine::followUnvouched);
    epochs.world.runFor(5 * SECOND);
    List<Runnable> restores = joiners.stream().map(EpochRig.Machine::backUp).toList();
    epochs.cutOff.set(3);
    epochs.untold.set(3);
    epochs.propose(0, epochs.change(range(0, 10)));
    epochs.await("they vote", () -> joiners.stream().allMatch(it -> votedViewOf(it) > 20));
    epochs.cutOff.clear();
    joiners.forEach(EpochRig.Machine::losePower);
    epochs.world.runFor(SECOND);
    range(0, 3).forEach(it -> epochs.at(it).losePower());
    restores.forEach(Runnable::run);
    epochs.world.runFor(10 * SECOND);
    epochs.untold.clear();
    epochs.world.runFor(30 * SECOND);

    assertThat(joiners).allMatch(it -> it.epoch() == 1 && votedViewOf(it) == 0);
  }

  private static long votedViewOf(EpochRig.Machine machine) {
    var status = machine.validator().status().consensus();
    return status == null ? 0 : status.votedView();
  }

  @Test
  void aMemberAnswersNoChallengeBeforeItIsReadyNorOnceItHasRunTheLastCut() {
    EpochRig epochs = new EpochRig(1, 4);
    assertThat(answersChallenge(epochs)).isTrue();
    epochs.at(0).start();
    assertThat(answersChallenge(epochs)).isFalse();
    epochs.awaitEpoch(0);

    for (EpochRig.Machine slow : epochs.machines.subList(1, 4)) {
      slow.loop().setJobMicros(worker -> worker == Worker.BULK ? 20 * SECOND : 100);
    }
    epochs.propose(0, epochs.change(range(0, 4)));
    epochs.world.runFor(2 * SECOND);
    assertThat(answersChallenge(epochs)).isFalse();
    epochs.at(0).start();
    range(0, 10).forEach(_ -> assertThat(answersChallenge(epochs)).isFalse());
    assertThat(epochs.handovers).isEmpty();
  }

  private static boolean answersChallenge(EpochRig epochs) {
    List<Optional<byte[]>> answers = new ArrayList<>();
    byte[] request = new Challenge.Request(Hash.ZERO).toFrame();
    epochs.at(0).validator().serveFollower(Guest.STRANGER, request, answers::add);
    epochs.world.runFor(SECOND);
    return answers.getFirst().isPresent();
  }

  private static void growFromOneToFourWithOneDown(Consumer<EpochRig.Machine> follow) {
    EpochRig epochs = new EpochRig(1, 1);
    range(1, 4).stream().map(epochs::at).forEach(follow);
    epochs.world.runFor(5 * SECOND);
    epochs.at(3).losePower();
    epochs.propose(0, epochs.change(range(0, 4)));
    epochs.awaitEpoch(1);
    epochs.audit();
  }

  private static void restartOneAtAHandover(EpochRig epochs, List<Integer> next) {
    EpochRig.Machine late = epochs.at(1);
    epochs.at(3).losePower();
    epochs.world.runFor(5 * SECOND);
    late.loop().setJobMicros(worker -> worker == Worker.BULK ? 20 * SECOND : 100);
    epochs.propose(0, epochs.change(next));
    epochs.world.runFor(8 * SECOND);
    assertThat(epochs.handovers).isEmpty();

    late.start();
    epochs.awaitEpoch(1);
    epochs.audit();
  }

  @Test
  void aSlowHandoverWithAMemberDownNeedsNoOperator() {
    EpochRig epochs = new EpochRig(1, 4);
    epochs.at(3).losePower();
    epochs.propose(0, epochs.change(List.of(1, 0, 2, 3)));
    epochs.await(
        "the epoch ends",
        () -> epochs.members().stream().anyMatch(EpochRig.Machine::hasSeenTheEnd));
    range(0, 3).forEach(it -> epochs.at(it).loop().pause());
    epochs.world.runFor(30 * SECOND);
    range(0, 3).forEach(it -> epochs.at(it).loop().resume());
    epochs.awaitEpoch(1);
    epochs.audit();
  }

  @Test
  void imagesFromJustAfterAHandoverWaitAsAnyOthers() {
    EpochRig epochs = new EpochRig(1, 4);
    epochs.propose(0, epochs.change(List.of(0, 1, 2, 3)));
    assertRestoredPairWaits(epochs, 0);
  }

  /** It learns of the handover from its machine's memory, or else from its file or a peer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSoleFoundersBackupDoesNotGoOnInItsEndedEpoch(boolean isRebooted) {
    assertRestoredFounderWaits(isRebooted, /* isTold= */ isRebooted);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/restored-disks-can-still-fork.md",
      withExceptions = AssertionError.class)
  void norDoesOneThatHearsNothing() {
    assertRestoredFounderWaits(/* isRebooted= */ true, /* isTold= */ false);
  }

  private static void assertRestoredFounderWaits(boolean isRebooted, boolean isTold) {
    EpochRig epochs = new EpochRig(1, 1);
    EpochRig.Machine founder = epochs.at(0);
    Runnable restore = founder.backUp();
    epochs.world.runFor(20 * SECOND);
    epochs.propose(0, epochs.change(List.of(0, 1, 2, 3)));
    epochs.await("the epoch ends", () -> epochs.handovers.size() == 1);
    epochs.machines.subList(1, 4).forEach(EpochRig.Machine::join);
    epochs.awaitEpoch(1);
    epochs.untold.set(0);
    if (isRebooted) {
      founder.losePower();
    }
    restore.run();
    if (isTold) {
      epochs.world.runFor(SECOND);
      founder.tell();
    }
    for (int step = 0; step < 100 && founder.epoch() == 0; step++) {
      var status = founder.validator().status().consensus();
      assertThat(status == null ? 0 : status.votedView()).isZero();
      epochs.world.runFor(SECOND / 10);
    }

    epochs.untold.clear();
    epochs.audit();
  }

  @Test
  void backupsOnMachinesThatStayedUpAreLost() {
    EpochRig epochs = new EpochRig(1, 4);
    epochs.propose(0, epochs.change(List.of(0, 1, 2, 3)));
    restorePair(epochs, 0, it -> it.loop().kill());
    assertThat(epochs.machines.subList(1, 3))
        .allMatch(it -> it.validator().status().consensus().standing() == Standing.LOST);
  }

  @Test
  void soDoImagesWhoseOnlyWitnessHasJustJoined() {
    EpochRig epochs = new EpochRig(1, 4);
    epochs.at(4).follow();
    epochs.world.runFor(10 * SECOND);
    epochs.propose(0, epochs.change(List.of(4, 1, 2, 3)));
    assertRestoredPairWaits(epochs, 4);
  }

  /** To these three, all looks as in the test above. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPowerCutJustAfterAHandoverWaitsForTheJoinerOrForOperators(boolean isResumed) {
    EpochRig epochs = new EpochRig(1, 4);
    List<EpochRig.Machine> staying = epochs.machines.subList(1, 4);
    epochs.propose(0, epochs.change(List.of(4, 1, 2, 3)));
    epochs.await("they settle", () -> staying.stream().allMatch(it -> it.recordedEpoch() == 1));
    staying.forEach(EpochRig.Machine::losePower);
    staying.forEach(EpochRig.Machine::start);
    epochs.world.runFor(20 * SECOND);
    assertThat(staying)
        .allMatch(it -> it.validator().status().warnings().awaited().equals(List.of(0)));

    if (isResumed) {
      staying.forEach(it -> it.validator().vouchForDisk());
    } else {
      epochs.at(4).join();
    }
    epochs.audit();
  }

  private static void assertRestoredPairWaits(EpochRig epochs, int witness) {
    restorePair(epochs, witness, EpochRig.Machine::losePower);
    assertThat(epochs.machines.subList(1, 3))
        .allMatch(it -> it.validator().status().warnings().awaited().equals(List.of(0)));
  }

  /** The witness has seat 0. A second start must not make the disks seem current either. */
  private static void restorePair(EpochRig epochs, int witness, Consumer<EpochRig.Machine> stop) {
    epochs.await(
        "all have settled",
        () -> epochs.members().stream().allMatch(it -> it.recordedEpoch() == 1));
    epochs.cutOff.set(3);
    List<Runnable> restores = List.of(epochs.at(1).backUp(), epochs.at(2).backUp());
    epochs.world.runFor(3 * SECOND);
    List.of(witness, 1, 2).forEach(it -> stop.accept(epochs.at(it)));
    restores.forEach(Runnable::run);
    epochs.world.runFor(SECOND);
    range(1, 3).forEach(it -> epochs.at(it).start());
    epochs.cutOff.clear();
    epochs.world.runFor(20 * SECOND);

    for (int restored : range(1, 3)) {
      var status = epochs.at(restored).validator().status();
      assertThat(status.consensus().votedView()).isZero();
    }
  }

  private void blackOut(int size) {
    rig = new Rig(size, size, Rig.SETTINGS);
    rig.payFor(1);
    rig.members().forEach(it -> rig.member(it).losePower());
  }

  /** Of the three that made the last cuts, only validator 0 remembers them. Returns all images. */
  private List<MemoryDisk> restoreTwoOfFour() {
    rig = new Rig(2);
    rig.payFor(1);
    rig.kill(1);
    List<MemoryDisk> images = rig.members().mapToObj(it -> rig.member(it).disk().copy()).toList();
    rig.payFor(4);
    rig.members().forEach(rig::kill);
    rig.world.runFor(SECOND);
    range(2, 4).forEach(it -> rig.member(it).rollBack(images.get(it)));
    // So that the story's own assertion is what fails.
    rig.cluster.expectFork();
    return images;
  }

  private void assertWait(List<Integer> members, List<Integer> awaited) {
    rig.world.runFor(60 * SECOND);
    for (int member : members) {
      assertThat(rig.at(member).status().consensus().votedView()).isZero();
      assertThat(rig.at(member).status().warnings().awaited()).isEqualTo(awaited);
    }
  }

  private static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }
}
