package tollgate.prover.check;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Lookups;
import tollgate.prover.flow.Origins;
import tollgate.prover.flow.Origins.Site;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/**
 * Finds the names that anyone can surely put in everyone's way: what a caller whom nothing has
 * checked brings to a field of the state, or to a map's entry under a fixed key. An entry under a
 * caller's own key is not one.
 */
final class PlantedNames {
  private final Flow flow;
  private final Origins origins;
  private final Triggers unchecked;

  PlantedNames(Flow flow, Routes routes) {
    this.flow = flow;
    this.origins = new Origins(flow, routes);
    this.unchecked = new Triggers(flow, routes, this::asksWhoCalls);
  }

  boolean isOne(Site name) {
    Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Deque<Site> due = new ArrayDeque<>(List.of(name)); !due.isEmpty(); ) {
      for (Site origin : origins.of(due.remove())) {
        if (origin.expr() instanceof Expr.Var
            && flow.values(origin.expr()).stream().anyMatch(Flow::isFromCaller)
            && unchecked.isForOthers(origin.proc())
            && flow.nesting().around(origin.proc()).stream().noneMatch(this::asksWhoCalls)
            && origins.contentsOf(origin).isEmpty()) {
          return true;
        }
        if (seen.add(origin.expr())) {
          due.addAll(before(origin));
        }
      }
    }
    return false;
  }

  /** What an origin may have been read from, whoever the reader is. */
  private List<Site> before(Site origin) {
    if (origin.expr() instanceof Expr.Apply read) {
      return (read.op() == Op.GET || read.op() == Op.GET_OR_ELSE)
              && flow.trust.isFixed(read.operands().get(1))
          ? Lookups.sourcesOf(flow, origins, origin)
          : List.of();
    }
    List<Site> behind = origins.behind(origin);
    return behind.stream().filter(it -> !it.isSameTerm(origin)).toList();
  }

  /** To be other than some one party, as under a ban, is no check. */
  private boolean asksWhoCalls(Nesting.Step step) {
    Predicate<Expr> names = it -> flow.nesting().mentions(it, flow.trust::isCaller);
    List<Nesting.Fact> facts =
        flow.nesting().facts(step).stream()
            .filter(it -> names.test(it.left()) || names.test(it.right()))
            .toList();
    return facts.isEmpty()
        ? step.around() instanceof Proc.If choice && names.test(choice.condition())
        : facts.stream().anyMatch(it -> it.op() != Op.NOT_EQUAL);
  }
}
