package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

class PaceTest {
  @ParameterizedTest
  @CsvSource({"10, 4", "80, 4", "160, 2", "320, 1", "640, 1"})
  void slowRunsStretchCutsUntilTheyAreFull(long kibAtUsualPace, double slowdown) {
    World world = new World(1);
    Pace pace = new Pace(new FakeLoop(world));
    for (long height = 1; height <= 200; height++) {
      pace.onFinal(height, pace.stretch(kibAtUsualPace << 10));
      world.runFor(150_000);
      pace.onRun(height);
    }

    assertThat(pace.slowdown()).isCloseTo(slowdown, within(0.01));
  }
}
