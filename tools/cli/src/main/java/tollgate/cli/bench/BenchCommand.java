package tollgate.cli.bench;

import picocli.CommandLine.Command;

@Command(
    name = "bench",
    description = "Time one part of a validator on one core.",
    subcommands = {
      MergeCommand.class,
      CheckCommand.class,
      LedgerCommand.class,
      DearestCommand.class,
      GrowthCommand.class
    })
final class BenchCommand {}
