package tollgate.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.Terms.linear;

import org.junit.jupiter.api.Test;

class LinearTest {
  private static final Linear GAP = linear(3, 2, new Measure(0, 1, 1, false));

  @Test
  void aMeasureIsCutOffAtZero() {
    assertThat(at(GAP, 10, 4)).isEqualTo(3 + 2 * 7);
    assertThat(at(GAP, 4, 10)).isEqualTo(3);
  }

  @Test
  void extremeSizesSaturateAndNeverWrap() {
    assertThat(at(GAP, Long.MAX_VALUE, Long.MIN_VALUE)).isEqualTo(Long.MAX_VALUE);
    assertThat(at(GAP, Long.MAX_VALUE / 2, 0)).isEqualTo(Long.MAX_VALUE);
    assertThat(at(GAP, Long.MIN_VALUE, Long.MAX_VALUE)).isEqualTo(3);
    assertThat(at(GAP, Long.MAX_VALUE, Long.MAX_VALUE)).isEqualTo(5);
  }

  @Test
  void aNaturalMeasureMayNotBeNegative() {
    Linear natural = linear(3, 2, new Measure(0, 1, 0, true));
    assertThat(at(natural, 4, 4)).isEqualTo(3);
    assertThat(at(natural, 4, 5)).isEqualTo(Linear.NOT_NATURAL);
  }

  @Test
  void oneFormCoversAnotherTermByTerm() {
    assertThat(GAP.covers(Linear.of(3))).isTrue();
    assertThat(GAP.covers(Linear.of(4))).isFalse();
    assertThat(Linear.of(1000).covers(GAP)).isFalse();
    assertThat(GAP.covers(linear(0, 3, new Measure(0, 1, 1, false)))).isFalse();
    assertThat(GAP.covers(linear(0, 1, new Measure(0, 1, 2, false)))).isFalse();
  }

  private static long at(Linear form, long... sizes) {
    return form.at(variable -> sizes[variable]);
  }
}
