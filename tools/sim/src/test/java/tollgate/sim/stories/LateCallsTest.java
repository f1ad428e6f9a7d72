package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.protocol.Refusal;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.validator.metrics.Count;

/** A busy payer whose bids all come after the close, as they do for a while after a burst. */
class LateCallsTest {
  private static final String AUCTION =
      "new bid in { publish bid as \"bid\" | contract bid() = { retire() } }";
  private static final int SELLER = 1;
  private static final int BIDDER = 2;
  private static final int PER_SECOND = 100;
  private static final int LATE_BIDS = 200;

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
  void aGoodRecordCoversOneLateBidForEveryThreePaymentsAndNoMore() {
    assertThat(deniedOf(3 * LATE_BIDS, () -> payment(30_000))).isZero();
    assertThat(deniedOf(LATE_BIDS, this::bid)).isZero();
    assertThat(deniedOf(LATE_BIDS, this::bid)).isGreaterThan(LATE_BIDS / 3);
  }

  @Test
  void paymentsThatExpireAtNoChargeMakeNoRecord() {
    assertThat(rig.deploy(0, payment(-1)).receipt().refusal()).isInstanceOf(Refusal.Expired.class);
    assertThat(deniedOf(3 * LATE_BIDS, () -> payment(-1))).isZero();
    assertThat(deniedOf(LATE_BIDS, this::bid)).isGreaterThan(LATE_BIDS / 3);
  }

  private Deployment bid() {
    Import name = new Import(Deployments.address(SELLER), "bid", auction.id());
    return rig.deployments.call(bidding, BIDDER, name, rig.window(30_000));
  }

  private Deployment payment(long lifetimeMs) {
    return rig.deployments.pay(BIDDER, Hash.ZERO, 1, rig.window(lifetimeMs));
  }

  private long deniedOf(int count, Supplier<Deployment> next) {
    long before = rig.count(0, Count.DENIED_DOUBTED);
    for (int i = 0; i < count; i++) {
      rig.at(0).submit(0, next.get().toBytes(), _ -> {});
      rig.world.runFor(SECOND / PER_SECOND);
    }
    return rig.count(0, Count.DENIED_DOUBTED) - before;
  }
}
