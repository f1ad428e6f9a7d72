package tollgate.sim.stories;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Invariant;
import tollgate.consensus.Standing;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.Handover;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.state.store.DamagedStateException;
import tollgate.validator.answer.Answer;
import tollgate.validator.history.CutRecord;
import tollgate.validator.metrics.Count;

/** Faults at the worst moments of a handover, and of a recovery. */
final class HandoverCrashTest {
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2, 3);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tollgate.epochSeeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thoseWhoStayHaveTheLastStateThoughAllCrashAndTheLeaverNeverReturns(long seed) {
    EpochRig rig = new EpochRig(seed, 4);
    List<Machine> founders = rig.members();
    rig.propose(1, rig.change(List.of(4, 1, 2, 3)));
    rig.await("the end", () -> founders.stream().anyMatch(Machine::hasSeenTheEnd));
    founders.forEach(Machine::publish);
    founders.forEach(Machine::losePower);

    founders.subList(1, 4).forEach(Machine::start);
    rig.at(4).join();
    rig.audit();
  }

  @Test
  void aRestartOfNearlyAllAsAnEpochEndsWaitsOnceForTheSilent() {
    EpochRig rig = new EpochRig(1, 4, 10, Rig.SETTINGS.outwaitingSilence());
    rig.at(3).losePower();
    rig.world.runFor(2 * SECOND);
    List<Machine> up = rig.machines.subList(0, 3);
    runToTheLastCut(rig, up);
    up.forEach(Machine::start);
    rig.world.runFor(40 * SECOND);

    Invariant.check(rig.at(0).epoch() == 1 && rig.at(0).validator().isReady(), "it has gone on");
    assertThat(rig.longestSilenceMicros).isLessThan(15 * SECOND);
  }

  /** To these three, all looks as in the test above. The fourth links only in its own epoch. */
  @Test
  void oldImagesThatRepeatAHandoverWaitAgainForOneWhoSawTheirLaterVotes() {
    EpochRig rig = new EpochRig(1, 4, 10, Rig.SETTINGS.outwaitingSilence());
    List<Machine> restored = rig.machines.subList(0, 3);
    runToTheLastCut(rig, restored);
    List<Runnable> restores = restored.stream().map(Machine::backUp).toList();
    rig.awaitEpoch(1);
    rig.world.runFor(2 * SECOND);
    restored.forEach(Machine::losePower);
    rig.cutOff.set(3);
    rig.untold.set(0, 3);
    restores.forEach(Runnable::run);
    rig.await(
        "they move on again",
        () -> {
          assertThat(restored).noneMatch(HandoverCrashTest::hasVoted);
          return restored.stream().allMatch(it -> it.epoch() == 1);
        });
    rig.world.runFor(9 * SECOND);
    assertThat(restored).noneMatch(HandoverCrashTest::hasVoted);
    long lastHeight = rig.handovers.getFirst().last().height();
    assertThat(restored).allMatch(it -> it.validator().executedHeight() == lastHeight);

    rig.cutOff.clear();
    rig.world.runFor(20 * SECOND);
    assertThat(restored)
        .extracting(it -> Objects.requireNonNull(it.validator().status().consensus()).standing())
        .contains(Standing.LOST);
  }

  private static boolean hasVoted(Machine machine) {
    var status = machine.validator().status().consensus();
    return status != null && status.votedView() != 0;
  }

  private static void runToTheLastCut(EpochRig rig, List<Machine> holders) {
    CommitteeChange change = rig.change(FOUNDERS);
    rig.propose(0, change);
    rig.await("the last cut", () -> holders.stream().allMatch(it -> holds(it, "cuts", change)));
  }

  /** The leavers stay in the old epoch, and offer its last state. */
  @Test
  void aWipedValidatorThatHasNotHeardOfAHandoverBlamesNoOneForTheLastState() {
    EpochRig rig = new EpochRig(1, 6);
    Machine wiped = rig.at(0);
    wiped.wipe(0);
    rig.propose(1, rig.change(FOUNDERS));
    rig.awaitEpoch(1);
    rig.untold.set(0);
    wiped.start();
    rig.world.runFor(30 * SECOND);
    assertThat(wiped.validator().metrics().of(Count.BAD_SERVERS)).isZero();
    assertThat(wiped.validator().metrics().of(Count.SNAPSHOTS_FETCHED)).isZero();

    rig.untold.clear();
    rig.audit();
  }

  @Test
  void norDoesAFollowerForTheStatesOfTheNextEpoch() {
    EpochRig rig = new EpochRig(1, 4);
    rig.propose(1, rig.change(FOUNDERS));
    rig.awaitEpoch(1);
    rig.world.runFor(30 * SECOND);
    rig.untold.set(4);
    rig.at(4).follow();
    rig.world.runFor(30 * SECOND);
    assertThat(rig.at(4).validator().metrics().of(Count.BAD_SERVERS)).isZero();
  }

  @Test
  void aHandoverProvesItsLastCutFinalToOneThatOnlyVotedForIt() {
    EpochRig rig = new EpochRig(1, 4);
    int leader = leaderOf(rig);
    int late = (leader + 1) % 4;
    CommitteeChange change = rig.change(FOUNDERS.reversed());
    rig.propose(leader, change);
    rig.await("the cut is on its way", () -> hasVotedFor(rig.at(leader), change));
    rig.cutOff.set(late);
    rig.await("the handover", () -> rig.handovers.size() == 1);
    Handover handover = rig.handovers.getFirst();
    assertThat(hasVotedFor(rig.at(late), change)).isTrue();
    assertThat(rig.at(late).validator().executedHeight()).isLessThan(handover.last().height());

    rig.at(late).validator().succession().onHandover(handover);
    rig.await("it moves on", () -> rig.at(late).epoch() == 1);
    rig.world.runFor(SECOND);
    assertThat(rig.at(late).validator().status().snapshotHeight())
        .isEqualTo(handover.last().height());
    rig.cutOff.clear();
    rig.audit();
  }

  @Test
  void anEpochsVotesAndCutsStayUntilTheStateThatReplacesThemIsHere() {
    EpochRig rig = new EpochRig(2, 4);
    Machine absent = rig.at(0);
    absent.losePower();
    rig.propose(1, rig.change(FOUNDERS.reversed()));
    rig.awaitEpoch(1);
    absent.start();
    rig.await("it moves on", () -> absent.epoch() == 1);
    rig.cutOff.set(0);
    rig.world.runFor(5 * SECOND);
    assertThat(absent.disk().names()).anyMatch(name -> name.startsWith("cuts"));

    rig.cutOff.clear();
    rig.audit();
    assertThat(absent.disk().names()).noneMatch(name -> name.matches("(cuts|votes).*"));
  }

  @Test
  void aLeaverThatMissedItsHandoverStillServesTheHeightsThatItHas() {
    EpochRig rig = new EpochRig(5, 4);
    Machine leaver = rig.at(0);
    rig.world.runFor(5 * SECOND);
    leaver.losePower();
    rig.propose(1, rig.change(List.of(1, 2, 3)));
    rig.awaitEpoch(1);
    leaver.start();
    rig.await("it hears that it has left", leaver::hasSeenTheEnd);

    List<Answer<List<CutRecord>>> answers = new ArrayList<>();
    leaver.validator().receipts().cuts(1, 10, answers::add);
    rig.world.runFor(SECOND);
    assertThat(answers)
        .singleElement()
        .matches(it -> it instanceof Answer.Given<List<CutRecord>>(var cuts) && cuts.size() == 10);
  }

  @Test
  void oneThatFindsDamageAfterRunningTheLastCutStillMovesOn() {
    EpochRig rig = new EpochRig(4, 4);
    CommitteeChange change = rig.change(FOUNDERS.reversed());
    rig.propose(1, change);
    // The first to have the last cut, since a later one may have the others' votes on it too.
    Predicate<Integer> hasLastCut = key -> holds(rig.at(key), "cuts", change);
    rig.await("the last cut", () -> FOUNDERS.stream().anyMatch(hasLastCut));
    int first = FOUNDERS.stream().filter(hasLastCut).findFirst().orElseThrow();
    Machine damaged = rig.at(first);
    rig.cutOff.set(first);
    rig.await("the others have left", () -> rig.at((first + 1) % 4).epoch() == 1);
    assertThat(damaged.epoch()).isZero();
    assertThat(damaged.hasSeenTheEnd()).isFalse();
    damaged
        .validator()
        .read(
            0,
            _ -> {
              throw new DamagedStateException(0);
            },
            _ -> {});
    rig.world.runFor(SECOND);
    assertThat(damaged.validator().metrics().of(Count.DAMAGED_STATES)).isOne();

    rig.cutOff.clear();
    rig.audit();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLostDiskThatCrashesAsARecoveryEndsVotesInTheNextEpoch(long seed) {
    EpochRig rig = withALostDiskRestartedAsARecoveryEnds(seed);
    // A node that stands still asks after 2 s, and then twice a second.
    rig.at(2).loop().after(5 * SECOND, rig.at(2)::tell);
    rig.audit();
  }

  @Test
  void soDoesOneThatHearsOfTheEndLate() {
    EpochRig rig = withALostDiskRestartedAsARecoveryEnds(4);
    rig.untold.set(2);
    rig.world.runFor(12 * SECOND);
    rig.untold.clear();
    rig.audit();
  }

  private static EpochRig withALostDiskRestartedAsARecoveryEnds(long seed) {
    EpochRig rig = new EpochRig(seed, 4);
    CommitteeChange recovery = rig.change(FOUNDERS, 0, 1);
    List.of(2, 3).forEach(key -> rig.at(key).wipe(0));
    List.of(0, 1, 2).forEach(key -> rig.at(key).start(recovery));
    rig.await("the end", () -> rig.at(0).hasSeenTheEnd() || rig.at(1).hasSeenTheEnd());
    rig.at(2).losePower();
    rig.world.runFor(3 * SECOND);

    List.of(2, 3).forEach(key -> startUnder(recovery, rig.at(key)));
    return rig;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aChangeThatWasOnlyProposedAtTheDisasterGivesWayToTheRecovery(long seed) {
    EpochRig rig = new EpochRig(seed, 4);
    int leader = leaderOf(rig);
    int other = (leader + 1) % 4;
    List.of(2, 3).forEach(step -> rig.at((leader + step) % 4).wipe(0));
    CommitteeChange pending = rig.change(List.of(0, 1, 2, 3, 4));
    rig.propose(leader, pending);
    rig.world.runFor(4 * SECOND);
    assertThat(hasVotedFor(rig.at(leader), pending)).isTrue();

    CommitteeChange recovery = rig.change(FOUNDERS, leader, other);
    rig.members().forEach(machine -> machine.start(recovery));
    rig.await("the handover", () -> rig.handovers.size() == 1);
    assertThat(rig.handovers.getFirst().next()).isEqualTo(recovery.next());
    rig.audit();
  }

  /** It may have had receipts, so it stands. But lost disks vote only by a recovery that shows. */
  @Test
  void afterAChangeThatWasFinalAtTheDisasterTheNextEpochIsRecovered() {
    EpochRig rig = new EpochRig(3, 4);
    CommitteeChange pending = rig.change(FOUNDERS.reversed());
    CommitteeChange recovery = rig.change(FOUNDERS, 0, 1);
    rig.propose(0, pending);
    rig.await("the last cut", () -> holds(rig.at(0), "cuts", pending));
    rig.members().forEach(Machine::losePower);
    List.of(2, 3).forEach(key -> rig.at(key).wipe(0));

    rig.members().forEach(machine -> machine.start(recovery));
    rig.await("all move on", () -> rig.members().stream().allMatch(it -> it.epoch() == 1));
    rig.world.runFor(20 * SECOND);
    assertThat(rig.handovers.getFirst().next()).isEqualTo(pending.next());
    assertThat(rig.at(0).validator().executedHeight())
        .isEqualTo(rig.handovers.getFirst().last().height());

    CommitteeChange again = rig.change(FOUNDERS, 0, 1);
    rig.members().forEach(machine -> machine.start(again));
    rig.awaitEpoch(2);
    rig.audit();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void crashesAllThroughAChangeLoseNothing(long seed) {
    EpochRig rig = new EpochRig(seed, 4);
    List<Machine> founders = rig.members();
    CommitteeChange change = rig.change(seed % 2 == 0 ? List.of(4, 1, 2, 3) : List.of(1, 2, 3));
    rig.propose(1, change);
    rig.await("the last cut", () -> holds(rig.at(1), "votes", change));
    crashAtRandom(rig, founders, null);
    rig.await("it goes on", () -> rig.at(1).validator().isReady() || rig.at(1).epoch() == 1);
    if (rig.handovers.isEmpty()) {
      rig.propose(1, change);
    }
    rig.await("the handover", () -> rig.handovers.size() == 1);
    rig.at(0).losePower();
    rig.members().stream().filter(machine -> !machine.isUp()).forEach(Machine::join);
    rig.audit();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void crashesAllThroughARecoveryLoseNothing(long seed) {
    EpochRig rig = new EpochRig(seed, 4);
    CommitteeChange recovery = rig.change(List.of(0, 1, 2, 4), 0, 1);
    List.of(2, 3).forEach(key -> rig.at(key).wipe(0));
    List<Machine> running = rig.members().subList(0, 3);
    running.forEach(machine -> machine.start(recovery));
    rig.await("the last cut", () -> holds(rig.at(1), "votes", recovery));
    crashAtRandom(rig, running, recovery);
    rig.await("the handover", () -> rig.handovers.size() == 1);
    rig.at(4).join();
    rig.audit();
  }

  /** A short disk keeps one snapshot, and an epoch cannot restart from its last. */
  @ParameterizedTest
  @MethodSource("seeds")
  void shortDisksOutliveBlackoutsBetweenTheLastSnapshotAndTheMove(long seed) {
    EpochRig rig = new EpochRig(seed, 4);
    List<Machine> founders = rig.members();
    rig.world.runFor(30 * SECOND);
    founders.forEach(it -> keepShort(rig, it));
    rig.await("one snapshot each", () -> founders.stream().allMatch(it -> snapshotsOf(it) == 1));
    rig.slowMoves(1 + seed % 3 * 20_000);
    rig.propose(1, rig.change(FOUNDERS.reversed()));
    Predicate<Machine> hasSaved =
        it ->
            it.isUp()
                && it.epoch() == 1
                && it.validator().status().snapshotHeight()
                    >= rig.handovers.getFirst().last().height();
    while (founders.stream().anyMatch(Machine::isUp)) {
      rig.await("the last snapshot", () -> founders.stream().anyMatch(hasSaved));
      founders.stream().filter(hasSaved).forEach(Machine::losePower);
    }
    assertThat(founders).allMatch(it -> it.recordedEpoch() == 0);

    founders.forEach(Machine::start);
    rig.world.runFor(rig.world.random().nextLong(2 * SECOND));
    founders.forEach(Machine::losePower);
    founders.forEach(Machine::start);
    crashAtRandom(rig, founders, null);
    rig.audit();
  }

  private static void keepShort(EpochRig rig, Machine machine) {
    machine.disk().setCapacityBytes(machine.disk().sizeBytes() * 13 / 10);
    rig.world.after(SECOND / 100, () -> keepShort(rig, machine));
  }

  private static long snapshotsOf(Machine machine) {
    return machine.disk().names().stream().filter(name -> name.startsWith("snapshot-")).count();
  }

  /** Some of them lose power, three times over. */
  private static void crashAtRandom(
      EpochRig rig, List<Machine> machines, @Nullable CommitteeChange order) {
    for (int round = 0; round < 3; round++) {
      rig.world.runFor(rig.world.random().nextLong(round == 0 ? SECOND / 4 : 3 * SECOND));
      machines.forEach(Machine::publish);
      for (Machine machine : machines) {
        if (rig.world.random().nextBoolean()) {
          machine.losePower();
          startUnder(order, machine);
        }
      }
    }
  }

  /** An order holds for its own epoch alone. */
  private static void startUnder(@Nullable CommitteeChange order, Machine machine) {
    machine.start(machine.epoch() == 0 ? order : null);
  }

  private static int leaderOf(EpochRig rig) {
    return Objects.requireNonNull(rig.at(0).validator().status().consensus()).leader();
  }

  private static boolean hasVotedFor(Machine machine, CommitteeChange change) {
    return holds(machine, "votes", change);
  }

  /** Whether a change has been written to one of consensus's logs. */
  private static boolean holds(Machine machine, String log, CommitteeChange change) {
    String wanted = new String(change.toPayload(), ISO_8859_1);
    return machine.disk().names().stream()
        .filter(name -> name.startsWith(log + "-v"))
        .map(machine.disk()::open)
        .map(file -> new String(file.read(0, (int) file.size()), ISO_8859_1))
        .anyMatch(content -> content.contains(wanted));
  }
}
