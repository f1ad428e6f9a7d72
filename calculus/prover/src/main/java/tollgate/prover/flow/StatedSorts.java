package tollgate.prover.flow;

import java.util.List;
import tollgate.kernel.Notation;
import tollgate.kernel.Proc;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.draft.Variables;

/**
 * The machine tests the sort of a field, but not one on a {@code let}. That must be shown to hold.
 */
public final class StatedSorts {
  private StatedSorts() {}

  public static void check(Flow flow, Routes routes) {
    Variables variables = flow.draft.variables();
    for (Proc proc : flow.procs) {
      for (int variable : proc instanceof Proc.Match ? Terms.bound(proc) : List.<Integer>of()) {
        Sort sort = variables.declared(variable);
        if (!holds((Proc.Match) proc, Kind.of(sort), flow, routes)) {
          throw new Objection(
              "sort-mismatch",
              variables.at(variable),
              "nothing tests that `%s` is %s: only a message's field has its sort tested"
                  .formatted(variables.name(variable), Notation.of(sort)),
              "Match it with a type, as in `n /\\ Int`, and test its range with `if`. Or take it as a field of its own.");
        }
      }
    }
  }

  private static boolean holds(Proc.Match let, Kind stated, Flow flow, Routes routes) {
    return stated == Kind.ANY
        || flow.values(let.target()).isEmpty()
        || flow.isWithin(let.target(), stated)
        || (stated == Kind.NAT
            && flow.isWithin(let.target(), Kind.INT)
            && new Numbers(flow, new Origins(flow, routes))
                .isNatural(new Origins.Site(let.target(), let)));
  }
}
