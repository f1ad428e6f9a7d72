package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.sim.faults.DearLane;
import tollgate.sim.faults.Liar;
import tollgate.sim.faults.Lie;
import tollgate.sim.world.Speed;

/**
 * Thirteen of 40 lie, the leader among them. All offer the dearest blocks to whoever leads, and
 * tell one lie more. Times are simulated.
 */
final class AThirdLiesTest {
  private static final int SIZE = 40;
  private static final byte[] DEAREST = DearLane.dearest();

  @Test
  void receiptsResumeInFiveSecondsAndThenNoneWaitsTwo() {
    Lie lie = Lie.valueOf(System.getProperty("tollgate.lie", "CENSOR"));
    Rig rig = Rig.worldwide(Long.getLong("tollgate.seed", 1), SIZE);
    int leader = rig.leader();
    List<Integer> liars =
        IntStream.range(0, rig.committee.faultsMax())
            .mapToObj(i -> (leader + 3 * i) % SIZE)
            .toList();
    int[] honest = rig.members().filter(it -> !liars.contains(it)).toArray();
    IntStream.of(honest).forEach(it -> rig.member(it).setSpeed(Speed.INSTANT.verifying(37_000)));
    liars.forEach(it -> Liar.turn(rig.cluster, rig.member(it), lie));
    List<DearLane> lanes =
        liars.stream().map(it -> new DearLane(rig.cluster, it, () -> DEAREST)).toList();

    Payers first = payBeside(lanes, rig, honest, 5);
    Payers later = payBeside(lanes, rig, honest, 5);
    rig.world.runFor(2 * SECOND);

    assertThat(first.waitsMs()).hasSize(50).allMatch(ms -> ms < 5_000);
    assertThat(later.waitsMs()).hasSize(50).allMatch(ms -> ms < 2_000);
  }

  private static Payers payBeside(List<DearLane> lanes, Rig rig, int[] doors, int seconds) {
    Payers payers = new Payers(rig, IntStream.of(doors));
    for (int i = 0; i < 10 * seconds; i++) {
      if (i % 2 == 0) {
        lanes.get(i / 2 % lanes.size()).offer(List.of(rig.member(rig.leader())));
      }
      payers.payOnce();
    }
    return payers;
  }
}
