package tollgate.state;

import org.jspecify.annotations.Nullable;
import tollgate.machine.Budget;
import tollgate.machine.Need;
import tollgate.machine.Publication;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Refusal;

/**
 * Refuses a call that may work for long before it reaches a contract with deadlines. Only a run
 * within its first slice is sure of its place, so others' calls would decide whether it was in
 * time.
 */
final class LateCalls {
  static final Gate ARE_REFUSED = Gate.since(8);

  private static final long DETOUR_TICKS_MAX = Budget.DEFAULT.sliceTicks();

  private LateCalls() {}

  static @Nullable Refusal refusalOf(Candidate candidate, Imports imports) {
    Need need = candidate.need();
    if (need == null || candidate.imports().isEmpty() || need.detourTicks() <= DETOUR_TICKS_MAX) {
      return null;
    }
    for (int i = 0; i < candidate.imports().size(); i++) {
      Publication found = imports.published(candidate.imports().get(i).key());
      if (found != null && found.mayHaveDeadlines()) {
        return new Refusal.NoRoom(
            "so much work ahead of the deadlines of \""
                + candidate.call().intent().imports().get(i).name().label()
                + "\". Send to it first, and do long loops, many signature checks and work on"
                + " large arguments afterwards");
      }
    }
    return null;
  }
}
