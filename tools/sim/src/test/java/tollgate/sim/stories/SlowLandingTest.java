package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.metrics.Count;

/** A validator whose every sync is slow comes back from a pause. */
final class SlowLandingTest {
  private static final long SYNC_MICROS = 390_000;

  @Test
  void itIsReadyAgainAndStopsLeaping() {
    EpochRig rig = SkippedHeightsTest.network(390, 4);
    Machine slow = readyAfterAPause(rig);
    long leaps = slow.validator().metrics().of(Count.LEAPS);
    rig.world.runFor(10 * SECOND);

    assertThat(leaps).isPositive().isEqualTo(slow.validator().metrics().of(Count.LEAPS));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-save-causes-another-leap.md",
      withExceptions = AssertionError.class)
  void theWaitForOneLeapToBeSavedIsNoReasonForAnother() {
    Machine slow = readyAfterAPause(SkippedHeightsTest.network(390, 4));

    assertThat(slow.validator().metrics().of(Count.LEAPS)).isOne();
  }

  private static Machine readyAfterAPause(EpochRig rig) {
    rig.payMicros = SECOND / 4;
    Machine slow = rig.at(3);
    Fuse fuse = new Fuse(Runnable::run);
    slow.watched = fuse::around;
    slow.start();
    rig.awaitEpoch(0);
    fuse.takeSyncs();
    slow.loop().setResultMicros(_ -> fuse.takeSyncs() * SYNC_MICROS);

    slow.loop().pause();
    rig.cutOff.set(slow.key);
    rig.world.runFor(8 * SECOND);
    rig.cutOff.clear();
    slow.loop()
        .setJobMicros(
            by ->
                switch (by) {
                  case SYNC -> SYNC_MICROS;
                  case EXECUTE -> slow.hasLeapt() ? 25_000 : 100_000;
                  default -> 500;
                });
    slow.loop().resume();
    rig.await("it leaps, and is ready", () -> slow.hasLeapt() && slow.validator().isReady());
    return slow;
  }
}
