package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.consensus.Tuning;
import tollgate.sim.Outcome;
import tollgate.sim.Scenario;
import tollgate.sim.Simulation;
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

  /** It can run about 55 a second, and 100 are offered. The leader is among the dead. */
  @Test
  void onceASlowValidatorIsNeededTheNetworkGoesOnAtItsSpeed() {
    Rig rig = Rig.worldwide(1, 13);
    int leader = rig.leader();
    int slow = (leader + 4) % 13;
    rig.members().forEach(it -> rig.member(it).setSpeed(Speed.running(it == slow ? 60 : 300)));
    assertThat(receiptsIn(rig, 8)).as("no one waits for it").isGreaterThan(680);

    IntStream.range(leader, leader + 4).forEach(it -> rig.kill(it % 13));
    receiptsIn(rig, 1);
    assertThat(receiptsIn(rig, 4)).isPositive();
    long term = termAt(rig, slow);
    assertThat(receiptsIn(rig, 10)).isGreaterThan(440);
    assertThat(termAt(rig, slow)).isEqualTo(term);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/needed-survivor-is-silent.md",
      withExceptions = AssertionError.class)
  void itWouldBeBetterIfItWentOnAtTheOthers() {
    Rig rig = new Rig(1);
    rig.members().forEach(it -> rig.member(it).setSpeed(Speed.running(it == 1 ? 60 : 300)));
    rig.kill(2);
    receiptsIn(rig, 3);

    assertThat(receiptsIn(rig, 5)).isGreaterThan(400);
  }

  /** Takes {@code -Dseeds=N}. */
  @Test
  void everyPromiseHoldsBesideFaultsAndLies() {
    List<Outcome> outcomes =
        LongStream.rangeClosed(1, Long.getLong("seeds", 12))
            .parallel()
            .mapToObj(seed -> Simulation.runOnUnevenMachines(Scenario.of(seed)))
            .toList();

    assertThat(outcomes.stream().filter(it -> it.failure() != null))
        .map(it -> "seed " + it.scenario().seed() + ": " + it.failure())
        .isEmpty();
  }

  private static int receiptsIn(Rig rig, int seconds) {
    int before = rig.saved.size();
    for (int i = 0; i < 100 * seconds; i++) {
      rig.pay();
      rig.world.runFor(SECOND / 100);
    }
    return rig.saved.size() - before;
  }

  private static long termAt(Rig rig, int member) {
    return rig.at(member).status().consensus().view() / Tuning.STANDARD.termViews();
  }
}
