package tollgate.compiler;

import java.util.List;
import java.util.Optional;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Subterms;
import tollgate.kernel.service.Term;

/**
 * A condition that has one of its values only if a number is 0 or less, however it is spelt.
 *
 * @param valueAtZero that value
 */
record ZeroCheck(Term number, boolean valueAtZero) {
  static Optional<ZeroCheck> of(Term condition) {
    if (!(condition instanceof Term.Apply it) || it.operands().size() != 2) {
      return Optional.empty();
    }
    Term a = it.operands().getFirst();
    Term b = it.operands().getLast();
    return switch (it.op()) {
      case EQUAL -> against(a, b, 0, true).or(() -> against(b, a, 0, true));
      case NOT_EQUAL -> against(a, b, 0, false).or(() -> against(b, a, 0, false));
      case LESS -> less(a, b, true);
      case GREATER -> less(b, a, true);
      case GREATER_OR_EQUAL -> less(a, b, false);
      case LESS_OR_EQUAL -> less(b, a, false);
      default -> Optional.empty();
    };
  }

  /** Whether some code only counts a stack, and splits off multiples of the number. */
  boolean scalesAllThatIsTaken(int stack, Term code) {
    Term local = new Term.Local(stack);
    List<Term> terms = Subterms.of(code);
    long harmless =
        terms.stream()
            .filter(
                term ->
                    term instanceof Term.Apply it
                        && (it.op() == Primitive.COUNT
                            || (it.op() == Primitive.SPLIT && isMultiple(it.operands().getLast())))
                        && it.operands().getFirst().equals(local))
            .count();
    return harmless == terms.stream().filter(local::equals).count()
        && terms.stream().noneMatch(this::mayChangeNumber);
  }

  private boolean mayChangeNumber(Term term) {
    return term instanceof Term.Assign it
        ? it.place().equals(number)
        : term instanceof Term.Call && number instanceof Term.Cell;
  }

  private boolean isMultiple(Term amount) {
    if (!(amount instanceof Term.Apply it)) {
      return amount.equals(number);
    }
    return switch (it.op()) {
      case MULTIPLY, MIN -> it.operands().stream().anyMatch(this::isMultiple);
      case DIVIDE -> isMultiple(it.operands().getFirst());
      case COUNT ->
          Terms.is(number, Primitive.COUNT) && Subterms.parts(number).equals(it.operands());
      default -> false;
    };
  }

  /** For a condition that has some value exactly if {@code a < b}. */
  private static Optional<ZeroCheck> less(Term a, Term b, boolean value) {
    return against(a, b, 1, value).or(() -> against(b, a, 0, !value));
  }

  private static Optional<ZeroCheck> against(Term number, Term other, int limit, boolean value) {
    return Optional.of(new ZeroCheck(number, value))
        .filter(_ -> other.equals(Value.of(limit).term()));
  }
}
