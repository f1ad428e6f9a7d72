package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Bytes;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.prover.Prover;
import tollgate.validator.metrics.Count;

/** A burst that a final cut has no room for, and whose validator then dies. No client retries. */
class OrphansTest {
  private static final String DEAR =
      "new go in { go!(99) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";

  private static final int BURST = 1_000;

  @ParameterizedTest
  @CsvSource({"4, 0", "4, 1", "7, 2"})
  void everyDeploymentOfAFinalBlockRuns(int size, int killed) {
    Rig rig = new Rig(1, size, Rig.SETTINGS);
    Bytes program = Bytes.wrap(Prover.prove(DEAR).orThrow().program().bytes());
    rig.deploy(0, rig.deployments.run(program, 0, rig.window(60_000)));
    List<CertifiedReceipt> receipts = new ArrayList<>();
    for (int user = 0; user < BURST; user++) {
      Deployment next = rig.deployments.run(program, user, rig.window(60_000)).withoutProgram();
      rig.at(0).submit(0, next.toBytes(), _ -> {});
      rig.at(size - 1).receipts().await(next.id(), receipts::add);
    }
    rig.await("a cut drops some", () -> rig.count(0, Count.PROPOSED_AGAIN) > 0);
    IntStream.range(0, killed).forEach(rig::kill);
    rig.world.runFor(25 * SECOND);

    assertThat(receipts.stream().filter(it -> it.receipt().refusal() == null).count())
        .isEqualTo(BURST);
    assertThat(rig.count(size - 1, Count.DUPLICATE_ENTRIES)).isZero();
    assertThat(rig.count(size - 1, Count.SUBMITTED)).isLessThanOrEqualTo((long) killed * BURST);
  }
}
