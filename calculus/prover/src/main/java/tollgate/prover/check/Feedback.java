package tollgate.prover.check;

import java.util.IdentityHashMap;
import java.util.List;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;

/** Finds the arithmetic that is worked out from its own earlier results, as a running total is. */
final class Feedback {
  private final Flow flow;
  private final Origins origins;
  private final IdentityHashMap<Expr, List<Site>> inputs = new IdentityHashMap<>();

  Feedback(Flow flow, Origins origins) {
    this.flow = flow;
    this.origins = origins;
  }

  /** The terms that both feed one and are fed by it, the farthest back first. */
  List<Site> cycleOf(Site term) {
    return feeds(term, term)
        ? inputsOf(term).reversed().stream().filter(it -> feeds(term, it)).toList()
        : List.of();
  }

  private boolean feeds(Site term, Site other) {
    return inputsOf(other).stream().anyMatch(term::isSameTerm);
  }

  private List<Site> inputsOf(Site term) {
    return inputs.computeIfAbsent(
        term.expr(),
        _ -> isArithmetic(term) ? origins.beneath(term.operands(), this::isArithmetic) : List.of());
  }

  private boolean isArithmetic(Site term) {
    return term.expr() instanceof Expr.Apply apply
        && (apply.op() == Op.REMAINDER || Doubts.ARITHMETIC.contains(flow.op(apply)));
  }
}
