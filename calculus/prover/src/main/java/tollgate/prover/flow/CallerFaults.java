package tollgate.prover.flow;

import java.util.function.Function;
import tollgate.kernel.Proc;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.prover.draft.Objection;

/**
 * Objects to code that a caller's input can make fault while it holds state or a stack. A fault
 * costs no tokens that were not prepaid, but it may drop the state or send someone's stack home.
 */
public final class CallerFaults {
  private CallerFaults() {}

  public static void check(Flow flow, Routes routes, Function<Route, Shape> shapes) {
    if (flow.published.isEmpty()) {
      return;
    }
    Custody custody = new Custody(flow, routes);
    Hazards hazards = new Hazards(flow, routes, shapes);
    for (Proc proc : flow.procs) {
      Custody.Place place = custody.at(proc);
      if (!place.held().isEmpty() && !flow.isTried(proc)) {
        hazards.of(proc).ifPresent(hazard -> object(hazard, place.held().iterator().next()));
        place.earlier().stream()
            .filter(it -> custody.isState(it) && it.sorts.contains(Sort.Basic.STACK))
            .findFirst()
            .ifPresent(state -> hazards.ofSize(proc).ifPresent(hazard -> object(hazard, state)));
      }
    }
  }

  private static void object(Hazards.Hazard hazard, Route held) {
    throw new Objection(
        "caller-can-fault",
        hazard.at(),
        "a caller can make this fault while it holds what it took from `%s`: %s"
            .formatted(held.name(), hazard.how()),
        "State the field's sort (`@x: Nat`), so that a bad value faults in its sender; or do this"
            + " before taking the state, or under `try { ... } else { ... }`. To accept the risk,"
            + " prove with --allow-faults.");
  }
}
