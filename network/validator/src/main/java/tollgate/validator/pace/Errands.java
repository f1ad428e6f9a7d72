package tollgate.validator.pace;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tollgate.host.Loop;

/**
 * Clients' jobs for a worker that has more important ones. They go one at a time, so the others
 * pass between them, and together they get a share of the worker's time.
 */
public final class Errands {
  public static final int QUEUED_MAX = 1024;
  private static final long BURST_MICROS = 200_000;

  private record Timed<T>(T result, long micros) {}

  private final Loop loop;
  private final Loop.Worker worker;
  private final TokenBucket time;
  private final Queue<Runnable> queue = new ArrayDeque<>();

  public Errands(Loop loop, Loop.Worker worker, long microsPerSecond) {
    this.loop = loop;
    this.worker = worker;
    this.time = new TokenBucket(microsPerSecond, BURST_MICROS, loop.nowMicros());
  }

  /** Returns false, and does nothing, if too many wait. */
  public <T> boolean add(Supplier<T> job, Consumer<T> done) {
    if (queue.size() == QUEUED_MAX) {
      return false;
    }
    queue.add(() -> loop.work(worker, () -> timed(job), timed -> finish(timed, done)));
    if (queue.size() == 1) {
      startNext();
    }
    return true;
  }

  private <T> Timed<T> timed(Supplier<T> job) {
    long start = loop.nowMicros();
    T result = job.get();
    return new Timed<>(result, loop.nowMicros() - start);
  }

  private <T> void finish(Timed<T> timed, Consumer<T> done) {
    time.spend(timed.micros(), loop.nowMicros());
    queue.remove();
    if (!queue.isEmpty()) {
      startNext();
    }
    done.accept(timed.result());
  }

  private void startNext() {
    loop.after(time.waitMicros(0, loop.nowMicros()), queue.element());
  }
}
