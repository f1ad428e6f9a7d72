package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.protocol.Refusal;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;

/** A busy payer whose bids all come after the close, as they do for a while after a burst. */
class LateCallsTest {
  private static final String AUCTION =
      "new bid in { publish bid as \"bid\" | contract bid() = { retire() } }";
  private static final int SELLER = 1;
  private static final int BIDDER = 2;
  private static final int PER_SECOND = 100;
  private static final int LATE_BIDS = 600;

  private final Bytes bidding = prove("import bid = \"bid\" from \"auction.rho\"\nbid!()");
  private final Rig rig = new Rig(1);
  private final Deployment auction = rig.deployments.run(prove(AUCTION), SELLER, rig.window(9_000));

  private static Bytes prove(String source) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> AUCTION));
    return Bytes.wrap(Prover.prove(source, options).orThrow().program().bytes());
  }

  @BeforeEach
  void closeTheAuction() {
    rig.deploy(1, auction);
    rig.deploy(1, bid());
    assertThat(rig.deploy(1, bid()).receipt().refusal()).isInstanceOf(Refusal.ImportRetired.class);
  }

  @Test
  void whileThereIsRoomEveryLateBidGetsItsCertifiedRefusalEvenWithNoRecord() {
    List<Refusal> refusals = new ArrayList<>();
    for (int i = 0; i < LATE_BIDS; i++) {
      Deployment late = bid();
      rig.at(0).submit(0, late.toBytes(), _ -> {});
      rig.at(0).receipts().await(late.id(), proof -> refusals.add(proof.receipt().refusal()));
      rig.world.runFor(SECOND / PER_SECOND);
    }
    rig.world.runFor(SECOND);

    assertThat(refusals).hasSize(LATE_BIDS).allMatch(Refusal.ImportRetired.class::isInstance);
  }

  private Deployment bid() {
    Import name = new Import(Deployments.address(SELLER), "bid", auction.id());
    return rig.deployments.call(bidding, BIDDER, name, rig.window(30_000));
  }
}
