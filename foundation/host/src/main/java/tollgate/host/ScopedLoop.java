package tollgate.host;

import java.util.function.Consumer;
import java.util.function.Supplier;
import tollgate.codec.Workers;

/**
 * A loop for parts that end before their process does. Once closed, it starts nothing of theirs.
 */
public final class ScopedLoop implements Loop {
  private final Loop loop;
  private volatile boolean isClosed;

  public ScopedLoop(Loop loop) {
    this.loop = loop;
  }

  /** A job that has begun still ends, but no one hears of it. */
  public void close() {
    isClosed = true;
  }

  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public long wallMicros() {
    return loop.wallMicros();
  }

  @Override
  public long nowMicros() {
    return loop.nowMicros();
  }

  @Override
  public void after(long delayMicros, Runnable task) {
    loop.after(delayMicros, () -> runIfOpen(task));
  }

  @Override
  public <T> void work(Worker worker, Supplier<T> job, Consumer<T> done) {
    loop.<Runnable>work(
        worker,
        () -> {
          if (isClosed) {
            return () -> {};
          }
          T result = job.get();
          return () -> done.accept(result);
        },
        this::runIfOpen);
  }

  @Override
  public long jobAgeMicros(Worker worker) {
    return loop.jobAgeMicros(worker);
  }

  @Override
  public Workers assistants() {
    return loop.assistants();
  }

  private void runIfOpen(Runnable task) {
    if (!isClosed) {
      task.run();
    }
  }
}
