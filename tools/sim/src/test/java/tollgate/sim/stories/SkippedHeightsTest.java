package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;
import tollgate.host.Loop;
import tollgate.protocol.CommitteeChange;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.IntentSearch;
import tollgate.validator.Phase;
import tollgate.validator.Settings;
import tollgate.validator.answer.Answer;
import tollgate.validator.metrics.Count;

/** Leaps lose no receipt and strand no one, with default settings and every disk whole. */
final class SkippedHeightsTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tollgate.epochSeeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theServerOfEveryonesLeapLosesPowerToo(long seed) {
    EpochRig rig = afterThreeHaveLostPowerAndLeapt(seed);
    rig.at(0).losePower();
    rig.world.runFor(8 * SECOND);

    rig.at(0).startCold();
    rig.audit();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void orLosesItsDisk(long seed) {
    EpochRig rig = afterThreeHaveLostPowerAndLeapt(seed);
    rig.at(0).wipe(0);

    rig.at(0).start();
    rig.audit();
  }

  /**
   * The last second's cuts were only in the vote logs of the three, far above what they had run.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void andNoCutGoesWithThatDisk(long seed) {
    EpochRig rig = new EpochRig(seed, 4, 4, Settings.STANDARD.withSnapshotIntervalMs(3_600_000));
    leapOver(rig, rig.at(0), 2);
    rig.machines.subList(1, 4).forEach(it -> leapOver(rig, it, 2));
    rig.world.runFor(6 * SECOND);
    List<Hash> ids = List.copyOf(rig.saved.keySet()).reversed().subList(0, 40);
    List<Machine> three = rig.machines.subList(1, 4);
    three.forEach(Machine::losePower);
    three.forEach(Machine::startCold);
    rig.await("they leap", () -> three.stream().allMatch(Machine::hasLeapt));
    rig.awaitEpoch(0);

    rig.at(0).wipe(0);
    rig.at(0).start();
    rig.await("it is ready", () -> LackedCutsTest.told(rig.at(0)) == Phase.READY);
    assertThat(LackedCutsTest.findingsAt(rig, rig.at(0), ids))
        .hasOnlyElementsOfType(IntentSearch.Found.class);
  }

  /** In this rig no one fetches skipped cuts. */
  @ParameterizedTest
  @ValueSource(longs = {1})
  void norDoesOneThatFetchesASnapshotDropThem(long seed) {
    Rig rig =
        new Rig(seed, 4, Settings.STANDARD.withSnapshotIntervalMs(3_600_000)).withLeaps(false);
    rig.payFor(8);
    List<Hash> ids = rig.saved.reversed().stream().limit(20).map(it -> it.receipt().id()).toList();
    rig.member(0).losePower();
    rig.payFor(2);
    rig.start(0);
    rig.member(0).loop().setJobMicros(by -> by == Loop.Worker.EXECUTE ? 200_000 : 100);
    rig.await("it fetches", () -> rig.count(0, Count.SNAPSHOTS_FETCHED) > 0);
    rig.member(0).loop().setJobMicros(_ -> 100);
    rig.awaitReady(0);

    Answer<IntentSearch.Findings> answer = rig.result(it -> rig.at(0).intents(ids, it));
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Given.class,
            it ->
                assertThat(((IntentSearch.Findings) it.value()).byId().values())
                    .hasOnlyElementsOfType(IntentSearch.Found.class));
  }

  private static EpochRig afterThreeHaveLostPowerAndLeapt(long seed) {
    EpochRig rig = network(seed, 4);
    List<Machine> three = rig.machines.subList(1, 4);
    three.forEach(Machine::losePower);
    three.forEach(Machine::startCold);
    rig.await("they leap", () -> three.stream().allMatch(Machine::hasLeapt));
    return rig;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneThatIsNeededCatchesUpThoughAllWhoRunHaveLeapt(long seed) {
    EpochRig rig = network(seed, 7);
    rig.at(0).losePower();
    rig.machines.subList(1, 5).forEach(it -> leapOver(rig, it, 3));
    rig.machines.subList(5, 7).forEach(Machine::losePower);

    rig.at(0).start();
    assertGoesOn(rig);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRecoveryEndsThoughBothSurvivorsHaveLeapt(long seed) {
    EpochRig rig = network(seed, 4);
    rig.machines.subList(0, 2).forEach(it -> leapOver(rig, it, 8));
    CommitteeChange recovery = rig.change(List.of(0, 1, 2, 3), 0, 1);
    List.of(2, 3).forEach(key -> rig.at(key).wipe(0));

    rig.members().forEach(it -> it.start(recovery));
    rig.awaitEpoch(1);
    rig.audit();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allLeapInTurnAndThenLosePower(long seed) {
    // So that no restart point is due in between, as when disks are slow.
    EpochRig rig = new EpochRig(seed, 4, 4, Settings.STANDARD.withSnapshotIntervalMs(3_600_000));
    for (Machine machine : rig.members()) {
      rig.cutOff.set(machine.key);
      rig.world.runFor(8 * SECOND);
      rig.cutOff.clear();
      machine.chill();
      rig.await("it leaps", () -> machine.hasLeapt() && machine.validator().isReady());
    }
    long landed = rig.at(3).validator().executedHeight();
    rig.world.runFor(2 * SECOND);
    rig.members().forEach(Machine::losePower);

    rig.cutOff.set(0, 4);
    rig.members().forEach(Machine::start);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.members())
        .as("each disk leads past its own leap")
        .allMatch(it -> it.validator().executedHeight() >= landed);
    rig.cutOff.clear();
    assertGoesOn(rig);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void skippedCutsAreFetchedLaterThoughOneSourceLies(long seed) {
    EpochRig rig = new EpochRig(seed, 4, 4, Settings.STANDARD.withSnapshotIntervalMs(12_000));
    rig.at(0).feedLie = page -> Arrays.copyOf(page, page.length - 1);
    Machine leaper = rig.at(3);
    leapOver(rig, leaper, 8);
    List<Hash> ids = List.copyOf(rig.saved.keySet());
    LackedCutsTest.assertStillFills(rig, leaper, ids);

    rig.world.runFor(30 * SECOND);
    leaper.losePower();
    leaper.start();
    rig.awaitEpoch(0);
    assertThat(LackedCutsTest.findingsAt(rig, leaper, ids))
        .hasOnlyElementsOfType(IntentSearch.Found.class);
  }

  /** A story that takes under a minute meets no snapshot that all save. */
  static EpochRig network(long seed, int size) {
    EpochRig rig = new EpochRig(seed, size, size, Settings.STANDARD);
    rig.world.runFor(5 * SECOND);
    return rig;
  }

  /** It is away for some seconds, leaps past them, and serves again. */
  static void leapOver(EpochRig rig, Machine machine, int seconds) {
    machine.loop().kill();
    rig.world.runFor(seconds * SECOND);
    machine.startCold();
    rig.await("it leaps", machine::hasLeapt);
    rig.await("it is ready", () -> machine.validator().isReady());
  }

  private static void assertGoesOn(EpochRig rig) {
    rig.world.runFor(SECOND);
    int count = rig.saved.size();
    assertThat(rig.world.runUntil(() -> rig.saved.size() > count, 30 * SECOND))
        .as("receipts come again")
        .isTrue();
    rig.audit();
  }
}
