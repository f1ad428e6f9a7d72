package tollgate.validator;

import java.util.ArrayDeque;
import java.util.Deque;
import tollgate.host.Loop;

/**
 * Tells which cuts others have had time to fetch. It counts only time in which this process saw
 * cuts come, since cut time also runs while everyone is down.
 */
final class CutAge {
  /** An idle network makes about two cuts a second. */
  private static final long STEP_MICROS_MAX = 1_000_000;

  private record Sample(long height, long runMicros) {}

  private final Loop loop;
  private final long keepMicros;
  private final Deque<Sample> young = new ArrayDeque<>();
  private Sample last = new Sample(0, 0);
  private long lastMicros;
  private long agedHeight;

  CutAge(Loop loop, long keepMs) {
    this.loop = loop;
    this.keepMicros = 1000 * keepMs;
    this.lastMicros = loop.nowMicros();
  }

  /** Call it often. Returns the greatest height that was reached long enough ago. */
  long agedHeight(long executedHeight) {
    if (executedHeight > last.height()) {
      long stepMicros = Math.min(STEP_MICROS_MAX, loop.nowMicros() - lastMicros);
      lastMicros = loop.nowMicros();
      last = new Sample(executedHeight, last.runMicros() + stepMicros);
      young.add(last);
    }
    while (!young.isEmpty() && last.runMicros() - young.element().runMicros() >= keepMicros) {
      agedHeight = young.remove().height();
    }
    return agedHeight;
  }
}
