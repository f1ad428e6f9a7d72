package tollgate.state;

import org.jspecify.annotations.Nullable;
import tollgate.machine.Need;
import tollgate.machine.Publication;
import tollgate.machine.Ways;
import tollgate.protocol.Refusal;

/** Refuses what {@linkplain Ways may work for long} before it reaches a contract with deadlines. */
final class LateCalls {
  private LateCalls() {}

  static @Nullable Refusal refusalOf(Candidate candidate, Imports imports) {
    Need need = candidate.need();
    for (int i = 0; need != null && i < candidate.imports().size(); i++) {
      Publication found = imports.published(candidate.imports().get(i).key());
      if (found != null && Ways.makesCallersLate(need, found)) {
        return refusal(
            candidate,
            i,
            "Give each of its names a fixed price of at most 1,750 steps, or write a service");
      }
      if (found != null && Ways.mayBeLate(need, found)) {
        return refusal(
            candidate,
            i,
            "Send to it first, and do long loops, many signature checks and work on large"
                + " arguments afterwards or in other deployments");
      }
    }
    return null;
  }

  private static Refusal refusal(Candidate candidate, int imported, String remedy) {
    String label = candidate.call().intent().imports().get(imported).name().label();
    return new Refusal.NoRoom(
        "so much work ahead of the deadlines of \"" + label + "\". " + remedy);
  }
}
