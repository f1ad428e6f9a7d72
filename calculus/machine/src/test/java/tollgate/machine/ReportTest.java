package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;
import tollgate.machine.edition.Edition;

class ReportTest {
  @Test
  void likeLegsAddUpUnlessTheirSumWouldOverflow() {
    long third = Long.MAX_VALUE / 3;
    Leg leg = new Leg(Leg.Kind.REHOME, Hash.ZERO, Hash.ofText("a"), Hash.ofText("b"), third);
    Report report = new Report(Hash.ZERO, null);
    for (int i = 0; i < 4; i++) {
      report.add(leg, Edition.NEWEST);
    }
    assertThat(report.end().legs()).containsExactly(leg.plus(2 * third), leg);
  }
}
