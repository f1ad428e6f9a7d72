package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.stories.EpochRig.SECOND;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.sim.stories.EpochRig.Machine;
import tollgate.validator.metrics.Count;

/** A validator whose every sync is slow comes back from a pause. */
final class SlowLandingTest {
  /** Of its votes. */
  private static final long SYNC_MICROS = 390_000;

  @ParameterizedTest
  @ValueSource(longs = {390_000, 1_000_000})
  void theWaitForOneLeapToBeSavedIsNoReasonForAnother(long syncMicros) {
    EpochRig rig = SkippedHeightsTest.network(390, 4);
    Machine slow = readyAfterAPause(rig, syncMicros);
    rig.world.runFor(10 * SECOND);

    assertThat(slow.validator().metrics().of(Count.LEAPS)).isOne();
  }

  private static Machine readyAfterAPause(EpochRig rig, long syncMicros) {
    rig.payMicros = SECOND / 4;
    Machine slow = rig.at(3);
    Fuse fuse = new Fuse(Runnable::run);
    slow.watched = fuse::around;
    slow.start();
    rig.awaitEpoch(0);
    fuse.takeSyncs();
    slow.loop().setResultMicros(_ -> fuse.takeSyncs() * syncMicros);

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
