package tollgate.prover;

import java.util.List;
import java.util.function.Supplier;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.toll.Explanation;

/** A program that the checker has accepted, with what a client needs to deploy and explain it. */
public final class Proof implements Attempt {
  private final VerifiedProgram program;
  private final List<ImportSpec> imports;
  private final Supplier<List<Explanation.Entry>> explanation;

  Proof(
      VerifiedProgram program,
      List<ImportSpec> imports,
      Supplier<List<Explanation.Entry>> explanation) {
    this.program = program;
    this.imports = imports;
    this.explanation = explanation;
  }

  public VerifiedProgram program() {
    return program;
  }

  /** In the order of the program's header. */
  public List<ImportSpec> imports() {
    return imports;
  }

  /** Where the bound comes from, line by line. */
  public List<Explanation.Entry> explanation() {
    return explanation.get();
  }
}
