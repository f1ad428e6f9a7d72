package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.protocol.Deployment;
import tollgate.sim.world.Speed;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/** Whole validators of uneven speeds, offered more than a quorum of them can run. */
final class UnevenOverloadTest {
  /** As dear as an ordinary deployment may be, so that few fill a door's least room. */
  private static final Bytes PROGRAM = Deployments.idleProgram(1_400);

  /** A second. */
  private static final int LIMIT = 800;

  private final Rig rig = new Rig(1, 4, Rig.SETTINGS);
  private final Crowd crowd = new Crowd(rig, this::deployment);

  @Test
  void theSlowestStaysReadyThroughAnOverloadAndItsRetries() {
    setSpeeds(LIMIT * 5 / 4, LIMIT * 9 / 8, LIMIT, LIMIT * 4 / 5);
    crowd.payFor(2, LIMIT / 2);
    for (int second = 0; second < 26; second++) {
      crowd.payForASecond(second < 14 ? 2 * LIMIT : LIMIT * 3 / 5);
      assertThat(rig.members()).as("in second %d", second).allMatch(it -> rig.member(it).isReady());
    }

    assertThat(rig.count(3, Count.LEAPS)).isZero();
  }

  @Test
  void aLiarWhoAsksToBeWaitedForShedsNothingThatFitsAndAQuarterOfTheRestAtMost() {
    setSpeeds(LIMIT, LIMIT, LIMIT, LIMIT);
    byte[] plea = new Message.Straggling(true).toFrame();
    rig.member(3).corrupt((_, frame) -> List.of(frame, plea));
    crowd.payFor(2, LIMIT / 2);
    crowd.payFor(5, LIMIT * 9 / 10);
    assertThat(crowd.refusals).isZero();
    assertThat(rig.count(0, Count.RESULTS_HELD_MILLIS)).isZero();

    crowd.payFor(5, 3 * LIMIT);
    crowd.forget();
    crowd.payFor(6, 3 * LIMIT);
    assertThat(rig.count(0, Count.RESULTS_HELD_MILLIS)).isPositive();
    assertThat(crowd.receipts / 6).isGreaterThan(LIMIT * 7 / 10);
  }

  private void setSpeeds(int... perSecond) {
    rig.deploy(0, deployment());
    rig.members().forEach(it -> rig.member(it).setSpeed(new Speed(0, SECOND / perSecond[it], 20)));
  }

  private Deployment deployment() {
    return rig.deployments.run(PROGRAM, rig.world.random().nextInt(Rig.USERS), rig.window(30_000));
  }
}
