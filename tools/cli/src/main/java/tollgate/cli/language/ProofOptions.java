package tollgate.cli.language;

import picocli.CommandLine.Option;
import tollgate.prover.Imports;
import tollgate.prover.Options;

/** The options of every command that proves. */
public final class ProofOptions {
  @Option(
      names = "--allow-faults",
      description =
          "Accept code that may fault while it holds state or tokens, not pay a toll, or take one party for another.")
  public boolean allowsFaults;

  @Option(names = "--no-source", description = "Leave the source text out of the program.")
  boolean leavesSourceOut;

  /** A command that spends real tokens must look at the proof's markup. */
  public Options with(Imports imports) {
    return new Options(imports, allowsFaults, !leavesSourceOut, true);
  }
}
