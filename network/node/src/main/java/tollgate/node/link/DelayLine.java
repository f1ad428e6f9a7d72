package tollgate.node.link;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import tollgate.host.Loop;

/** For development: holds each frame at its sender for as long as a wide-area wire would. */
final class DelayLine implements Executor {
  /** Frames due this soon leave with the one that is due, so that a broadcast takes one timer. */
  static final long SLACK_MICROS = 200;

  private record Held(long dueMicros, Runnable send) {}

  private final Loop loop;
  private final long delayMicros;
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  DelayLine(Loop loop, long delayMicros) {
    this.loop = loop;
    this.delayMicros = delayMicros;
  }

  @Override
  public void execute(Runnable send) {
    if (held.isEmpty()) {
      loop.after(delayMicros, this::release);
    }
    held.add(new Held(loop.nowMicros() + delayMicros, send));
  }

  private void release() {
    long now = loop.nowMicros();
    while (!held.isEmpty() && held.getFirst().dueMicros() <= now + SLACK_MICROS) {
      held.remove().send().run();
    }
    if (!held.isEmpty()) {
      loop.after(held.getFirst().dueMicros() - now, this::release);
    }
  }
}
