package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.host.fake.World;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.validator.Settings;
import tollgate.validator.metrics.Count;

class ChangingRulesTest {
  private static final long CHANGE_MS = World.START_MICROS / 1000 + 15_000;
  private static final Proc EMIT =
      new Proc.Emit(0, new Expr.Const(Data.NIL), new Expr.Const(new Data.Int(1)));
  private static final Bytes PROGRAM =
      Bytes.wrap(ProgramCodec.encode(new Program(Header.PLAIN, Linear.of(10), EMIT, "")));

  // With no snapshot, a validator that starts replays the cuts on both sides of the change.
  private final Rig rig =
      new Rig(
          1,
          4,
          Settings.STANDARD
              .withSnapshotIntervalMs(1L << 40)
              .withRulesFromMs(CHANGE_MS, CHANGE_MS + 5_000));

  private boolean anEventNamesItsEmitter() {
    Deployment deployment = rig.deployments.run(PROGRAM, 0, rig.window(30_000));
    CertifiedReceipt proof = rig.deploy(0, deployment);
    rig.saved.add(proof);
    return proof.receipt().effects().events().getFirst().isFrom(deployment.id());
  }

  @Test
  void allChangeAtOneCutAndReplayAcrossIt() {
    assertThat(anEventNamesItsEmitter()).isFalse();
    rig.payFor(15);
    assertThat(anEventNamesItsEmitter()).isTrue();

    rig.kill(1);
    rig.start(1);
    rig.assertHasAllSaved(1);
    rig.wipe(2);
    rig.assertHasAllSaved(2);
    assertThat(rig.members().mapToLong(member -> rig.count(member, Count.DRIFTS))).containsOnly(0L);
  }
}
