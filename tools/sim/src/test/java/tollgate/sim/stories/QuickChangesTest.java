package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.Loop;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.Settings;
import tollgate.validator.history.Retention;
import tollgate.validator.metrics.Count;

/** Changes of committee that come faster than disks save them. */
final class QuickChangesTest {
  private static final int MACHINES = 5;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tollgate.epochSeeds", 2));
  }

  @Test
  void aPowerCutEverywhereAsTheSecondChangeIsCertifiedLosesNothing() {
    EpochRig rig = new EpochRig(1, 4);
    rig.members().forEach(it -> slowDisk(it, SECOND / 10));
    changeAtOnce(rig, List.of(3, 2, 1, 0));
    changeAtOnce(rig, List.of(0, 1, 2, 3));
    rig.members().forEach(Machine::losePower);
    rig.members().forEach(Machine::start);
    rig.audit();
  }

  /** The last machine leaves, follows and joins again. */
  @ParameterizedTest
  @MethodSource("seeds")
  void norDoPowerCutsAmongManyChanges(long seed) {
    EpochRig rig = new EpochRig(seed, MACHINES);
    rig.leaversFollow = true;
    RandomGenerator random = rig.world.random();
    List<Machine> all = rig.machines.subList(0, MACHINES);
    for (int round = 0; round < 5; round++) {
      all.forEach(it -> slowDisk(it, 1L << random.nextInt(10, 17)));
      changeAtOnce(rig, anyKeys(random));
      for (int cuts = random.nextInt(3); cuts > 0; cuts--) {
        rig.world.runFor(anyMicros(random));
        for (Machine machine : all) {
          if (random.nextInt(4) > 0) {
            machine.losePower();
            machine.start();
          }
        }
      }
    }
    rig.audit();
  }

  /** The victim is still on its way back as the committee changes again, and shrinks or grows. */
  @ParameterizedTest
  @MethodSource("seeds")
  void norDoesAnyHarmToOneAmongManyChanges(long seed) {
    EpochRig rig = new EpochRig(seed, MACHINES);
    rig.leaversFollow = true;
    RandomGenerator random = rig.world.random();
    Machine victim = rig.at(random.nextInt(2, MACHINES));
    for (int round = 0; round < 8; round++) {
      Runnable restore = victim.backUp();
      changeAtOnce(rig, anyKeys(random));
      rig.world.runFor(anyMicros(random));
      switch (random.nextInt(5)) {
        case 0 -> victim.wipe(random.nextInt(rig.handovers.size() + 1));
        case 1 -> restore.run();
        case 2 -> victim.losePower();
        case 3 -> rig.cutOff.flip(victim.key);
        default -> slowDisk(victim, SECOND / 20);
      }
      if (!victim.isUp()) {
        victim.start();
      }
      rig.world.runFor(4 * anyMicros(random));
    }
    rig.cutOff.clear();
    rig.audit();
  }

  /** Validators keep cuts for a minute or two, and no one else has them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anArchiveThatIsAwayForSecondsMissesNoCut(int changes) {
    EpochRig rig = new EpochRig(1, 4, 5, Settings.STANDARD.withRetention(Retention.ARCHIVE));
    rig.leaversFollow = true;
    Machine archive = rig.at(4);
    archive.follow();
    rig.await("it follows", () -> archive.validator().isReady());
    archive.losePower();
    rig.world.runFor(6 * SECOND);
    for (int i = 0; i < changes; i++) {
      changeAtOnce(rig, List.of(3, 2, 1, 0));
    }
    rig.world.runFor(SECOND);
    archive.start();
    rig.await("it is back", () -> archive.epoch() == changes && archive.validator().isReady());
    rig.world.runFor(10 * SECOND);
    assertThat(archive.validator().status().cutGaps()).isEmpty();
  }

  @Test
  void anEndedEpochsCutsGoInTime() {
    EpochRig rig = new EpochRig(1, 4);
    changeAtOnce(rig, List.of(3, 2, 1, 0));
    changeAtOnce(rig, List.of(0, 1, 2, 3));
    rig.world.runFor(2_000 * Rig.SETTINGS.snapshotIntervalMs() + SECOND);
    assertThat(rig.at(0).disk().names()).noneMatch(it -> it.matches("(epoch1-)?(votes|cuts).*"));
  }

  /** Its history has the last checkpoint, but until it has replayed it knows of no handover. */
  @Test
  void aSourceThatCrashedJustBeforeItsMoveFeedsNoFalsePage() {
    EpochRig rig = new EpochRig(1, 4, 5, Settings.STANDARD);
    rig.leaversFollow = true;
    List<Machine> sources = rig.machines.subList(0, 2);
    sources.forEach(it -> it.validator().succession().stop());
    changeAtOnce(rig, List.of(3, 2, 1, 0));
    rig.world.runFor(SECOND / 5);
    rig.untold.set(0, MACHINES);
    for (Machine source : sources) {
      source.start();
      source.loop().setJobMicros(worker -> worker == Loop.Worker.EXECUTE ? SECOND / 20 : 100);
    }
    rig.at(4).follow();
    rig.await("it follows", () -> rig.at(4).validator().executedHeight() > 0);
    rig.world.runFor(SECOND);
    assertThat(rig.at(4).validator().metrics().of(Count.BAD_SERVERS)).isZero();
  }

  private static List<Integer> anyKeys(RandomGenerator random) {
    List<Integer> keys =
        new ArrayList<>(IntStream.range(0, MACHINES - random.nextInt(2)).boxed().toList());
    Collections.shuffle(keys, random);
    return keys;
  }

  private static long anyMicros(RandomGenerator random) {
    return random.nextLong(1L << random.nextInt(10, 21));
  }

  private static void slowDisk(Machine machine, long micros) {
    machine.loop().setJobMicros(worker -> worker == Loop.Worker.BULK ? micros : 100);
  }

  /** Through whichever of the first two machines is first ready in the present epoch. */
  private static void changeAtOnce(EpochRig rig, List<Integer> keys) {
    int epoch = rig.handovers.size();
    List<Machine> doors = new ArrayList<>();
    rig.await(
        "a door opens in epoch " + epoch,
        () ->
            doors.addAll(
                rig.members().stream()
                    .filter(it -> it.key < 2 && it.epoch() == epoch && it.validator().isReady())
                    .toList()));
    rig.propose(doors.getFirst().key, rig.change(keys));
    rig.await("epoch " + epoch + " ends", () -> rig.handovers.size() > epoch);
  }
}
