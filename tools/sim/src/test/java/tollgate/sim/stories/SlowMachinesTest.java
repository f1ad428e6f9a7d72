package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import org.junit.jupiter.api.Test;
import tollgate.sim.world.Speed;

/** Machines of uneven speeds, some too slow for the load. Times here are simulated. */
final class SlowMachinesTest {
  @Test
  void aMachineTakesItsTimeForEachDeploymentAfterARestartToo() {
    Rig rig = new Rig(1);
    rig.member(3).setSpeed(Speed.running(1));
    rig.start(3);
    rig.awaitReady(3);

    long startMicros = rig.world.nowMicros();
    rig.deploy(0, rig.payment());
    assertThat(rig.world.nowMicros() - startMicros).isLessThan(SECOND / 2);
    startMicros = rig.world.nowMicros();
    rig.deploy(3, rig.payment());
    assertThat(rig.world.nowMicros() - startMicros).isGreaterThan(SECOND);
  }
}
