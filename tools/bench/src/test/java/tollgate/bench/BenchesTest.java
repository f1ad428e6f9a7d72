package tollgate.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tollgate.bench.dearest.Specimen;
import tollgate.bench.dearest.Testbed;
import tollgate.bench.dearest.Trial;
import tollgate.bench.ledger.LedgerBench;
import tollgate.bench.merge.GrowthPlot;
import tollgate.bench.merge.MergeBench;
import tollgate.codec.Workers;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;

/** The benchmarks must time real work. How long it takes is not judged here. */
class BenchesTest {
  private static Testbed testbed;

  @BeforeAll
  static void makeTheTestbed() throws IOException {
    testbed = new Testbed(false);
  }

  @AfterAll
  static void removeIt() throws IOException {
    testbed.close();
  }

  @Test
  void theMergedCutIsContendedAndAgreesWithTheOracle() {
    MergeBench.Report report = new MergeBench(20_000, 1).run(30, 200);
    assertThat(report.agreesWithOracle()).isTrue();
    assertThat(report.rulings()).containsKeys("accepted", "delayed", "duplicate", "short-of-funds");
    assertThat(report.rulings().values().stream().mapToInt(Integer::intValue).sum())
        .isEqualTo(6000);
  }

  @Test
  void thePlotNamesEachCurvesLastTime() {
    List<MergeBench.GrowthPoint> points =
        List.of(
            new MergeBench.GrowthPoint(10, 0, 2, 3),
            new MergeBench.GrowthPoint(300, 40, 5000, 6000));
    assertThat(GrowthPlot.of(points, 2000))
        .contains("merge rule, 40 ms", "pairwise, 5,000 ms")
        .doesNotContain("NaN", "Infinity");
  }

  @Test
  void theFreightWorkloadRunsToTheSameStateEachTime() {
    Plan plan = new Plan(1, Schedule.steady(300, 6), new Population(2000, 4));
    LedgerBench.Report report = LedgerBench.run(plan, Workers.NONE, _ -> {});
    assertThat(report.outcomes().get("executed")).isGreaterThan(1000);
    assertThat(report.outcomes())
        .doesNotContainKeys("invalid", "unknown_program", "early", "stale");
    Workers threads = (count, job) -> IntStream.range(0, count).parallel().forEach(job);
    assertThat(LedgerBench.run(plan, threads, _ -> {}).stateHash()).isEqualTo(report.stateHash());
  }

  /** Its first cuts are the dearest, since deployments and carried work then come together. */
  @ParameterizedTest
  @FieldSource("tollgate.bench.dearest.Specimen#SEEDS")
  void noKnownDearProgramTakesACutPastItsBounds(Specimen specimen) {
    List<Trial.Bill> cuts = Trial.run(testbed, specimen, 5);
    assertThat(cuts.stream().mapToLong(Trial.Bill::tokens).sum()).isPositive();
    assertThat(cuts).allMatch(cut -> cut.ticks() < 10_000_000 && cut.receiptBytes() < 2 << 20);
  }
}
