package tollgate.prover;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Position;
import tollgate.kernel.Shape;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.toll.Explanation;

/** A program that the checker has accepted, with what a client needs to deploy and explain it. */
public final class Proof implements Attempt {
  /** A send's shape, and whether another deployment has settled it. */
  record Price(Shape shape, boolean isSettled, String name, int at) {}

  private final VerifiedProgram program;
  private final List<ImportSpec> imports;
  private final Supplier<List<Explanation.Entry>> explanation;
  private final List<Price> prices;
  private @Nullable Markup markup;

  Proof(
      VerifiedProgram program,
      List<ImportSpec> imports,
      Supplier<List<Explanation.Entry>> explanation,
      List<Price> prices) {
    this.program = program;
    this.imports = imports;
    this.explanation = explanation;
    this.prices = prices;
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
    return own != null && own.program.equals(program)
        ? this
        : marked(own, dearest(it -> own == null || !own.prices.contains(it)), false);
  }

  /**
   * The same, if the types of open names make it or any of its sends dearer.
   *
   * @param unopened its proof against all the rest of the ledger, if it has one so
   */
  Optional<Proof> raisedByStrangers(@Nullable Proof own, @Nullable Proof unopened) {
    Price raised = dearest(it -> unopened == null || !unopened.pays(it));
    return raised == null && (unopened == null || Markup.covers(unopened.program, program))
        ? Optional.empty()
        : Optional.of(marked(own, raised, true));
  }

  private boolean pays(Price price) {
    return prices.stream()
        .anyMatch(it -> it.at() == price.at() && it.shape().toll().covers(price.shape().toll()));
  }

  private @Nullable Price dearest(Predicate<Price> counts) {
    return prices.stream()
        .filter(it -> it.isSettled() && !it.shape().toll().isZero() && counts.test(it))
        .max(Comparator.comparingLong(it -> it.shape().toll().constant()))
        .orElse(null);
  }

  private Proof marked(@Nullable Proof own, @Nullable Price cause, boolean isByStrangers) {
    VerifiedProgram alone = own == null ? null : own.program;
    Proof marked = new Proof(program, imports, explanation, prices);
    marked.markup =
        cause == null
            ? new Markup(program, alone, null, "", Position.NONE, isByStrangers)
            : new Markup(program, alone, cause.shape(), cause.name(), cause.at(), isByStrangers);
    return marked;
  }
}
