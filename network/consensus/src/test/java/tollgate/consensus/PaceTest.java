package tollgate.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    Pace pace = new Pace(50_000);
    pace.onLoad(busyShare);
    long timeMs = 0;
    for (long height = 1; height <= 200; height++) {
      long gapMs = pace.stretch(50);
      timeMs += gapMs;
      pace.onFinal(timeMs, (kibAtUsualPace << 10) * gapMs / 50);
    }

    assertThat(pace.slowdown()).isCloseTo(slowdown, within(0.01));
  }
}
