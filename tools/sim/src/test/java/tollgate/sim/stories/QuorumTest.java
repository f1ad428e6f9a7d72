package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import org.junit.jupiter.api.Test;
import tollgate.protocol.Deployment;
import tollgate.validator.Settings;

class QuorumTest {
  @Test
  void ofThreeHundred201FinalizeAnd200DoNot() {
    Rig rig = new Rig(1, 300, Settings.STANDARD);
    rig.members().skip(201).forEach(rig::kill);
    rig.deploy(0, rig.payment());

    rig.kill(200);
    // Before the doors know that there is no quorum.
    rig.world.runFor(SECOND / 2);
    long height = rig.at(0).status().executedHeight();
    Deployment stranded = rig.payment();
    rig.submit(0, stranded);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.members().limit(200).mapToObj(each -> rig.at(each).status()))
        .allMatch(status -> status.executedHeight() == height);

    rig.start(200);
    assertThat(rig.receipt(1, stranded.id()).receipt().height()).isGreaterThan(height);
  }
}
