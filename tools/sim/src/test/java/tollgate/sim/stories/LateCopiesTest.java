package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.validator.Receipts;
import tollgate.validator.answer.Unavailable;

/** Those who wait for a deployment that has already run. */
class LateCopiesTest {
  private final Rig rig = new Rig(1);

  @Test
  void aCopyThatRunsWhileTheDoorChecksItGetsItsReceiptWithNoFurtherCut() {
    rig.member(0).loop().setJobMicros(worker -> worker == Loop.Worker.DOOR ? SECOND : 100);
    Deployment payment = rig.payment();
    List<CertifiedReceipt> shown = new ArrayList<>();
    rig.at(0)
        .submit(0, payment.toBytes(), _ -> rig.at(0).receipts().await(payment.id(), shown::add));
    rig.deploy(1, payment);
    rig.receipt(0, payment.id());
    rig.kill(2);
    rig.kill(3);
    assertThat(shown).isEmpty();

    rig.world.runFor(2 * SECOND);

    assertThat(shown).hasSize(1);
  }

  @Test
  void whoeverWaitsHearsThatTheStateIsRebuilt() {
    List<Unavailable> told = new ArrayList<>();
    Receipts.Waiter waiter =
        new Receipts.Waiter() {
          @Override
          public void accept(CertifiedReceipt proof) {}

          @Override
          public void onWithdrawn(Unavailable why) {
            told.add(why);
          }
        };
    Deployment payment = rig.payment();
    rig.at(0).receipts().await(payment.id(), waiter);
    rig.member(0).tamper();

    rig.deploy(1, payment);
    rig.payFor(3);

    assertThat(told).extracting(Unavailable::reason).contains(Unavailable.Reason.BEHIND);
  }
}
