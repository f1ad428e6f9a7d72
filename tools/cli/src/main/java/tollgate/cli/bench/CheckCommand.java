package tollgate.cli.bench;

import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.bench.check.CheckBench;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.hostile.Family;
import tollgate.kernel.Limits;

@Command(
    name = "check",
    description = "Time decoding and checking on each family of hostile proofs.",
    showDefaultValues = true)
final class CheckCommand implements Action {
  @Option(names = "--bytes", paramLabel = "N", description = "The size of each program.")
  private int bytes = Limits.PROGRAM_BYTES_MAX;

  @Override
  public int run(Console console) {
    Failure.checkRange("--bytes", bytes, Family.BYTES_MIN, Limits.PROGRAM_BYTES_MAX);
    CheckBench.Report report = CheckBench.run(bytes);
    StringBuilder text = new StringBuilder();
    for (CheckBench.Row row : report.families()) {
      text.append(
          String.format(
              Locale.ROOT,
              "%-28s %-8s %,7d bytes %6.1f ns a byte\n",
              row.family(),
              row.valid() ? "valid" : "refused",
              row.bytes(),
              row.nsPerByte()));
    }
    text.append(String.format(Locale.ROOT, "worst: %.1f ns a byte", report.worstNsPerByte()));
    console.result(report, text.toString());
    return OK;
  }
}
