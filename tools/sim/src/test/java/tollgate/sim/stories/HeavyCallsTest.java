package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.validator.Validator;
import tollgate.validator.door.Admission;
import tollgate.validator.metrics.Count;

/** One service gets several times the heavy calls that cuts can run. */
class HeavyCallsTest {
  private static final String MILL =
      """
      service "mill" ends never {
        method grind() {
          let a = toUtf8Bytes("%s")
          let b = a ++ a ++ a ++ a ++ a ++ a ++ a ++ a
          let c = b ++ b ++ b ++ b ++ b ++ b ++ b ++ b
          let d = c ++ c ++ c ++ c ++ c ++ c ++ c ++ c
          var h = sha256(a)
          each i in %s { h = sha256(d ++ h) }
        }
        method knock() { }
      }
      """
          .formatted("x".repeat(110), IntStream.range(0, 52).boxed().toList());
  private static final int OWNER = 1;
  private static final int PER_SECOND = 250;
  private static final int SECONDS = 4;

  private final Rig rig = new Rig(1, 1, Rig.SETTINGS);
  private final Deployment mill = rig.deployments.run(prove(MILL), OWNER, rig.window(60_000));
  private final List<Long> heavyWaits = new ArrayList<>();
  private final List<Long> otherWaits = new ArrayList<>();
  private int admitted;

  @Test
  void theDoorTakesWhatCanRunSoonAndAllLightCallsAndPayments() {
    Bytes grinding = callOf("grind");
    Bytes knocking = callOf("knock");
    rig.deploy(0, rig.payment());
    rig.deploy(0, mill);
    rig.deploy(0, call(grinding, OWNER));
    rig.deploy(0, call(knocking, OWNER));
    for (int i = 0; i < PER_SECOND * SECONDS; i++) {
      send(call(grinding, 10 + i % 100), heavyWaits);
      if (i % 25 == 0) {
        send(i % 50 == 0 ? rig.payment() : call(knocking, 2), otherWaits);
      }
      rig.world.runFor(SECOND / PER_SECOND);
    }
    assertThat(rig.at(0).status().queue().ticks()).isPositive();
    rig.world.runFor(3 * SECOND);

    assertThat(otherWaits).hasSize(PER_SECOND * SECONDS / 25);
    assertThat(heavyWaits).hasSize(admitted - otherWaits.size()).allMatch(it -> it < 3 * SECOND);
    assertThat(heavyWaits).hasSizeGreaterThan(30 * SECONDS);
    assertThat(rig.count(0, Count.DENIED_WORK)).isEqualTo(PER_SECOND * SECONDS - heavyWaits.size());
    assertThat(rig.at(0).status().queue().ticks()).isZero();
  }

  private void send(Deployment deployment, List<Long> waits) {
    Validator door = rig.at(0);
    long sentMicros = rig.world.nowMicros();
    door.submit(
        0,
        deployment.withoutProgram().toBytes(),
        it -> admitted += it instanceof Admission.Admitted ? 1 : 0);
    door.receipts().await(deployment.id(), _ -> waits.add(rig.world.nowMicros() - sentMicros));
  }

  private Deployment call(Bytes program, int user) {
    Import name = new Import(Deployments.address(OWNER), "mill", mill.id());
    return rig.deployments.callWithWallet(program, user, name, rig.window(60_000));
  }

  private static Bytes callOf(String method) {
    return prove(
        "purse wallet\nimport service mill from \"mill.rho\"\natomic as wallet { mill.%s() }"
            .formatted(method));
  }

  private static Bytes prove(String source) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> MILL));
    return Bytes.wrap(Prover.prove(source, options).orThrow().program().bytes());
  }
}
