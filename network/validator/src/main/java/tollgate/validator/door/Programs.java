package tollgate.validator.door;

import tollgate.codec.Hash;
import tollgate.codec.Recent;

/** What each program's runs have been like, by the receipts of final cuts. */
final class Programs {
  /** How many runs a usual length is averaged over, and how many make a program familiar. */
  static final int RUNS = 16;

  private static final int TRACKED_MAX = 4096;

  private static final class Runs {
    long usualSteps;
    int calmRuns;

    Runs(long steps) {
      usualSteps = steps;
    }
  }

  private final Recent<Hash, Runs> records = new Recent<>(TRACKED_MAX);

  /** The steps to expect. A small bound says nothing of what a program wakes, or runs in a slot. */
  long stepsOf(Hash program, long bound) {
    Runs known = records.get(program);
    return known == null ? bound : Math.max(bound, known.usualSteps);
  }

  /** Whether it was in use while there was no flood. */
  boolean isFamiliar(Hash program) {
    Runs known = records.get(program);
    return known != null && known.calmRuns == RUNS;
  }

  void onRun(Hash program, long steps, boolean isCalm) {
    Runs known = records.getOrAdd(program, () -> new Runs(steps));
    known.usualSteps += (steps - known.usualSteps) / RUNS;
    if (isCalm && known.calmRuns < RUNS) {
      known.calmRuns++;
    }
  }
}
