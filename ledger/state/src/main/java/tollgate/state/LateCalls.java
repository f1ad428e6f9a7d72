package tollgate.state;

import org.jspecify.annotations.Nullable;
import tollgate.machine.Need;
import tollgate.machine.Publication;
import tollgate.machine.Ways;
import tollgate.machine.flow.Outlets.Reach;
import tollgate.protocol.Refusal;

/** Refuses what {@linkplain Ways may work for long} before it reaches a contract with deadlines. */
final class LateCalls {
  private static final String FOR_A_CONTRACT =
      "Give each of its names a fixed price of at most 1,750 steps, or write a service";

  private static final String FOR_A_CALL =
      "Send first, and do long loops, many signature checks and work on large arguments afterwards"
          + " or in other deployments";

  private LateCalls() {}

  static @Nullable Refusal refusalOf(Candidate candidate, Imports imports, Ways.Limit limit) {
    Need need = candidate.need();
    for (int i = 0; need != null && i < candidate.imports().size(); i++) {
      Publication found = imports.published(candidate.imports().get(i).key());
      if (found != null && Ways.makesCallersLate(need, found)) {
        return refusal(labelOf(candidate, i), FOR_A_CONTRACT);
      }
      if (found != null && Ways.mayBeLate(need, found, limit)) {
        return refusal(labelOf(candidate, i), FOR_A_CALL);
      }
    }
    return need != null && Ways.lateReachOf(need, limit) == Reach.ANY
        ? refusal("whoever listens on a name that it computes, looks up or is sent", FOR_A_CALL)
        : null;
  }

  /** Its refusal if one of the open names that it declares leads to deadlines. */
  static @Nullable Refusal refusalByOpenNames(Candidate candidate, Ways.Limit limit) {
    Need need = candidate.need();
    String listeners = "a contract that its open names lead to";
    if (need != null && Ways.lateReachOf(need, limit) == Reach.DECLARED) {
      return refusal(listeners, FOR_A_CALL);
    }
    return need != null && Ways.mayMakeCallersLate(need)
        ? refusal(listeners, FOR_A_CONTRACT)
        : null;
  }

  private static String labelOf(Candidate candidate, int imported) {
    return '"' + candidate.call().intent().imports().get(imported).name().label() + '"';
  }

  private static Refusal refusal(String whose, String remedy) {
    return new Refusal.NoRoom("so much work ahead of the deadlines of " + whose + ". " + remedy);
  }
}
