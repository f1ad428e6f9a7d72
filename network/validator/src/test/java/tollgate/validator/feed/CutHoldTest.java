package tollgate.validator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;
import tollgate.validator.peers.Guest;

class CutHoldTest {
  private final World world = new World(1);
  private final Host host = new Host(new FakeLoop(world), null, new MemoryDisk(), world.random());
  private CutHold hold = new CutHold(host);

  @Test
  void aListedFollowerHoldsCutsUntilItHasCaughtUp() {
    feed(Guest.LISTED);
    hold.onCertified(900, 6);
    hold.onRequest(Guest.LISTED, new HoldRequest(1, 101));
    assertThat(hold.limit(800)).isEqualTo(10);

    hold.onRequest(Guest.LISTED, new HoldRequest(1, 901));

    assertThat(hold.limit(800)).isEqualTo(800);
  }

  @Test
  void aStrangerHoldsThemOnlyFromASwitch() {
    feed(Guest.STRANGER);
    assertThat(hold.limit(50)).isEqualTo(50);

    hold.onCertified(101, 7);

    assertThat(hold.limit(800)).isEqualTo(50);
    restart();
    assertThat(hold.limit(800)).isZero();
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

  @Test
  void aRestartRenewsNoBudget() {
    feed(Guest.LISTED);
    hold.onFinal(CutHold.BYTES_MAX - 2 * CutHold.STEP_BYTES);
    hold.limit(800);
    restart();
    hold.onRequest(Guest.LISTED, new HoldRequest(1, 101));
    assertThat(hold.limit(800)).isZero();

    hold.onFinal(CutHold.STEP_BYTES);

    assertThat(hold.limit(800)).isEqualTo(800);
    restart();
    assertThat(host.disk().names()).isEmpty();
  }

  @Test
  void onlySoManyArchivesAreNoted() {
    for (int archive = 0; archive <= CutHold.HOLDS_MAX; archive++) {
      hold.onRequest(Guest.LISTED, new HoldRequest(archive, 1));
    }
    hold.limit(0);
    restart();

    assertThat(host.disk().names()).hasSize(CutHold.HOLDS_MAX);
  }

  private void restart() {
    world.runFor(10_000_000);
    hold = new CutHold(host);
  }

  private void feed(Guest guest) {
    hold.limit(10);
    hold.onCertified(100, 6);
    hold.onRequest(guest, new HoldRequest(1, 101));
  }
}
