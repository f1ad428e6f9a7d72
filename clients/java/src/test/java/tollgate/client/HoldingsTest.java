package tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.CertifiedBalance;

class HoldingsTest {
  @Test
  void whatIsHeldInPlacesThatAreNotListedIsCounted() {
    try (MockNetwork network = new MockNetwork(1)) {
      var root = new BalanceProof.Branch(0, List.of(Hash.ZERO, Hash.ZERO, Hash.ZERO));
      var balance =
          new CertifiedBalance(
              new BalanceProof(Hash.ZERO, List.of(root), List.of()), network.checkpointAt(1));
      var place = new Holdings.Place(30, "message", Hash.ZERO, Hash.ZERO, 1, 1);
      assertThat(new Holdings(balance, 100, List.of(place, place)).unlisted()).isEqualTo(40);
    }
  }
}
