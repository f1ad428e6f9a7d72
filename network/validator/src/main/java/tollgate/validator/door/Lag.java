package tollgate.validator.door;

import java.util.ArrayDeque;
import java.util.Queue;
import tollgate.validator.leap.Progress;

/**
 * Whether a quorum is well ahead of this validator, whose clients are then better off elsewhere. A
 * quorum is never ahead of itself, so this cannot close every door.
 */
final class Lag {
  /** A follower runs only what is certified, and its clients may know no other door. */
  static final long FOLLOWERS_MICROS_MAX = 750_000;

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

  /** Whatever a member lags is added to its clients' waits, and another door is a moment away. */
  boolean isLong(long executedHeight, long nowMicros, boolean isMember) {
    forgetUpTo(executedHeight);
    long microsMax = isMember ? Progress.LEVEL_MICROS : FOLLOWERS_MICROS_MAX;
    return !ahead.isEmpty() && nowMicros - ahead.element().atMicros() > microsMax;
  }

  private void forgetUpTo(long height) {
    while (!ahead.isEmpty() && ahead.element().height() <= height) {
      ahead.remove();
    }
  }
}
