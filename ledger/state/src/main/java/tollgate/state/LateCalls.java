package tollgate.state;

import org.jspecify.annotations.Nullable;
import tollgate.machine.Need;
import tollgate.machine.Publication;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Refusal;

/**
 * Refuses a call that may loop for long before it reaches a contract with deadlines. Only a run
 * within its first slice is sure of its place, so others' calls would decide whether it was in
 * time.
 */
final class LateCalls {
  static final Gate ARE_REFUSED = Gate.since(8);

  /** What a slice holds of a loop's steps, with the sends and tasks between them. */
  static final long DETOUR_STEPS_MAX = 2_000;

  private LateCalls() {}

  static @Nullable Refusal refusalOf(Candidate candidate, Imports imports) {
    Need need = candidate.need();
    if (need == null || need.detourSteps() <= DETOUR_STEPS_MAX) {
      return null;
    }
    for (int i = 0; i < candidate.imports().size(); i++) {
      Publication found = imports.published(candidate.imports().get(i).key());
      if (found != null && found.mayHaveDeadlines()) {
        return new Refusal.NoRoom(
            "a loop of up to "
                + need.detourSteps()
                + " steps ahead of the deadlines of \""
                + candidate.call().intent().imports().get(i).name().label()
                + "\": send to it outside any receive, or stay within "
                + DETOUR_STEPS_MAX
                + " steps");
      }
    }
    return null;
  }
}
