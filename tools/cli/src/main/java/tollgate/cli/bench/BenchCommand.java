package tollgate.cli.bench;

import picocli.CommandLine.Command;
import tollgate.cli.Failure;

@Command(
    name = "bench",
    description = "Time one part of a validator on one core.",
    subcommands = {MergeCommand.class, CheckCommand.class, LedgerCommand.class})
final class BenchCommand {
  static void requireBetween(String option, long value, long min, long max) {
    if (value < min || value > max) {
      throw Failure.usage(option + " must be from " + min + " to " + max + ", not " + value);
    }
  }
}
