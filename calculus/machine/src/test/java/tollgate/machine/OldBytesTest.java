package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.prover.Inspection;
import tollgate.prover.Unproved;

/** The bytes that release 0.4.0 built from {@code built/relay.rho}, under the newest rules. */
class OldBytesTest {
  private final World world = new World();

  @BeforeEach
  void deploy() {
    world.deploy("owner", Scenario.built("relay"));
    world.cut();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-bytes-keep-their-flaws.md",
      withExceptions = AssertionError.class)
  void aStrangerDoesNotPassForTheDeployer() {
    world.deploy("eve", "import poke\npurse loot\npoke!(loot)");
    world.cut();
    assertThat(world.balance("eve.loot")).isZero();
  }

  @Test
  void theyAreNotDeployedAgainByMistake() {
    assertThat(Inspection.objectionToBuilt(Scenario.built("relay"), Map.of()))
        .map(Unproved::code)
        .contains("caller-lost");
  }
}
