package tollgate.prover.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.prover.draft.Nesting;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Custody;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Triggers;

/** Which code may run long after its call has been confirmed, when others count on its payment. */
final class Waits {
  private final Flow flow;
  private final Routes routes;
  private final Custody custody;

  /** The routes on which a message may come from a timer, or from code that a time set off. */
  private final Set<Route> timed = new HashSet<>();

  Waits(Flow flow, Routes routes, Custody custody, Triggers triggers) {
    this.flow = flow;
    this.routes = routes;
    this.custody = custody;
    flow.sends().stream().filter(it -> it.timeMs() != null).map(routes::of).forEach(timed::add);
    List<Route> signals =
        routes.all().stream()
            .filter(it -> triggers.isCall(it) || !custody.outlastsACall(it))
            .toList();
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown =
          timed.addAll(
              signals.stream().filter(it -> it.sends.stream().anyMatch(this::isTimed)).toList());
    }
  }

  /** Whether a timer or a later deadline may set it off, which happens only once. */
  boolean isTimed(Proc proc) {
    for (Nesting.Step step : flow.nesting().around(proc)) {
      Proc.Receive taker = step.taker();
      if (taker == null
          ? mayLast(step)
          : taker.binds().stream().map(routes::of).anyMatch(timed::contains)) {
        return true;
      }
      if (taker != null && taker.persistent()) {
        break;
      }
    }
    return false;
  }

  /** Whether a step is into a wait that may outlast its call. */
  boolean mayLast(Nesting.Step step) {
    if (step.quote() != null || !(step.around() instanceof Proc.Receive wait)) {
      return false;
    }
    if (wait.deadline() != null
        && wait.deadline().timeMs() instanceof Expr.Apply time
        && time.op() == Op.NOW) {
      return false;
    }
    return step.taker() == null || wait.binds().stream().anyMatch(it -> !comesSoon(it, wait));
  }

  /** An answer or an item does, and so does state that is there from the start, in any phase. */
  boolean comesSoon(Proc.Bind bind, Proc.Receive wait) {
    Route route = routes.of(bind);
    return route.sends.stream().allMatch(it -> it.timeMs() == null)
        && (route.channels.stream().anyMatch(flow::isBox)
            || custody.at(wait).local().containsAll(route.channels)
            || flow.successions().keeperOf(route) != null
            || custody.hasAStandIn(wait, route)
            || (!asksForAValue(bind.patterns())
                && route.sends.stream().anyMatch(it -> flow.nesting().takers(it).isEmpty())));
  }

  static boolean asksForAValue(List<Pattern> patterns) {
    return patterns.stream()
        .anyMatch(it -> Terms.matched(it) != null || asksForAValue(Terms.children(it)));
  }
}
