package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.consensus.Consensus;
import tollgate.consensus.EpochDisk;
import tollgate.consensus.Standing;
import tollgate.host.Disk;
import tollgate.host.Loop;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.CommitteeDifference;
import tollgate.protocol.Deployment;
import tollgate.protocol.Window;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.IntentSearch;
import tollgate.validator.Validator;
import tollgate.validator.answer.Answer;
import tollgate.validator.door.Admission;
import tollgate.validator.metrics.Count;

/**
 * What lives through a change of committee, and what a crash may find before its state is saved.
 */
final class RunningHandoverTest {
  private static final List<Integer> REVERSED = List.of(3, 2, 1, 0);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tollgate.epochSeeds", 2));
  }

  /** The manual's figure is from {@code -Dtollgate.committee=300}. */
  @Test
  void inFourRegionsReceiptsPauseForUnderASecond() {
    int size = Integer.getInteger("tollgate.committee", 13);
    long seed = Long.getLong("tollgate.seed", 1);
    EpochRig rig = new EpochRig(seed, size, size + 1, Rig.SETTINGS, /* hasRegions= */ true);
    rig.payMicros = 10_000;
    rig.world.runFor(SECOND);
    rig.longestSilenceMicros = 0;
    proposeAsDifference(rig, IntStream.rangeClosed(0, size).filter(it -> it != 5).boxed().toList());
    rig.awaitEpoch(1);
    rig.world.runFor(2 * SECOND);
    System.out.println("the longest silence, in ms: " + rig.longestSilenceMicros / 1000);
    long lastHeight = rig.handovers.getFirst().last().height();
    assertThat(rig.saved.values()).anyMatch(it -> it.receipt().height() > lastHeight);
    assertThat(rig.longestSilenceMicros).isLessThan(SECOND);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underLoadTheLastCutIsTheLastWithBlocks(long seed) {
    EpochRig rig = new EpochRig(seed, 4, 4, Rig.SETTINGS, /* hasRegions= */ true);
    rig.payMicros = 2_000;
    rig.world.runFor(SECOND);

    proposeAsDifference(rig, REVERSED);
    rig.awaitEpoch(1);
    rig.audit();

    assertThat(rig.refereeOf(0).lastHeightWithBlocks())
        .isEqualTo(rig.handovers.getFirst().last().height());
  }

  @Test
  void differencesBuildOnOneAnother() {
    EpochRig rig = new EpochRig(2, 4);
    for (List<Integer> keys : List.of(List.of(0, 2, 3, 1, 4), List.of(4, 0, 2, 3))) {
      int epoch = rig.handovers.size() + 1;
      proposeAsDifference(rig, keys);
      rig.awaitEpoch(epoch);
      rig.members().stream().filter(it -> !it.isUp()).forEach(Machine::join);
      rig.awaitEpoch(epoch);
      assertThat(rig.members()).map(it -> it.key).containsExactlyInAnyOrderElementsOf(keys);
    }
    rig.audit();
  }

  @Test
  void aDoorStaysOpenAndAllThatItHasAdmittedRunsWithoutBeingSentAgain() {
    EpochRig rig = new EpochRig(1, 4);
    Validator door = rig.at(3).validator();
    // So that the move finds a question to the ledger under way.
    rig.at(3).loop().setJobMicros(worker -> worker == Loop.Worker.EXECUTE ? 15_000 : 100);
    List<Long> heights = new ArrayList<>();
    door.subscribe(cut -> heights.add(cut.record().height()));
    Deployments deployments = new Deployments();
    Set<Hash> waiting = new HashSet<>();
    rig.propose(0, rig.change(REVERSED));
    for (int i = 0; i < 100; i++) {
      Window window = Window.starting(rig.world.nowMicros() / 1000, 60_000);
      Deployment payment = deployments.pay(i, Deployments.address(9), 1, window);
      waiting.add(payment.id());
      door.receipts().await(payment.id(), _ -> waiting.remove(payment.id()));
      door.submit(
          0, payment.toBytes(), it -> assertThat(it).isInstanceOf(Admission.Admitted.class));
      assertThat(rig.world.runUntil(() -> !door.isReady(), SECOND / 100)).isFalse();
    }
    rig.world.runFor(SECOND);

    assertThat(rig.at(3).epoch()).isOne();
    assertThat(waiting).isEmpty();
    assertThat(heights)
        .isEqualTo(LongStream.rangeClosed(heights.getFirst(), heights.getLast()).boxed().toList());
    assertThat(heights.getLast()).isGreaterThan(rig.handovers.getFirst().last().height());
  }

  @Test
  void aLeaverGoesOnAsAFollowerAndJoinsAgainOnTheSameLedger() {
    EpochRig rig = new EpochRig(3, 5);
    rig.leaversFollow = true;
    Validator leaver = rig.at(4).validator();
    rig.propose(0, rig.change(List.of(0, 1, 2, 3)));
    rig.awaitEpoch(1);
    rig.world.runFor(2 * SECOND);
    assertThat(leaver.isFollower() && leaver.isReady()).isTrue();
    assertThat(leaver.executedHeight()).isGreaterThan(rig.handovers.getFirst().last().height());

    rig.propose(0, rig.change(List.of(0, 1, 2, 3, 4)));
    rig.awaitEpoch(2);
    assertThat(leaver.metrics().of(Count.SNAPSHOTS_FETCHED)).isZero();
    rig.audit();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 20_000, 150_000, 1_000_000})
  void aLeaverKeepsItsLastCutsThoughItsPowerFails(long cutAfterMicros) {
    EpochRig rig = new EpochRig(3, 5);
    rig.leaversFollow = true;
    rig.world.runFor(6 * SECOND);
    rig.propose(0, rig.change(List.of(0, 1, 2, 3)));
    rig.await("it has left", () -> rig.at(4).epoch() == 1);
    List<Hash> ids = List.copyOf(rig.saved.keySet());
    if (cutAfterMicros >= 0) {
      rig.world.runFor(cutAfterMicros);
      rig.at(4).losePower();
      rig.at(4).start();
    }
    rig.world.runFor(20 * SECOND);

    for (Hash id : ids) {
      List<Answer<IntentSearch.Findings>> answers = new ArrayList<>();
      rig.at(4).validator().intents(List.of(id), answers::add);
      rig.await("it answers", () -> !answers.isEmpty());
      var findings = ((Answer.Given<IntentSearch.Findings>) answers.getFirst()).value();
      assertThat(findings.byId().get(id)).isInstanceOf(IntentSearch.Found.class);
    }
  }

  /** Those who return are no quorum of the old epoch, and no one tells them that it has ended. */
  @Test
  void aPowerCutEverywhereBeforeAnySaveLosesNoReceiptOfTheNextEpoch() {
    EpochRig rig = unsaved(new EpochRig(1, 5, 10, Rig.SETTINGS.outwaitingSilence()), SECOND);
    long lastHeight = rig.handovers.getFirst().last().height();
    assertThat(rig.saved.values()).anyMatch(it -> it.receipt().height() > lastHeight);
    assertThat(rig.members()).allMatch(it -> it.validator().status().snapshotHeight() < lastHeight);
    rig.machines.subList(0, 5).forEach(Machine::losePower);
    rig.untold.set(0, 5);
    rig.machines.subList(0, 3).forEach(Machine::start);
    rig.audit();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoCrashesOnTheWayBackThere(long seed) {
    EpochRig rig = new EpochRig(seed, 4);
    unsaved(rig, rig.world.random().nextLong(SECOND));
    for (int round = 0; round < 4; round++) {
      for (Machine machine : rig.members()) {
        if (rig.world.random().nextInt(4) > 0) {
          machine.losePower();
          machine.start();
        }
      }
      rig.world.runFor(rig.world.random().nextLong(SECOND / 2));
    }
    rig.audit();
  }

  /** A move is one task, so the images are taken inside it: before each sync of names. */
  @Test
  void aPowerCutAtAnyStepOfTheMoveLeavesAWholeDisk() {
    EpochRig rig = new EpochRig(1, 4);
    Machine machine = rig.at(1);
    List<Runnable> images = new ArrayList<>();
    machine.watched =
        disk ->
            (Disk)
                Proxy.newProxyInstance(
                    Disk.class.getClassLoader(),
                    new Class<?>[] {Disk.class},
                    (_, method, arguments) -> {
                      if (machine.epoch() == 1
                          && method.getName().equals("syncNames")
                          && images.size() < 8) {
                        images.add(machine.backUp());
                      }
                      return method.invoke(disk, arguments);
                    });
    machine.start();
    rig.awaitEpoch(0);
    rig.propose(0, rig.change(REVERSED));
    rig.await("the end", machine::hasSeenTheEnd);
    rig.cutOff.set(1);
    rig.await("every step", () -> images.size() == 8);

    for (Runnable image : images) {
      image.run();
      machine.losePower();
      machine.start();
      machine.tell();
      rig.await(
          "it moves on",
          () -> machine.epoch() == 1 && machine.validator().status().consensus() != null);
      assertThat(machine.validator().executedHeight())
          .isEqualTo(rig.handovers.getFirst().last().height());
      assertThat(standingOf(machine)).isEqualTo(Standing.INTACT);
    }
    rig.cutOff.clear();
    rig.audit();
  }

  /** A replay saves the last state again, and deletes the first run's snapshot to do so. */
  @Test
  void aRestartRecordsTheNextEpochOnlyOnAStateThatStays() {
    EpochRig rig = new EpochRig(1, 4);
    Machine machine = rig.at(1);
    rig.propose(0, rig.change(REVERSED));
    rig.await("it moves on", () -> machine.epoch() == 1);
    String saved = "snapshot-v[0-9]+-0*" + rig.handovers.getFirst().last().height();
    BooleanSupplier isSaved =
        () -> machine.disk().names().stream().anyMatch(it -> it.matches(saved));
    rig.await("it saves", isSaved);
    assertThat(machine.recordedEpoch()).isZero();

    machine.start();
    rig.await("it settles", () -> machine.recordedEpoch() == 1);
    assertThat(rig.world.runUntil(() -> !isSaved.getAsBoolean(), SECOND)).isFalse();
  }

  @Test
  void changesLeaveNoFileOpen() {
    EpochRig rig = new EpochRig(1, 4);
    List<Integer> counts = new ArrayList<>();
    for (int epoch = 1; epoch <= 3; epoch++) {
      rig.propose(0, rig.change(REVERSED));
      rig.awaitEpoch(epoch);
      rig.world.runFor(3 * SECOND / 2);
      counts.add(rig.at(0).disk().openCount());
    }
    assertThat(counts.getLast()).isLessThanOrEqualTo(counts.getFirst() + 1);
  }

  @Test
  void aVoteLogThatIsLostBeforeTheSaveIsNotFormattedAgain() {
    EpochRig rig = unsaved(new EpochRig(1, 4), SECOND);
    Machine machine = rig.at(0);
    machine.losePower();
    Disk votes = EpochDisk.of(machine.disk(), rig.committee());
    votes.names().forEach(votes::delete);
    machine.start();
    rig.await("it moves on again", () -> machine.epoch() == 1);
    assertThat(Consensus.isFormatted(votes)).isFalse();
    assertThat(standingOf(machine)).isEqualTo(Standing.LOST);
    rig.audit();
  }

  @Test
  void oneThatHasYetToSaveAHandoverDoesNotMakeTheNext() {
    EpochRig rig = new EpochRig(1, 4);
    Machine slow = rig.at(1);
    slowSaves(slow);
    for (int epoch : List.of(1, 2)) {
      rig.propose(0, rig.change(REVERSED));
      rig.await("a handover", () -> rig.at(0).epoch() == epoch);
    }
    rig.world.runFor(SECOND / 2);
    assertThat(slow.hasSeenTheEnd()).isTrue();
    assertThat(slow.epoch()).isOne();
    rig.audit();
    assertThat(slow.validator().metrics().of(Count.SNAPSHOTS_FETCHED)).isZero();
  }

  private static void slowSaves(Machine it) {
    it.loop()
        .setJobMicros(
            worker -> worker == Loop.Worker.BULK && it.hasSeenTheEnd() ? 3 * SECOND : 100);
  }

  /** Changes the committee, and runs on while each job that saves takes seconds. */
  private static EpochRig unsaved(EpochRig rig, long micros) {
    rig.members().forEach(RunningHandoverTest::slowSaves);
    rig.propose(0, rig.change(REVERSED));
    rig.awaitEpoch(1);
    rig.world.runFor(micros);
    return rig;
  }

  private static Standing standingOf(Machine machine) {
    return Objects.requireNonNull(machine.validator().status().consensus()).standing();
  }

  private static void proposeAsDifference(EpochRig rig, List<Integer> keys) {
    CommitteeChange change = rig.change(keys);
    rig.at(0)
        .validator()
        .succession()
        .propose(CommitteeDifference.of(change, rig.committee(), rig.handovers).orElseThrow());
  }
}
