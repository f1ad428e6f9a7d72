package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedReceipt;

class FreshReceiptTest {
  @Test
  void oneOfTheLastCutsIsGivenWithoutTheDisk() {
    Rig rig = new Rig(1);
    CertifiedReceipt first = rig.deploy(0, rig.payment());
    rig.member(0).loop().setJobMicros(worker -> worker == Loop.Worker.BULK ? 1_000_000 : 100);
    long askedMicros = rig.world.nowMicros();

    assertThat(rig.receipt(0, first.receipt().id())).isEqualTo(first);
    assertThat(rig.world.nowMicros() - askedMicros).isLessThan(100_000);
  }
}
