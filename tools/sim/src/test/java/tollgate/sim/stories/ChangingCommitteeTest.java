package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.consensus.Message;
import tollgate.consensus.Standing;
import tollgate.consensus.Status;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.Votes;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.Deployment;
import tollgate.protocol.Handover;
import tollgate.protocol.Window;
import tollgate.sim.faults.Lie;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.Phase;
import tollgate.validator.Trail;
import tollgate.validator.Validator;
import tollgate.validator.answer.Answer;
import tollgate.validator.door.Admission;
import tollgate.validator.history.CutRecord;

final class ChangingCommitteeTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tollgate.epochSeeds", 4));
  }

  @Test
  void validatorsJoinLeaveAndAreReplacedUntilNoFounderIsLeft() {
    EpochRig rig = new EpochRig(1, 4);
    List<List<Integer>> lineups =
        List.of(
            List.of(0, 1, 2, 3, 4),
            List.of(1, 2, 3, 4),
            List.of(5, 2, 3, 4),
            List.of(4, 5, 6, 3),
            List.of(4, 5, 6, 7));
    for (List<Integer> keys : lineups) {
      int epoch = rig.handovers.size() + 1;
      rig.propose(3, rig.change(keys));
      rig.await("the handover", () -> rig.handovers.size() == epoch);
      rig.members().stream().filter(machine -> !machine.isUp()).forEach(Machine::join);
      rig.awaitEpoch(epoch);
      rig.world.runFor(SECOND);
    }
    rig.audit();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void receiptsHardlyPauseThoughTheNewcomerHasYetToStart(long seed) {
    EpochRig rig = new EpochRig(seed, 7);
    rig.propose(3, rig.change(List.of(0, 1, 2, 3, 4, 5, 7)));
    rig.await(
        "a door opens",
        () -> rig.at(0).epoch() == 1 && rig.at(0).validator().phase().whyClosed().isEmpty());
    assertThat(rig.at(0).validator().executedHeight())
        .isEqualTo(rig.handovers.getFirst().last().height());
    rig.awaitEpoch(1);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.longestSilenceMicros).isLessThan(SECOND / 2);
    rig.audit();
    assertThat(rig.at(0).validator().status().consensus())
        .as("views start again in each epoch, though heights go on")
        .matches(status -> status.view() < Rig.SETTINGS.tuning().termViews());
  }

  /** Saving, syncing and opening take a quarter of a second each, as on busy real machines. */
  @Test
  void aHandoverOnBusyMachinesMakesNoSilenceOfTwoSeconds() {
    assertNoSilenceOfTwoSeconds(busy(250_000));
  }

  @Test
  void norDoesOneWhoseStepsTakeTwiceAsLong() {
    assertNoSilenceOfTwoSeconds(busy(500_000));
  }

  /** Every job takes a tenth of a second, votes and cuts too. */
  @Test
  void norDoesOneOnStarvedMachines() {
    assertNoSilenceOfTwoSeconds(starved(100_000));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/saturated-cores-break-bounds.md",
      withExceptions = AssertionError.class)
  void norDoesOneOnMachinesTwiceAsStarved() {
    assertNoSilenceOfTwoSeconds(starved(200_000));
  }

  private static EpochRig busy(long stepMicros) {
    EpochRig rig = new EpochRig(1, 4);
    rig.slowMoves(stepMicros);
    return rig;
  }

  private static EpochRig starved(long jobMicros) {
    EpochRig rig = new EpochRig(1, 4);
    rig.machines.forEach(it -> it.loop().setJobMicros(_ -> jobMicros));
    return rig;
  }

  private static void assertNoSilenceOfTwoSeconds(EpochRig rig) {
    rig.propose(0, rig.change(List.of(0, 1, 2, 3)));
    rig.world.runFor(20 * SECOND);
    Invariant.check(rig.at(0).epoch() == 1, "the committee has changed");
    assertThat(rig.longestSilenceMicros).isLessThan(2 * SECOND);
  }

  @Test
  void aLeaverDeniesNothingThatItsDiskMayYetGiveBack() {
    EpochRig rig = new EpochRig(1, 4);
    rig.propose(0, rig.change(List.of(0, 1, 2, 4)));
    rig.await("it has left", rig.at(3)::hasSeenTheEnd);
    rig.world.runFor(SECOND);
    List<Answer<List<CutRecord>>> answers = new ArrayList<>();
    for (boolean isUnreadable : List.of(true, true, false)) {
      rig.at(3).disk().setUnreadable("history", isUnreadable);
      rig.world.runFor(isUnreadable ? 0 : 10 * SECOND);
      rig.at(3).validator().receipts().cuts(1, 1, answers::add);
      rig.world.runFor(SECOND);
    }

    assertThat(answers.subList(0, 2)).allMatch(Answer.Withheld.class::isInstance);
    assertThat(answers.getLast())
        .matches(it -> it instanceof Answer.Given<List<CutRecord>>(var cuts) && cuts.size() == 1);
  }

  /** As when it starts before its disk is mounted. Its successor would take a denial as final. */
  @Test
  void norDoesOneThatStartsOnAnEmptyFolder() {
    EpochRig rig = new EpochRig(1, 4);
    rig.propose(0, rig.change(List.of(0, 1, 2, 4)));
    rig.awaitEpoch(1);
    rig.at(3).wipe(0);
    rig.at(3).start();
    rig.await("it has left", rig.at(3)::hasSeenTheEnd);
    List<Answer<List<CutRecord>>> answers = new ArrayList<>();
    rig.at(3).validator().receipts().cuts(1, 1, answers::add);
    rig.world.runFor(SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.Withheld.class);
  }

  /** The handover of its own epoch still lists it, and it never enters the next. */
  @Test
  void oneThatWasRemovedTwoChangesLaterServesItsHeightsAndDeniesNoReceipt() {
    EpochRig rig = new EpochRig(1, 4);
    Machine away = removeTheFirstAfterAChangeThatItMisses(rig);
    away.start();
    rig.await("it hears of the changes", away::hasSeenTheEnd);
    rig.world.runFor(10 * SECOND);
    List<Answer<List<CutRecord>>> heights = new ArrayList<>();
    List<Answer<Trail>> trails = new ArrayList<>();
    away.validator().receipts().cuts(1, 1, heights::add);
    away.validator().receipts().find(List.copyOf(rig.saved.keySet()).getLast(), trails::add);
    rig.world.runFor(SECOND);

    assertThat(heights)
        .singleElement()
        .matches(it -> it instanceof Answer.Given<List<CutRecord>>(var cuts) && cuts.size() == 1);
    assertThat(trails).singleElement().isInstanceOf(Answer.Withheld.class);
    assertThat(away.validator().phase()).isEqualTo(Phase.CATCHING_UP);
  }

  @Test
  void onAnEmptyFolderSuchAOneDeniesNoHeight() {
    EpochRig rig = new EpochRig(1, 4);
    Machine away = removeTheFirstAfterAChangeThatItMisses(rig);
    away.wipe(0);
    away.start();
    rig.await("it hears of the changes", away::hasSeenTheEnd);
    List<Answer<List<CutRecord>>> answers = new ArrayList<>();
    away.validator().receipts().cuts(1, 1, answers::add);
    rig.world.runFor(SECOND);

    assertThat(answers).singleElement().isInstanceOf(Answer.Withheld.class);
  }

  private static Machine removeTheFirstAfterAChangeThatItMisses(EpochRig rig) {
    rig.world.runFor(10 * SECOND);
    rig.at(0).losePower();
    for (List<Integer> keys : List.of(List.of(3, 2, 1, 0), List.of(3, 2, 1, 4))) {
      int epoch = rig.handovers.size() + 1;
      rig.propose(1, rig.change(keys));
      rig.awaitEpoch(epoch);
    }
    return rig.at(0);
  }

  /** One that stays takes them into the next epoch. */
  @Test
  void aLeaverTellsAllWhoWaitForWhatNoCutHasTaken() {
    EpochRig rig = new EpochRig(1, 4);
    Validator leaver = rig.at(3).validator();
    Deployments deployments = new Deployments();
    Set<Hash> waiting = new HashSet<>();
    rig.propose(0, rig.change(List.of(0, 1, 2, 4)));
    while (!rig.at(3).hasSeenTheEnd()) {
      Window window = Window.starting(rig.world.nowMicros() / 1000, 60_000);
      Deployment payment = deployments.pay(7, Deployments.address(9), 1, window);
      waiting.add(payment.id());
      Runnable told = () -> waiting.remove(payment.id());
      leaver.receipts().await(payment.id(), _ -> told.run());
      leaver.submit(
          0,
          payment.toBytes(),
          admission -> {
            if (!(admission instanceof Admission.Admitted)) {
              told.run();
            }
          },
          _ -> told.run());
      rig.world.runFor(SECOND / 100);
    }
    rig.world.runFor(SECOND);

    assertThat(waiting).isEmpty();
    assertThat(leaver.status().mempool()).isZero();
  }

  /**
   * Two of seven lie, one of them the leader. One leaves, and the other is the next first leader.
   */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"TWINS", "SKEW_TIME"})
  void liarsNeitherStopAChangeNorLoseAReceipt(Lie lie) {
    EpochRig rig = new EpochRig(lie.ordinal(), 7);
    int leader = Objects.requireNonNull(rig.at(0).validator().status().consensus()).leader();
    int stays = (leader + 1) % 7;
    List.of(leader, stays).forEach(key -> rig.at(key).turn(lie));
    List<Integer> next =
        new ArrayList<>(IntStream.range(0, 7).map(i -> (stays + i) % 7).boxed().toList());
    next.set(6, 7);
    rig.propose(next.get(1), rig.change(next));
    rig.await("the handover", () -> rig.handovers.size() == 1);
    rig.at(7).join();
    rig.awaitEpoch(1);
    rig.at(leader).losePower();
    rig.propose(7, rig.change(next.reversed()));
    rig.awaitEpoch(2);
    rig.audit();
  }

  /** It runs the last cut again, from a disk that has forgotten its votes in the next epoch. */
  @Test
  void anOldDiskThatRepeatsAHandoverIsNotReadyAtOnce() {
    EpochRig rig = new EpochRig(6, 4);
    rig.propose(1, rig.change(List.of(3, 2, 1, 0)));
    Machine restored = rig.at(0);
    rig.await("the last cut", () -> restored.validator().succession().mayMoveOn());
    Runnable restore = restored.backUp();
    rig.awaitEpoch(1);
    restored.losePower();
    rig.world.runFor(SECOND / 2);
    // Or else the others would show it its forgotten votes.
    rig.machines.subList(1, 4).forEach(Machine::start);
    rig.machines.subList(1, 4).forEach(it -> it.validator().vouchForDisk());
    rig.awaitEpoch(1);
    restore.run();
    rig.await("it moves on again", () -> restored.epoch() == 1);
    rig.world.runFor(SECOND / 4);
    assertThat(restored.validator().status().consensus())
        .extracting(Status::standing)
        .isNotEqualTo(Standing.READY);
    rig.audit();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPowerCutEverywhereAtAnyMomentOfAChangeLosesNothing(long seed) {
    EpochRig rig = new EpochRig(seed, 4);
    CommitteeChange change = rig.change(List.of(4, 1, 2, 3));
    rig.propose(1, change);
    rig.world.runFor(rig.world.random().nextLong(SECOND / 2));
    rig.machines.subList(0, 4).forEach(Machine::losePower);
    rig.machines.subList(0, 4).forEach(Machine::start);
    rig.await("it goes on", () -> rig.at(1).validator().isReady() || rig.at(1).epoch() == 1);
    if (rig.at(1).epoch() == 0) {
      rig.propose(1, change);
    }
    rig.await("the handover", () -> rig.handovers.size() == 1);
    rig.at(4).join();
    rig.awaitEpoch(1);
    rig.audit();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twoChangesAtOnceEndTheEpochOnceWithOneDownAndOneCutOff(long seed) {
    EpochRig rig = new EpochRig(seed, 7);
    rig.at(0).losePower();
    rig.propose(2, rig.change(List.of(0, 1, 2, 3, 4, 5)));
    rig.propose(3, rig.change(List.of(6, 4, 3, 2, 1, 0)));
    rig.world.runFor(rig.world.random().nextLong(SECOND / 2));
    rig.cutOff.set(1);
    rig.await("the handover", () -> rig.handovers.size() == 1);
    rig.world.runFor(2 * SECOND);
    rig.cutOff.clear();
    rig.awaitEpoch(1);
    rig.at(0).start();
    rig.audit();
  }

  @Test
  void anAbsentValidatorAndAWipedOneFollowTwoChanges() {
    EpochRig rig = new EpochRig(2, 4);
    rig.at(0).losePower();
    for (int epoch = 1; epoch <= 2; epoch++) {
      rig.propose(1, rig.change(List.of(3, 2, 1, 0)));
      rig.awaitEpoch(epoch);
    }
    rig.at(0).start();
    rig.awaitEpoch(2);
    rig.at(1).wipe(0);
    rig.at(1).start();
    rig.audit();
  }

  @Test
  void oneThatMissedAHandoverAnswersNothingUntilItIsInTheNewEpoch() {
    EpochRig rig = new EpochRig(5, 4);
    Machine absent = rig.at(0);
    absent.losePower();
    rig.propose(1, rig.change(List.of(3, 2, 1, 0)));
    rig.awaitEpoch(1);
    absent.start();
    Set<Phase> phases = EnumSet.noneOf(Phase.class);
    while (absent.epoch() == 0) {
      phases.add(absent.validator().phase());
      rig.world.runFor(SECOND / 20);
    }
    assertThat(phases).contains(Phase.CATCHING_UP).doesNotContain(Phase.STALE, Phase.READY);
    rig.audit();
  }

  @Test
  void oneThatRestartsAsItsEpochEndsHasNotCaughtUpWhileItReplays() {
    EpochRig rig = new EpochRig(1, 4);
    Machine late = rig.at(0);
    rig.slowMoves(500_000);
    rig.propose(1, rig.change(List.of(0, 1, 2, 3)));
    rig.await("the end", late::hasSeenTheEnd);
    Handover handover = late.validator().succession().handover().orElseThrow();
    rig.await(
        "its receipts",
        () -> late.validator().status().history().high() == handover.last().height());
    late.loop().kill();
    late.start();
    late.validator().succession().onHandover(handover);
    while (late.epoch() == 0) {
      if (late.validator().phase() == Phase.STALE) {
        assertThat(late.validator().status().height()).isEqualTo(handover.last().height());
      }
      rig.world.runFor(100);
    }
    rig.audit();
  }

  @Test
  void aWipedDiskDoesNotWinBackItsVoteByChangingEpoch() {
    EpochRig rig = new EpochRig(3, 4);
    rig.propose(1, rig.change(List.of(3, 2, 1, 0)));
    rig.awaitEpoch(1);
    for (int key : List.of(0, 1)) {
      rig.at(key).wipe(0);
      rig.at(key).start();
    }
    rig.world.runFor(SECOND);
    long height = rig.at(2).validator().executedHeight();
    rig.world.runFor(30 * SECOND);
    assertThat(rig.at(0).epoch()).isOne();
    assertThat(rig.at(2).validator().executedHeight()).isEqualTo(height);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRecoveryLosesNoReceiptThoughOnlyOneSurvivorSawTheLast(long seed) {
    int size = seed % 2 == 0 ? 4 : 7;
    EpochRig rig = new EpochRig(seed, size);
    int faults = rig.committee().faultsMax();
    rig.world.runFor(rig.world.random().nextLong(10 * SECOND));
    // All survivors but the first fall behind, and enough others for a quorum lose their disks.
    rig.cutOff.set(1, faults + 1);
    rig.world.runFor(rig.world.random().nextLong(4 * SECOND));
    rig.members().forEach(Machine::losePower);
    rig.machines.subList(faults + 1, size).forEach(machine -> machine.wipe(0));
    rig.cutOff.clear();
    int held = rig.saved.size();

    Integer[] survivors = IntStream.rangeClosed(0, faults).boxed().toArray(Integer[]::new);
    CommitteeChange recovery = rig.change(IntStream.range(0, size).boxed().toList(), survivors);
    rig.machines.subList(1, size).forEach(machine -> machine.start(recovery));
    rig.world.runFor(20 * SECOND);
    assertThat(rig.handovers).as("while a survivor is unheard").isEmpty();
    assertThat(rig.saved).hasSize(held);

    rig.at(0).start(recovery);
    rig.awaitEpoch(1);
    assertThat(rig.handovers.getFirst().next().isRecovery()).isTrue();
    rig.audit();
  }

  /** Two of four signers make a short certificate, and these two keys have left. */
  @Test
  void retiredKeysShortOfAQuorumCannotStopALaterEpoch() {
    EpochRig rig = new EpochRig(6, 4);
    Committee founders = rig.committee();
    for (List<Integer> keys : List.of(List.of(4, 1, 2, 3), List.of(4, 5, 2, 3))) {
      int epoch = rig.handovers.size() + 1;
      rig.propose(3, rig.change(keys));
      rig.await("the handover", () -> rig.handovers.size() == epoch);
      rig.members().stream().filter(machine -> !machine.isUp()).forEach(Machine::join);
      rig.awaitEpoch(epoch);
    }
    Ballot other = Ballot.checkpoint(rig.handovers.getFirst().last().height(), Hash.ofText("x"));
    List<Bytes> signatures =
        Stream.of(0, 1)
            .map(key -> FakeSignatures.signer(key).vote(other.statement(founders.domain())))
            .toList();
    Votes forged =
        new Votes(
            other,
            BitSet.valueOf(new long[] {0b11}),
            founders.scheme().add(signatures).orElseThrow());
    assertThat(rig.committee().certifiesShort(forged)).isTrue();

    rig.at(3).validator().onFrame(2, new Message.Vote(forged).toFrame());
    rig.world.runFor(SECOND);
    assertThat(rig.at(3).validator().phase()).isEqualTo(Phase.READY);
    rig.audit();
  }

  @Test
  void onlyAQuorumOfThisEpochChangesTheCommitteeAndOnlyByALittle() {
    EpochRig rig = new EpochRig(4, 4);
    Committee founders = rig.committee();
    CommitteeChange change = rig.change(List.of(0, 1, 2, 4));
    var two = new CommitteeChange(change.next(), change.approvals().subList(0, 2));
    var other = new CommitteeChange(rig.change(List.of(0, 1, 2, 5)).next(), change.approvals());
    assertThatThrownBy(() -> two.check(founders)).hasMessageContaining("2 of the 3 approvals");
    assertThatThrownBy(() -> two.approvedBy(FakeSignatures.signer(4), founders).check(founders))
        .hasMessageContaining("not a member's");
    assertThatThrownBy(() -> other.check(founders)).hasMessageContaining("another change");
    assertThatThrownBy(() -> rig.change(List.of(0, 1, 4, 5)))
        .hasMessageContaining("at most 1 of 4");
    assertThatThrownBy(() -> rig.change(List.of(0, 1, 2, 3), 0))
        .hasMessageContaining("2 surviving");

    rig.propose(3, two);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.handovers).isEmpty();
    rig.propose(0, change);
    rig.awaitEpoch(1);
    assertThatThrownBy(() -> change.check(rig.committee())).hasMessageContaining("this is epoch 1");
    Handover real = rig.handovers.getFirst();
    var forged = new Handover(other.next(), real.cutHash(), real.last(), real.votes());
    assertThatThrownBy(() -> forged.follow(founders)).hasMessageContaining("not certified");

    Ballot above = Ballot.checkpoint(real.last().height() + 1, real.last().hash());
    Votes retired =
        Votes.single(above, 0, FakeSignatures.signer(0).vote(above.statement(founders.domain())));
    assertThat(founders.verifies(retired)).isTrue();
    assertThat(rig.committee().verifies(retired)).isFalse();
  }
}
