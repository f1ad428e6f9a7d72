package tollgate.validator.leap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

/** The network certifies a height in each tenth of a second. */
class ProgressTest {
  private final World world = new World(1);
  private final Progress progress = new Progress(new FakeLoop(world));
  private long networkHeight = 100;

  @Test
  void oneThatHasClosedTheGapByRunningServesAtOnce() {
    keepLeaping();
    stayBehind(10, 30);
    assertThat(progress.isTrailing()).isTrue();

    stayBehind(2, 1);
    assertThat(progress.isTrailing()).isFalse();
  }

  @Test
  void oneThatALeapHasBroughtCloseMustFirstRunForTwoSeconds() {
    keepLeaping();
    stayBehind(2, 20);
    assertThat(progress.isTrailing()).isTrue();

    stayBehind(2, 1);
    assertThat(progress.isTrailing()).isFalse();
  }

  private void keepLeaping() {
    progress.onLanded();
    stayBehind(20, 20);
    progress.onLanded();
  }

  private void stayBehind(int heights, int ticks) {
    for (int i = 0; i < ticks; i++) {
      world.runFor(100_000);
      networkHeight++;
      progress.tick(networkHeight, networkHeight - heights);
    }
  }
}
