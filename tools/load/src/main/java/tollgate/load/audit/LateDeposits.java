package tollgate.load.audit;

import java.util.ArrayList;
import java.util.List;

/**
 * The verdicts that wait for a deposit. Clearing a program can take some cuts, so the audit reads
 * on past its end for those that had just ended.
 */
final class LateDeposits {
  private final List<Runnable> awaited = new ArrayList<>();

  /** Gives the verdict now, unless the deposit is not back and may still come. */
  void judge(boolean isBack, boolean isOverdue, Runnable verdict) {
    if (isBack || isOverdue) {
      verdict.run();
    } else {
      await(verdict);
    }
  }

  void await(Runnable verdict) {
    awaited.add(verdict);
  }

  boolean areAwaited() {
    return !awaited.isEmpty();
  }

  void judgeTheRest() {
    awaited.forEach(Runnable::run);
  }
}
