package tollgate.validator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.host.Host;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;

class CutHoldTest {
  private final World world = new World(1);
  private final Host host = new Host(new FakeLoop(world), null, new MemoryDisk(), world.random());
  private CutHold hold = new CutHold(host);

  @Test
  void anArchiveHoldsCutsUntilItHasCaughtUp() {
    feed();
    hold.onCertified(900, 6);
    hold.onRequest(new HoldRequest(1, 0, 101));
    assertThat(hold.limit(800)).isEqualTo(10);

    hold.onRequest(new HoldRequest(1, 0, 901));

    assertThat(hold.limit(800)).isEqualTo(800);
  }

  @Test
  void noProofIsHeldOfWhatAnArchiveHasSaved() {
    feed();
    assertThat(hold.limit(800)).isEqualTo(10);
    assertThat(hold.lowestHeld()).isEqualTo(101);
  }

  @Test
  void anyOtherFollowerHoldsThemOnlyFromASwitch() {
    hold.onFed();
    hold.onCertified(100, 6);
    assertThat(hold.limit(50)).isEqualTo(50);

    hold.onCertified(101, 7);

    assertThat(hold.limit(800)).isEqualTo(50);
    restart();
    assertThat(hold.limit(800)).isZero();
  }

  @Test
  void everyHoldEndsWithItsBudget() {
    feed();
    hold.onCertified(101, 7);
    hold.onFinal(CutHold.BYTES_MAX - 2L * CutHold.CUT_OVERHEAD_BYTES);
    assertThat(hold.limit(800)).isEqualTo(10);

    hold.onFinal(0);

    assertThat(hold.limit(800)).isEqualTo(800);
  }

  @Test
  void aRestartRenewsNoBudget() {
    feed();
    hold.onFinal(CutHold.BYTES_MAX - 2 * CutHold.STEP_BYTES);
    hold.limit(800);
    restart();
    hold.onRequest(new HoldRequest(1, 0, 101));
    assertThat(hold.limit(800)).isZero();

    hold.onFinal(CutHold.STEP_BYTES);

    assertThat(hold.limit(800)).isEqualTo(800);
    restart();
    assertThat(host.disk().names()).isEmpty();
  }

  @Test
  void aCrowdTakesFewNotesAndNoOnesHold() {
    feed();
    LongStream.range(0, 1_000).forEach(run -> hold.onRequest(new HoldRequest(run, run, 101)));
    hold.limit(50);
    LongStream.range(0, 999).forEach(run -> hold.onRequest(new HoldRequest(run, run, 101)));
    assertThat(hold.limit(50)).isEqualTo(10);

    restart();
    assertThat(host.disk().names()).hasSize(CutHold.HOLDS_MAX + 1);
  }

  @Test
  void anArchivesNextRunTakesItsHoldOver() {
    feed();
    hold.onCertified(900, 6);
    hold.limit(800);
    hold.onRequest(new HoldRequest(1, 1, 101));
    assertThat(hold.limit(800)).isEqualTo(10);

    hold.onRequest(new HoldRequest(1, 1, 901));
    assertThat(hold.limit(800)).isEqualTo(800);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 100})
  void soDoesOneAfterRunsThatTheSourceMissed(int restarts) {
    hold.limit(10);
    hold.onCertified(100, 6);
    hold.onRequest(startArchive());
    for (int i = 1; i < restarts; i++) {
      startArchive();
    }
    hold.onRequest(startArchive());
    hold.limit(10);

    restart();
    assertThat(host.disk().names()).filteredOn(it -> it.startsWith("hold-")).hasSize(1);
  }

  @Test
  void butNeitherAnEarlierRunNorAnotherFolder() {
    feed();
    hold.onRequest(new HoldRequest(1, 5, 101));
    hold.limit(800);
    hold.onRequest(new HoldRequest(1, 4, 901));
    hold.onRequest(new HoldRequest(2, 6, 901));
    assertThat(hold.limit(800)).isEqualTo(10);
  }

  private HoldRequest startArchive() {
    world.runFor(1_000_000);
    return new KeptCuts(
            host, /* isArchive= */ true, null, new NewDisk(host, /* isEmpty= */ false), () -> 0)
        .holdRequest();
  }

  @Test
  void strangersAndRestartsTogetherKeepLittleMoreThanOneBudget() {
    long budgetCuts = CutHold.BYTES_MAX / CutHold.CUT_OVERHEAD_BYTES;
    for (long height = 1; height < 3 * budgetCuts; height++) {
      hold.onFinal(0);
      if (height % 10_000 == 0) {
        assertThat(height - hold.limit(height - 100)).isLessThan(budgetCuts * 11 / 10);
        restart();
        hold.onRequest(new HoldRequest(-height, 0, 0));
        hold.onCertified(height, 6);
        hold.onRequest(new HoldRequest(height, 0, 0));
      }
    }
  }

  private void restart() {
    world.runFor(10_000_000);
    hold = new CutHold(host);
  }

  private void feed() {
    hold.limit(10);
    hold.onCertified(100, 6);
    hold.onRequest(new HoldRequest(1, 0, 101));
  }
}
