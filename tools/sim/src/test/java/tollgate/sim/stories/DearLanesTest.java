package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.sim.faults.DearLane;
import tollgate.sim.world.Speed;

/**
 * A third of the lanes offer the blocks that are dearest to check, to the leader alone, so that no
 * voter has checked them ahead. Each takes 0.3 s. Times are simulated.
 */
class DearLanesTest {
  private static final byte[] DEAREST = DearLane.dearest();

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void paymentsWaitUnderTwoSeconds(int size) {
    Rig rig = new Rig(1, size, Rig.SETTINGS);
    int leader = rig.leader();
    rig.cluster.members().forEach(it -> it.setSpeed(Speed.INSTANT.verifying(37_000)));
    rig.member(leader).setSpeed(Speed.INSTANT);
    List<Integer> liars =
        rig.members().filter(it -> it != leader).limit(rig.committee.faultsMax()).boxed().toList();
    List<DearLane> lanes =
        liars.stream().map(it -> new DearLane(rig.cluster, it, () -> DEAREST)).toList();
    Payers payers = new Payers(rig, rig.members().filter(it -> !liars.contains(it)));

    for (int i = 0; i < 50; i++) {
      if (i % 2 == 0) {
        lanes.get(i / 2 % lanes.size()).offer(List.of(rig.member(leader)));
      }
      payers.payOnce();
    }

    assertThat(payers.waitsMs()).hasSizeGreaterThan(30).allMatch(ms -> ms < 2_000);
    assertThat(rig.leader()).isEqualTo(leader);
    assertThat(rig.at(leader).status().heldBackLanes()).isEmpty();
  }
}
