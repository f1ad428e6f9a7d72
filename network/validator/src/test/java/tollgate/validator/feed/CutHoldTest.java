package tollgate.validator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.validator.peers.Guest;

class CutHoldTest {
  private final CutHold hold = new CutHold();

  @Test
  void aListedFollowerHoldsCutsUntilItHasCaughtUp() {
    feed(Guest.LISTED);
    hold.onCertified(900, 6);
    hold.onRequest(Guest.LISTED, 101);
    assertThat(hold.limit(800)).isEqualTo(10);

    hold.onRequest(Guest.LISTED, 901);

    assertThat(hold.limit(800)).isEqualTo(800);
  }

  @Test
  void aStrangerHoldsThemOnlyFromASwitch() {
    feed(Guest.STRANGER);
    assertThat(hold.limit(50)).isEqualTo(50);

    hold.onCertified(101, 7);

    assertThat(hold.limit(800)).isEqualTo(50);
  }

  @Test
  void everyHoldEndsWithItsBudget() {
    feed(Guest.LISTED);
    hold.onCertified(101, 7);
    hold.onFinal(CutHold.BYTES_MAX - 2L * CutHold.CUT_OVERHEAD_BYTES);
    assertThat(hold.limit(800)).isEqualTo(10);

    hold.onFinal(0);

    assertThat(hold.limit(800)).isEqualTo(800);
  }

  private void feed(Guest guest) {
    hold.limit(10);
    hold.onCertified(100, 6);
    hold.onRequest(guest, 101);
  }
}
