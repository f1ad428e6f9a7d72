package tollgate.cli.bench;

import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.bench.ledger.AccountsBench;
import tollgate.bench.ledger.LedgerBench;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.load.plan.Contracts;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;
import tollgate.node.host.WorkerPool;
import tollgate.protocol.DevelopmentPurses;

@Command(
    name = "ledger",
    description = "Time the merge, run and state hash of the freight workload.",
    showDefaultValues = true)
final class LedgerCommand implements Action {
  private static final int REGIONS = 4;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Deployments in each second of cut time, which has 20 cuts.")
  private int rate = 8333;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "Seconds of cut time. The first third is a warm-up.")
  private int seconds = 45;

  @Option(names = "--purses", paramLabel = "N", description = "Funded purses.")
  private int purses = 2_000_000;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the workload.")
  private long seed = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Threads that share each cut.")
  private int threads = 1;

  @Option(names = "--contracts", paramLabel = "KIND", description = "plain or services.")
  private Contracts contracts = Contracts.PLAIN;

  @Option(
      names = "--beside-accounts",
      paramLabel = "N",
      description = "Report only what it costs that N strangers have replaced their keys.")
  private int accounts;

  @Override
  public int run(Console console) {
    Failure.checkRange("--rate", rate, 1, Schedule.RATE_MAX);
    Failure.checkRange("--seconds", seconds, 1, Schedule.SECONDS_MAX);
    Failure.checkRange(
        "--purses", purses, DevelopmentPurses.COUNT_MIN, DevelopmentPurses.COUNT_MAX);
    Failure.checkRange("--threads", threads, 1, WorkerPool.THREADS_MAX);
    Failure.checkRange(
        "--beside-accounts", accounts, 0, Math.min(1_000_000, 5_000L * (seconds - 1)));
    Plan plan =
        new Plan(seed, Schedule.steady(rate, seconds), new Population(purses, REGIONS))
            .sentTo(contracts);
    try (WorkerPool workers = new WorkerPool(threads)) {
      if (accounts > 0) {
        AccountsBench.Report extra = AccountsBench.run(plan, accounts, workers);
        console.result(
            extra,
            String.format(
                Locale.ROOT,
                "%+.1f%% beside those accounts, and %+.1f%% for a control",
                extra.extraPercent(),
                extra.controlPercent()));
        return OK;
      }
      LedgerBench.Report report = LedgerBench.run(plan, workers, console::progress);
      console.result(report, describe(report));
    }
    return OK;
  }

  private static String describe(LedgerBench.Report report) {
    LedgerBench.Snapshot snapshot = report.snapshot();
    return String.format(
        Locale.ROOT,
        """
        %,d deployments a second, over %,d deployments and %,d reductions
        a cut takes %.2f ms at the median and %.2f ms at p99
        outcomes: %s
        genesis: %,.0f ms; the tree now takes %,d bytes
        snapshot: %d chunks, %,d bytes, written in %,.0f ms and restored in %,.0f ms
        """,
        report.deploymentsPerSecond(),
        report.deployments(),
        report.reductions(),
        report.cutP50Ms(),
        report.cutP99Ms(),
        report.outcomes(),
        report.genesisMs(),
        report.treeBytes(),
        snapshot.chunks(),
        snapshot.bytes(),
        snapshot.writeMs(),
        snapshot.restoreMs());
  }
}
