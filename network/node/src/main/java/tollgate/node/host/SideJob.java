package tollgate.node.host;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/**
 * A job that a second thread may run. If none has begun it by the time that its result is wanted,
 * the asker does it, so a thread that gets no core holds nothing up.
 */
final class SideJob<T> implements Runnable, Supplier<T> {
  private final FutureTask<T> task;

  SideJob(Supplier<T> job) {
    task = new FutureTask<>(job::get);
  }

  @Override
  public void run() {
    task.run();
  }

  @Override
  public T get() {
    task.run();
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
