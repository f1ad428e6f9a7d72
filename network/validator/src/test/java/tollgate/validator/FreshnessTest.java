package tollgate.validator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Votes;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Supply;

class FreshnessTest {
  private final Freshness freshness = new Freshness(new FakeLoop(new World(1)));

  @Test
  void oneThatHasSeenNoCertifiedCutDoesNotPassForFresh() {
    World world = new World(1);
    world.runFor(60_000_000);

    assertThat(new Freshness(new FakeLoop(world)).ageMs()).isGreaterThan(10_000);
  }

  @Test
  void anOldHeightThatIsCertifiedAgainAfterABlackoutIsNotThePresent() {
    certify(4800, 4832);
    assertThat(freshness.phase()).isEqualTo(Phase.CATCHING_UP);
    certify(4831, 4840);
    assertThat(freshness.phase()).isEqualTo(Phase.CATCHING_UP);
    certify(4832, 4841);
    assertThat(freshness.phase()).isEqualTo(Phase.READY);
  }

  private void certify(long height, long executedHeight) {
    Hash any = Hash.ZERO;
    Checkpoint at = new Checkpoint(height, any, any, 0, any, any, 0, any, new Supply(0, 0, 0, 0));
    freshness.onNetworkCertified(height, true, executedHeight);
    freshness.onCertified(
        new CertifiedCheckpoint(List.of(at), Votes.single(at.ballot(), 0, Bytes.EMPTY)));
  }
}
