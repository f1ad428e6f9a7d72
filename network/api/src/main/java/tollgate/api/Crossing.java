package tollgate.api;

import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Clients' tasks on their way to the validator's loop. They run in order and in slices, and the
 * loop reads its links between two slices, so no queue of them holds up a vote.
 */
final class Crossing {
  private static final long SLICE_NANOS = 1_000_000;

  /** Netty runs all tasks that are due before it reads, so the next slice must not be due yet. */
  private static final long PAUSE_NANOS = 200_000;

  private final EventLoop loop;
  private final SequencedSet<Runnable> tasks = new LinkedHashSet<>();
  private boolean isDue;

  Crossing(EventLoop loop) {
    this.loop = loop;
  }

  synchronized void add(Runnable task) {
    tasks.add(task);
    if (!isDue) {
      isDue = true;
      loop.execute(this::runSlice);
    }
  }

  /** Forgets a task, if it has yet to run. */
  synchronized void remove(Runnable task) {
    tasks.remove(task);
  }

  private void runSlice() {
    long begunNanos = loop.ticker().nanoTime();
    try {
      for (Runnable task = take(); task != null; task = take()) {
        task.run();
        if (loop.ticker().nanoTime() - begunNanos >= SLICE_NANOS) {
          break;
        }
      }
    } finally {
      endSlice();
    }
  }

  private synchronized @Nullable Runnable take() {
    return tasks.isEmpty() ? null : tasks.removeFirst();
  }

  private synchronized void endSlice() {
    isDue = !tasks.isEmpty();
    if (isDue) {
      loop.schedule(this::runSlice, PAUSE_NANOS, TimeUnit.NANOSECONDS);
    }
  }
}
