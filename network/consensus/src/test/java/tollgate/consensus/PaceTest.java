package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;

class PaceTest {
  @ParameterizedTest
  @CsvSource({
    "10, 1, 4",
    "80, 1, 4",
    "160, 1, 2",
    "320, 1, 1",
    "640, 1, 1",
    "10, 0.75, 2",
    "10, 0.5, 1",
    "10, 3, 4"
  })
  void aShortCoreStretchesCutsUntilTheyAreFull(
      long kibAtUsualPace, double busyShare, double slowdown) {
    Pace pace = new Pace(new FakeLoop(new World(1)), 50_000);
    pace.onLoad(busyShare, 1);
    long timeMs = 0;
    for (long height = 1; height <= 200; height++) {
      long gapMs = pace.stretch(50);
      timeMs += gapMs;
      pace.onFinal(height, timeMs, (kibAtUsualPace << 10) * gapMs / 50);
    }

    assertThat(pace.slowdown()).isCloseTo(slowdown, within(0.01));
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 50", "6, 0.5, 50", "6, 0.7, 83", "6, 1, 100"})
  void withMoreCoresABusyThreadStretchesLargerCuts(int cores, double busyShare, long gapMs) {
    Pace pace = new Pace(new FakeLoop(new World(1)), 50_000);
    pace.onQuorumLag(OptionalLong.of(0));
    pace.onLoad(busyShare, cores);
    for (long height = 1; height <= 200; height++) {
      pace.onFinal(height, 50 * height, 560 << 10);
    }

    assertThat(pace.cutMicros() / 1000).isEqualTo(gapMs);
  }
}
