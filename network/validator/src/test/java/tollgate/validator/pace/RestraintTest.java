package tollgate.validator.pace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Cuts of 90 ms, one after another. */
class RestraintTest {
  private static final long CUT_MICROS = 90_000;
  private static final long FAR_AHEAD = 60_000_000;

  private final Restraint restraint = new Restraint();
  private long nowMicros;

  @Test
  void nothingWaitsUnlessMembersLagAndTheDoorSheds() {
    restraint.adjust(1, 0);
    assertThat(waitAfter(10, FAR_AHEAD)).isZero();
    restraint.adjust(0, 1);
    assertThat(waitAfter(10, FAR_AHEAD)).isZero();
  }

  @Test
  void aThirdIsAddedAtMostAndNeverOverTwoSeconds() {
    restraint.adjust(1, 1);
    assertThat(waitAfter(10, FAR_AHEAD)).isEqualTo(10 * CUT_MICROS / 3);
    assertThat(waitAfter(100, FAR_AHEAD)).isEqualTo(Restraint.WAIT_MICROS_MAX);
  }

  @Test
  void oneThatIsOutpacedSignsSoonWhenTheOverloadEnds() {
    restraint.adjust(1, 1);
    waitAfter(100, 0);
    restraint.adjust(0, 0);
    assertThat(waitAfter(1, FAR_AHEAD)).isLessThanOrEqualTo(Restraint.LEAD_MICROS);
  }

  private long waitAfter(int cuts, long aheadMicros) {
    long waitMicros = 0;
    for (int i = 0; i < cuts; i++) {
      nowMicros += CUT_MICROS;
      waitMicros = restraint.waitMicros(nowMicros - CUT_MICROS, nowMicros, aheadMicros);
    }
    return waitMicros;
  }
}
