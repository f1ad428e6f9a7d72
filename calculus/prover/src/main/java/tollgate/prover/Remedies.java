package tollgate.prover;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Proc;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.lower.Rewrites;
import tollgate.prover.toll.Tolls;

/**
 * Rewrites that put a program's literals to use. They make it longer, so they are a last resort.
 */
final class Remedies {
  private Remedies() {}

  /**
   * Spelling out some fields, unrolling the contracts on some routes, both, and both with literals
   * that grow.
   */
  static List<Rewrites> of(Flow flow, List<Route> routes, Set<Tolls.Field> fields) {
    Map<Tolls.Field, List<Data>> literals = literals(flow, fields);
    Rewrites unrolled = unroll(new Rewrites(), flow, routes);
    Rewrites growing = unroll(spell(literals), flow, routes).growingLiterals();
    return literals.isEmpty()
        ? List.of(unrolled, growing)
        : List.of(spell(literals), unrolled, unroll(spell(literals), flow, routes), growing);
  }

  /** One send in the source may be several in the draft, and all of them count. */
  private static Map<Tolls.Field, List<Data>> literals(Flow flow, Set<Tolls.Field> fields) {
    Map<Integer, List<Proc.Send>> sends =
        flow.sends().stream().collect(Collectors.groupingBy(Proc.Send::at));
    Map<Tolls.Field, List<Data>> found = new HashMap<>();
    for (Tolls.Field field : fields) {
      List<Expr> written =
          sends.getOrDefault(field.send(), List.of()).stream()
              .filter(send -> field.index() < send.arguments().size())
              .map(send -> send.arguments().get(field.index()))
              .toList();
      List<Data> literals = flow.literals(written);
      if (!literals.isEmpty() && !written.stream().allMatch(Expr.Const.class::isInstance)) {
        found.put(field, literals);
      }
    }
    return found;
  }

  private static Rewrites spell(Map<Tolls.Field, List<Data>> literals) {
    Rewrites rewrites = new Rewrites();
    literals.forEach((field, all) -> rewrites.spell(field.send(), field.index(), all));
    return rewrites;
  }

  private static Rewrites unroll(Rewrites rewrites, Flow flow, List<Route> routes) {
    for (Route route : routes) {
      for (Proc.Receive receive : route.receives()) {
        if (receive.persistent() && receive.binds().getFirst().channel() instanceof Expr.Var name) {
          rewrites.unroll(flow.draft().variables().at(name.slot()));
        }
      }
    }
    return rewrites;
  }
}
