package tollgate.state;

import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.CutSize;
import tollgate.protocol.Intent;
import tollgate.protocol.Invalid;
import tollgate.protocol.Verdict;
import tollgate.protocol.Window;
import tollgate.state.store.Store;

/**
 * One version of the rules by which cuts run. A validator replays its stored cuts, so a version
 * that a release has run never changes.
 */
public interface Rules {
  int version();

  /** The newest version of a program's bytes that these rules run. A newer one is invalid. */
  int programVersionMax();

  /** The longest validity window that these rules take. A longer one is invalid. */
  long windowMsMax();

  /** The newest version of an intent that these rules read. */
  default int intentVersionMax() {
    return Intent.VERSION;
  }

  /** Whether the release that these rules came with could not read an entry. */
  default boolean isTooNew(CheckedCut.Entry entry) {
    VerifiedProgram program = entry.attached();
    // A deployment's version costs several cache misses, so it is asked only if it can matter.
    return (intentVersionMax() < Intent.NEWEST_VERSION
            && entry.authorized().deployment().version() > intentVersionMax())
        || (program != null && program.version() > programVersionMax());
  }

  default CutSize cutSize() {
    return CutSize.ONE_CORE;
  }

  default Verdict<Window> admit(Window window) {
    if (window.untilMs() - window.fromMs() <= windowMsMax()) {
      return new Verdict.Valid<>(window);
    }
    String detail =
        "under this network's rules %d a validity window lasts at most %d minutes"
            .formatted(version(), windowMsMax() / 60_000);
    return new Invalid.Malformed(detail).verdict();
  }

  /**
   * Programs are checked by the newest checker, before the rules of their cut are known. This is
   * the rest of the check.
   */
  default Verdict<VerifiedProgram> admit(VerifiedProgram program) {
    if (program.version() <= programVersionMax()) {
      return new Verdict.Valid<>(program);
    }
    String detail =
        "it has version %d, and this network's rules %d run none after version %d"
            .formatted(program.version(), version(), programVersionMax());
    return new Invalid.BadProgram(detail).verdict();
  }

  /** Rewrites the records that the rules before these left, so that {@link #open} takes them. */
  void migrate(Store store);

  /** Is told the time of the first cut after a switch to these rules. */
  default void noteSwitch(Store store, long timeMs) {}

  /** Takes up a state that these rules wrote. */
  Engine open(Commons commons);
}
