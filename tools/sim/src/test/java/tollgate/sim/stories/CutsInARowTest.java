package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Workers;
import tollgate.host.Loop;
import tollgate.sim.stories.EpochRig.Machine;

/** Validators so slow that cuts wait for them, and so run each before the last one is sealed. */
final class CutsInARowTest {
  private int offered;

  /** They never get a core, so each seal is left until the next cut has run. */
  private final Workers idle =
      new Workers() {
        @Override
        public void forEach(int count, IntConsumer job) {
          Workers.NONE.forEach(count, job);
        }

        @Override
        public boolean helpWith(int deployments) {
          return true;
        }

        @Override
        public void offer(Runnable job) {
          offered++;
        }
      };

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyPaymentRunsOnceThroughACrashSnapshotsAndAHandover(long seed) {
    EpochRig rig = new EpochRig(seed, 4, 4, Rig.SETTINGS);
    rig.payMicros = 10_000;
    rig.members().forEach(this::slowDown);
    rig.world.runFor(5 * SECOND);
    assertThat(offered).isGreaterThan(39);

    rig.at(1).losePower();
    rig.world.runFor(SECOND);
    rig.at(1).start();
    slowDown(rig.at(1));
    rig.world.runFor(6 * SECOND);
    rig.propose(0, rig.change(List.of(3, 2, 1, 0)));
    rig.awaitEpoch(1);
    rig.world.runFor(2 * SECOND);

    rig.members().forEach(it -> it.loop().setJobMicros(_ -> 100));
    rig.audit();
  }

  /** The network soon slows to an even pace, and the rows end. With stalls they go on. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void soItDoesIfTheRowsGoOnThroughEach(long seed) {
    EpochRig rig = new EpochRig(seed, 4, 4, Rig.SETTINGS);
    Random stalls = new Random(seed);
    rig.members().forEach(it -> stall(it, stalls));
    assertRowsIn(rig, 5);

    rig.at(1).losePower();
    assertRowsIn(rig, 2);
    rig.at(1).start();
    stall(rig.at(1), stalls);
    assertRowsIn(rig, 4);
    rig.propose(0, rig.change(List.of(3, 2, 1, 0)));
    rig.awaitEpoch(1);
    assertRowsIn(rig, 3);

    rig.members().forEach(it -> it.loop().setJobMicros(_ -> 100));
    rig.audit();
  }

  private void assertRowsIn(EpochRig rig, int seconds) {
    offered = 0;
    rig.world.runFor(seconds * SECOND);
    assertThat(offered).isGreaterThan(2 * seconds);
  }

  private void stall(Machine machine, Random stalls) {
    machine.loop().setAssistants(idle);
    machine
        .loop()
        .setJobMicros(by -> by == Loop.Worker.EXECUTE && stalls.nextInt(5) == 0 ? 300_000 : 500);
  }

  private void slowDown(Machine machine) {
    machine.loop().setAssistants(idle);
    machine.loop().setJobMicros(worker -> worker == Loop.Worker.EXECUTE ? 100_000 : 500);
  }
}
