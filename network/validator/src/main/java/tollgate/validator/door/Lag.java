package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Whether a quorum is well ahead of this validator, whose clients are then better off elsewhere. A
 * quorum is never ahead of itself, so this cannot close every door.
 */
final class Lag {
  /** Far more than a collection takes, and less than clients wait before they send a copy. */
  static final long MICROS_MAX = 750_000;

  private static final int REMEMBERED_MAX = 1024;

  private record Heard(long height, long atMicros) {}

  private final Queue<Heard> ahead = new ArrayDeque<>();

  /** A quorum has certified this height. */
  void onHeard(long height, long executedHeight, long nowMicros) {
    forgetUpTo(executedHeight);
    if (height > executedHeight && ahead.size() < REMEMBERED_MAX) {
      ahead.add(new Heard(height, nowMicros));
    }
  }

  boolean isLong(long executedHeight, long nowMicros) {
    forgetUpTo(executedHeight);
    return !ahead.isEmpty()
        && nowMicros - ahead.element().atMicros()
            > (tollgate.host.Trial.mode() >= 1 ? 200_000 : MICROS_MAX);
  }

  private void forgetUpTo(long height) {
    while (!ahead.isEmpty() && ahead.element().height() <= height) {
      ahead.remove();
    }
  }
}
