package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.edition.Edition;

class HoldingsTest {
  private static final Budget FEW_PLACES =
      new Budget(1_000, 16_000, 250_000, 115_000, 1_000, 8, 100);
  private static final int WAITERS = 8;

  @Test
  void askingWhereTheTokensOfShelvedRunsAreChangesNothing() {
    Hash asked =
        traceOf(
            world -> {
              List<Holding> found = world.machine.holdings(World.address("user"), 100);
              assertThat(found).filteredOn(it -> it.kind() == Holding.Kind.QUEUED).hasSize(WAITERS);
            });
    assertThat(asked).isEqualTo(traceOf(_ -> {}));
  }

  private static Hash traceOf(Consumer<World> read) {
    World world = new World(Edition.NEWEST, FEW_PLACES, CollectorTest.SCARCE);
    Data text = new Data.Text("x".repeat(9_000));
    world.deploy("hog", CollectorTest.HOG, text);
    world.cut();
    for (int i = 0; i < WAITERS; i++) {
      world.deploy("user", "param text: String\n@\"copies\"!(text, text, text, text)", text);
    }
    world.cut();
    read.accept(world);
    world.cut();
    world.cut();
    return world.trace;
  }
}
