package tollgate.validator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BreakEvenTest {
  private static final long SECOND = 1_000_000;

  private final BreakEven breakEven = new BreakEven();

  @Test
  void aFetchFromBeforeAnyGapWasKnownCountsAsUsual() {
    BreakEven fresh = new BreakEven();
    fresh.onFetched(1_000, 0, -40);
    assertThat(fresh.heights()).isEqualTo(BreakEven.UNTRIED_HEIGHTS);
  }

  @Test
  void aReplayHasTwoSecondsToShowItsPace() {
    breakEven.onProgress(0, 0, 300);
    breakEven.onProgress(2 * SECOND - 1, 24, 340);
    assertThat(breakEven.heights()).isEqualTo(600);

    breakEven.onProgress(2 * SECOND, 24, 340);
    assertThat(breakEven.heights()).isEqualTo(120);
  }

  @Test
  void aQuickReplayIsLeftToCloseALargeGap() {
    replay(1_000);
    assertThat(breakEven.heights()).isEqualTo(10_000);
  }

  @Test
  void aStalledReplayStillLeavesASmallGapAlone() {
    replay(0);
    assertThat(breakEven.heights()).isEqualTo(64);
  }

  @Test
  void aFetchThatGainedMuchPromisesAShorterOne() {
    breakEven.onFetched(30 * SECOND, 2_000, 600);
    replay(30);
    assertThat(breakEven.heights()).isEqualTo(270);
  }

  @Test
  void oneThatGainedLittleIsNotRepeatedUntilTheGapHasDoubled() {
    breakEven.onFetched(30 * SECOND, 600, 500);
    replay(10);
    assertThat(breakEven.heights()).isEqualTo(1_000);
    replay(50);
    assertThat(breakEven.heights()).isEqualTo(1_500);

    breakEven.onPresentReached();
    assertThat(breakEven.heights()).isEqualTo(500);
  }

  @Test
  void aPaceIsForgottenOnceTheGapHasClosed() {
    replay(10);
    breakEven.onProgress(3 * SECOND, 5_000, 5_064);
    assertThat(breakEven.heights()).isEqualTo(600);
  }

  private void replay(long heightsPerSecond) {
    breakEven.forgetPace();
    breakEven.onProgress(0, 0, 5_000);
    breakEven.onProgress(2 * SECOND, 2 * heightsPerSecond, 5_000);
  }
}
