package tollgate.state;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/**
 * A pure computation that a helper may take on. If none has begun it by the time that its result is
 * wanted, the caller does it, so a busy or absent helper costs nothing and changes nothing.
 */
final class SideJob<T> {
  private final FutureTask<T> task;

  SideJob(Executor helper, Callable<T> job) {
    task = new FutureTask<>(job);
    helper.execute(task);
  }

  T result() {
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
