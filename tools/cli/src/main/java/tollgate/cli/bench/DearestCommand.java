package tollgate.cli.bench;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tollgate.bench.dearest.DearestSearch;
import tollgate.bench.dearest.DearestSearch.Finding;
import tollgate.bench.dearest.Testbed;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.schema.Json;

@Command(
    name = "dearest",
    description = "Search for the programs that cost most for a token, a tick of work and a cut.",
    showDefaultValues = true)
final class DearestCommand implements Action {
  @Option(
      names = "--mutants",
      paramLabel = "N",
      description = "How many to try after the known dear programs. Each takes about a second.")
  private int mutants = 100;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the mutations.")
  private long seed = 1;

  @Option(
      names = "--cold",
      description =
          "Start every cut with empty caches, on a file of 2 million purses and 131,072 contracts.")
  private boolean isCold;

  @Override
  public int run(Console console) throws IOException {
    Failure.checkRange("--mutants", mutants, 0, Integer.MAX_VALUE);
    List<Finding> findings;
    try (Testbed testbed = new Testbed(isCold)) {
      findings = DearestSearch.run(testbed, mutants, seed, console::progress);
    }
    console.result(
        Json.object("dearest", findings),
        findings.stream().map(DearestCommand::describe).collect(Collectors.joining("\n")));
    return OK;
  }

  private static String describe(Finding it) {
    return String.format(
        Locale.ROOT, "%,.2f %s%n  %s", it.value(), it.measure().unit(), it.specimen());
  }
}
