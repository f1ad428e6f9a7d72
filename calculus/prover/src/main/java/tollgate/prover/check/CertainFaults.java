package tollgate.prover.check;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Terms;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;

/**
 * Objects to code that faults whenever it runs, in a program that handles tokens: it would leave
 * them with code that can never release them. A fault at the root takes the whole deployment back,
 * so only a process that is used as a value is worth a refusal there.
 */
final class CertainFaults {
  private CertainFaults() {}

  static void check(
      Flow flow, Routes routes, Function<Route, Shape> shapes, IntFunction<ChannelType> imports) {
    if (!routes.handleTokens()) {
      return;
    }
    Set<Proc> running = flow.running(false);
    Set<Proc> atRoot = Collections.newSetFromMap(new IdentityHashMap<>());
    Terms.forEachInActivation(flow.draft().body(), atRoot::add);
    Hazards hazards = new Hazards(flow, routes, shapes, new Entries(flow, routes, shapes, imports));
    for (Proc proc : flow.procs) {
      if (running.contains(proc) && !flow.isTried(proc) && !Terms.isUnreachable(proc)) {
        for (Hazards.Certainty fault : hazards.certainIn(proc)) {
          if (fault.isProcess() || !atRoot.contains(proc)) {
            throw new Objection(
                "always-faults",
                fault.at(),
                "this always faults, in a program that holds tokens: " + fault.how(),
                advice(fault));
          }
        }
      }
    }
  }

  private static String advice(Hazards.Certainty fault) {
    return fault.isProcess()
        ? "An `if` or a `match` is a process, and never a value. Look the value up, as in `{true: 1, false: 2}.get(cheap)`, or put what uses it in each branch."
        : "Correct it, or put it under `try { ... } else { ... }`.";
  }
}
