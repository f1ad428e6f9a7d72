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
import tollgate.protocol.Receipt;
import tollgate.prover.Prover;
import tollgate.validator.metrics.Count;

/** A burst that a final cut has no room for, and whose validator then dies. No client retries. */
class OrphansTest {
  private static final String DEAR =
      "new go in { go!(99) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";

  private static final int BURST = 1_000;

  @ParameterizedTest
  @CsvSource({"4, 0, false", "4, 1, false", "7, 2, false", "4, 1, true"})
  void everyDeploymentOfAFinalBlockRuns(int size, int killed, boolean isTableFull) {
    Rig rig = new Rig(1, size, Rig.SETTINGS);
    if (isTableFull) {
      fillTheTableOfPrograms(rig);
    }
    Bytes program = prove(DEAR);
    rig.deploy(0, rig.deployments.run(program, 0, rig.window(60_000)));
    List<CertifiedReceipt> receipts = new ArrayList<>();
    for (int user = 0; user < BURST; user++) {
      Deployment next = rig.deployments.run(program, user, rig.window(60_000));
      rig.at(0).submit(0, (isTableFull ? next : next.withoutProgram()).toBytes(), _ -> {});
      rig.at(size - 1).receipts().await(next.id(), receipts::add);
    }
    List<Receipt> seen = new ArrayList<>();
    rig.at(0).subscribe(cut -> seen.addAll(cut.record().receipts()));
    rig.await("a cut queues some", () -> seen.stream().anyMatch(Receipt::isQueued));
    IntStream.range(0, killed).forEach(rig::kill);
    rig.world.runFor(25 * SECOND);

    assertThat(receipts.stream().filter(it -> it.receipt().refusal() == null).count())
        .isEqualTo(BURST);
    assertThat(rig.count(size - 1, Count.DUPLICATE_ENTRIES)).isZero();
    assertThat(rig.count(size - 1, Count.SUBMITTED)).isLessThanOrEqualTo((long) killed * BURST);
  }

  private static void fillTheTableOfPrograms(Rig rig) {
    for (int user = 0; user < 140; user++) {
      String padding = "x".repeat(user < 70 ? 30_000 : user < 90 ? 2_000 : 1);
      Bytes program =
          prove("new x in { x!(\"%d%s\") | for (_ <- x) { Nil } }".formatted(user, padding));
      rig.deploy(0, rig.deployments.run(program, user, rig.window(60_000)));
      rig.world.runFor(SECOND / 2);
    }
  }

  private static Bytes prove(String source) {
    return Bytes.wrap(Prover.prove(source).orThrow().program().bytes());
  }
}
