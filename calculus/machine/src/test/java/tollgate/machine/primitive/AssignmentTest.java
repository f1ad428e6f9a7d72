package tollgate.machine.primitive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class AssignmentTest {
  @Test
  void findsAnAssignmentExactlyWhenTryingThemAllDoes() {
    Random random = new Random(5);
    int found = 0;
    for (int round = 0; round < 3_000; round++) {
      int members = random.nextInt(1, 8);
      int[] fits = random.ints(random.nextInt(members + 1)).map(x -> x & x >> 8).toArray();
      int[] chosen =
          Assignment.of(fits.length, members, (i, m) -> (fits[i] >> m & 1) == 1, new Meter());
      assertThat(chosen != null).isEqualTo(exists(fits, 0, (1 << members) - 1));
      if (chosen != null) {
        found++;
        assertThat(chosen).doesNotHaveDuplicates();
        for (int item = 0; item < fits.length; item++) {
          assertThat(fits[item] >> chosen[item] & 1).isEqualTo(1);
        }
      }
    }
    assertThat(found).isBetween(500, 2_500);
  }

  @Test
  void thePigeonholeTakesPolynomialWork() {
    Meter meter = new Meter();
    assertThat(Assignment.of(200, 200, (_, member) -> member < 199, meter)).isNull();
    assertThat(meter.ticks()).isLessThan(3 * 200 * 200);
  }

  private static boolean exists(int[] fits, int item, int free) {
    if (item == fits.length) {
      return true;
    }
    for (int left = fits[item] & free; left != 0; left &= left - 1) {
      if (exists(fits, item + 1, free & ~Integer.lowestOneBit(left))) {
        return true;
      }
    }
    return false;
  }
}
