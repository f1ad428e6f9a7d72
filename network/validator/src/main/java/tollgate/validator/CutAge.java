package tollgate.validator;

import java.util.ArrayDeque;
import java.util.Deque;
import tollgate.host.Loop;

/**
 * Tells which cuts others have had time to fetch. Cut time also runs while everyone is down, so one
 * cut counts for a second at most, and all together for no longer than this process has run.
 */
final class CutAge {
  /** An idle network makes about two cuts a second. */
  private static final long STEP_MS_MAX = 1_000;

  private record Sample(long height, long timeMs, long runMs) {}

  private final Loop loop;
  private final long keepMs;
  private final long startMicros;
  private final Deque<Sample> young = new ArrayDeque<>();
  private Sample last = new Sample(0, 0, 0);
  private long agedHeight;

  CutAge(Loop loop, long keepMs) {
    this.loop = loop;
    this.keepMs = keepMs;
    this.startMicros = loop.nowMicros();
  }

  /** Call it often. Returns the greatest height that was reached long enough ago. */
  long agedHeight(long executedHeight, long executedTimeMs) {
    long cuts = executedHeight - last.height();
    if (cuts > 0) {
      long stepMs = Math.clamp(executedTimeMs - last.timeMs(), 0, cuts * STEP_MS_MAX);
      long upMs = (loop.nowMicros() - startMicros) / 1000;
      last = new Sample(executedHeight, executedTimeMs, Math.min(last.runMs() + stepMs, upMs));
      young.add(last);
    }
    while (!young.isEmpty() && last.runMs() - young.element().runMs() >= keepMs) {
      agedHeight = young.remove().height();
    }
    return agedHeight;
  }
}
