package tollgate.prover;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Position;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.toll.Explanation;

/** A program that the checker has accepted, with what a client needs to deploy and explain it. */
public final class Proof implements Attempt {
  /** A send whose shape another deployment has settled. */
  record Settled(Shape shape, String name, int at) {}

  private final VerifiedProgram program;
  private final List<ImportSpec> imports;
  private final Supplier<List<Explanation.Entry>> explanation;
  private final List<Settled> settled;
  private @Nullable Markup markup;

  Proof(
      VerifiedProgram program,
      List<ImportSpec> imports,
      Supplier<List<Explanation.Entry>> explanation,
      List<Settled> settled) {
    this.program = program;
    this.imports = imports;
    this.explanation = explanation;
    this.settled = settled;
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

  /** What a ledger has added to its cost, if a ledger made it another program. */
  public Optional<Markup> markup() {
    return Optional.ofNullable(markup);
  }

  /** The same proof with its markup over that of the source alone. */
  Proof markedAgainst(@Nullable Proof own) {
    if (own != null && own.program.equals(program)) {
      return this;
    }
    Settled dearest =
        settled.stream()
            .filter(it -> !it.shape().toll().isZero() && (own == null || !own.settled.contains(it)))
            .max(Comparator.comparingLong(it -> it.shape().toll().constant()))
            .orElse(null);
    VerifiedProgram alone = own == null ? null : own.program;
    Proof marked = new Proof(program, imports, explanation, settled);
    marked.markup =
        dearest == null
            ? new Markup(program, alone, null, "", Position.NONE)
            : new Markup(program, alone, dearest.shape(), dearest.name(), dearest.at());
    return marked;
  }
}
