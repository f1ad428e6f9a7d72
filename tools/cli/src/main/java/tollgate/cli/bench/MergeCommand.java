package tollgate.cli.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.bench.merge.GrowthPlot;
import tollgate.bench.merge.MergeBench;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.OutputFile;
import tollgate.crypto.Committee;

@Command(
    name = "merge",
    description = "Time the merge rule, and hold it to the sequential oracle.",
    showDefaultValues = true)
final class MergeCommand implements Action {
  private static final int DEPLOYMENTS_MAX = 5_000_000;
  private static final int PURSES_MAX = 8_000_000;

  @Option(names = "--blocks", paramLabel = "N", description = "Blocks in the cut.")
  private int blocks = 300;

  @Option(names = "--per-block", paramLabel = "N", description = "Deployments in each block.")
  private int perBlock = 2000;

  @Option(names = "--purses", paramLabel = "N", description = "Funded purses.")
  private int purses = 2_000_000;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the cuts.")
  private long seed = 1;

  @Option(
      names = "--plot",
      paramLabel = "FILE",
      description = "Also time the pairwise and re-executing baselines, and draw all three as SVG.")
  private @Nullable Path plot;

  @Override
  public int run(Console console) throws IOException {
    Failure.checkRange("--blocks", blocks, 1, Committee.SIZE_MAX);
    Failure.checkRange("--per-block", perBlock, 1, DEPLOYMENTS_MAX / blocks);
    Failure.checkRange("--purses", purses, 1, PURSES_MAX);
    if (plot != null) {
      OutputFile.requireReplaceable(plot, "<svg ", "a plot");
    }
    console.progress("funding " + purses + " purses");
    MergeBench bench = new MergeBench(purses, seed);
    console.progress("merging");
    MergeBench.Report report = bench.run(blocks, perBlock);
    if (plot != null) {
      console.progress("timing the baselines");
      List<MergeBench.GrowthPoint> growth = bench.growth(blocks, perBlock);
      growth.forEach(point -> console.say(describe(point)));
      Files.writeString(plot, GrowthPlot.of(growth, perBlock));
    }
    console.result(report, describe(report));
    return report.agreesWithOracle() ? OK : BAD_RESULT;
  }

  private static String describe(MergeBench.GrowthPoint point) {
    return String.format(
        Locale.ROOT,
        "%4d blocks: merge %.1f ms, pairwise %.1f ms, re-executing %.1f ms",
        point.blocks(),
        point.mergeMs(),
        point.pairwiseMs(),
        point.reExecutingMs());
  }

  private static String describe(MergeBench.Report report) {
    return String.format(
        Locale.ROOT,
        """
        %,d blocks of %,d on %,d purses: %.1f ms (worst run %.1f ms)
        a tenth of the blocks: %.1f ms
        the sequential oracle: %.1f ms, and it %s
        rulings: %s
        """,
        report.blocks(),
        report.perBlock(),
        report.touchedPurses(),
        report.ms(),
        report.worstMs(),
        report.tenthMs(),
        report.oracleMs(),
        report.agreesWithOracle() ? "agrees" : "DISAGREES",
        report.rulings());
  }
}
