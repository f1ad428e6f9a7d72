package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.merge.Merge;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.validator.door.Admission;
import tollgate.validator.metrics.Count;

/** A call that overtakes its publisher, when its payer has no room left to wait in. */
class CrowdedOutTest {
  static final String BELL = "new ring in { publish ring as \"ring\" | contract ring() = { Nil } }";
  static final String RINGING = "import ring = \"ring\" from \"bell.rho\"\nring!()";

  private final Bytes ringing = prove(RINGING);
  private final Rig rig = new Rig(1);
  private final Deployment bell = rig.deployments.run(prove(BELL), 2, rig.window(60_000));

  static Bytes prove(String source) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> BELL));
    return Bytes.wrap(Prover.prove(source, options).orThrow().program().bytes());
  }

  @BeforeEach
  void fillThePayersRoomToWait() {
    for (int i = 0; i < Merge.DELAYED_PER_PURSE_MAX; i++) {
      submitCall();
      rig.world.runFor(SECOND / 50);
    }
    rig.world.runFor(SECOND);
    assertThat(proposedAgain()).isZero();
  }

  @Test
  void itIsQueuedAndRunsOnceThePublisherHas() {
    Deployment call = submitCall();
    rig.world.runFor(20 * SECOND);
    assertThat(proposedAgain()).isZero();
    rig.deploy(1, bell);
    Receipt receipt = rig.receipt(0, call.id()).receipt();
    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(receipt.effects().faults()).isEmpty();
  }

  @Test
  void itIsRefusedLikeTheOthersIfThePublisherNeverComes() {
    Deployment call = submitCall();

    rig.world.runFor(32 * SECOND);

    assertThat(rig.receipt(0, call.id()).receipt().refusal())
        .isInstanceOf(Refusal.ImportMissing.class);
    assertThat(proposedAgain()).isZero();
  }

  @Test
  void onceAQuarterOfAllTheRoomIsTakenACallWaitsWithItsClientUntilThePublisherHasRun() {
    Import ring = new Import(Deployments.address(2), "ring", bell.id());
    for (int i = Merge.DELAYED_PER_PURSE_MAX; i < Merge.DELAYED_MAX / 4; i++) {
      Deployment early = rig.deployments.call(ringing, 10 + i / 4, ring, rig.window(60_000));
      rig.at(i % 4).submit(0, early.toBytes(), _ -> {});
      rig.world.runFor(SECOND / 1_000);
    }
    rig.world.runFor(SECOND);
    Deployment call = rig.deployments.call(ringing, 3, ring, rig.window(60_000));

    assertThat(rig.submit(0, call)).isInstanceOf(Admission.NotAdmitted.class);
    assertThat(rig.count(0, Count.DENIED_CROWDED)).isOne();
    rig.deploy(0, bell);
    assertThat(rig.deploy(0, call).receipt().status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  private Deployment submitCall() {
    Import ring = new Import(Deployments.address(2), "ring", bell.id());
    Deployment call = rig.deployments.call(ringing, 1, ring, rig.window(60_000));
    assertThat(rig.submit(0, call)).isInstanceOf(Admission.Admitted.class);
    return call;
  }

  private long proposedAgain() {
    return rig.count(0, Count.PROPOSED_AGAIN);
  }
}
