package tollgate.cli.language;

import picocli.CommandLine.Option;
import tollgate.prover.Imports;
import tollgate.prover.Options;

/** The options of every command that proves. */
public final class ProofOptions {
  @Option(
      names = "--allow-faults",
      description =
          "Accept a published contract that a caller can make fault while it holds state.")
  boolean allowsFaults;

  @Option(names = "--no-source", description = "Leave the source text out of the program.")
  boolean leavesSourceOut;

  public Options with(Imports imports) {
    return new Options(imports, allowsFaults, !leavesSourceOut);
  }
}
