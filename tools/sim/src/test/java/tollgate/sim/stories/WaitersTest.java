package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.sim.world.Speed;
import tollgate.validator.Phase;
import tollgate.validator.Receipts;
import tollgate.validator.Settings;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/** One who waits for a receipt gets it, though the validator leaps over its cut. */
final class WaitersTest {
  private final Rig rig = Rig.worldwide(1, 4, Settings.STANDARD);
  private final List<CertifiedReceipt> heard = new ArrayList<>();
  private final Receipts receipts = rig.at(3).receipts();
  private boolean isHistoryWithheld = true;

  @Test
  void aWaitThatBeginsAfterTheLeapEndsOnceTheGapIsFilled() {
    Deployment payment = rig.payment();
    leapOver(payment);
    receipts.await(payment.id(), heard::add);
    assertIsSoughtUntilItComes(payment);
  }

  @Test
  void soDoesOneThatBeganBeforeIt() {
    Deployment payment = rig.payment();
    receipts.await(payment.id(), heard::add);
    leapOver(payment);
    assertIsSoughtUntilItComes(payment);
  }

  @Test
  void whatNeverRanIsSoughtOnlyWhileThereIsAGap() {
    Hash never = Hash.ofText("never sent");
    leapOver(rig.payment());
    receipts.await(never, heard::add);
    rig.world.runFor(SECOND);
    assertThat(receipts.isSought(never)).isTrue();

    isHistoryWithheld = false;
    rig.awaitReady(3);
    rig.world.runFor(SECOND);
    assertThat(receipts.isSought(never)).isFalse();
    assertThat(heard).isEmpty();
  }

  private void leapOver(Deployment payment) {
    for (int peer = 0; peer < 3; peer++) {
      rig.lie(peer, it -> isHistoryWithheld && it instanceof Message.HistorySlice ? null : it);
    }
    rig.payFor(1);
    rig.member(3).setSpeed(new Speed(SECOND, 0, 0));
    rig.payFor(1);
    rig.deploy(0, payment);
    rig.payFor(3);
    rig.member(3).setSpeed(Speed.INSTANT);
    rig.await("it serves", () -> rig.at(3).phase() == Phase.FILLING);
    assertThat(rig.count(3, Count.LEAPS)).isPositive();
  }

  private void assertIsSoughtUntilItComes(Deployment payment) {
    rig.world.runFor(SECOND);
    assertThat(heard).isEmpty();
    assertThat(receipts.isSought(payment.id())).isTrue();

    isHistoryWithheld = false;
    rig.awaitReady(3);
    rig.world.runFor(SECOND);
    assertThat(heard).singleElement().matches(it -> it.receipt().id().equals(payment.id()));
  }
}
