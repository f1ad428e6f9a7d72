package tollgate.node.host;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import tollgate.codec.Workers;

/** Threads that share a caller's jobs. One that gets no core holds nothing up. */
public final class WorkerPool implements Workers, AutoCloseable {
  /** What stays on one thread leaves nothing for more to gain. */
  public static final int THREADS_MAX = 8;

  private static final int DEPLOYMENTS_MIN = 256;

  private final int helpers;
  private final ThreadPoolExecutor executor;

  /** With so many threads in all, the caller's among them. */
  public WorkerPool(int threads) {
    helpers = threads - 1;
    int size = Math.max(1, helpers);
    executor =
        new ThreadPoolExecutor(
            size,
            size,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(size),
            Thread.ofPlatform().daemon().name("tollgate-assist-", 1).factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());
    if (helpers > 0) {
      // Or each would inherit the priority of whoever first needs it.
      executor.prestartAllCoreThreads();
    }
  }

  /** One thread for each core that the process may use. */
  public static WorkerPool forThisMachine() {
    return new WorkerPool(Math.min(THREADS_MAX, Runtime.getRuntime().availableProcessors()));
  }

  @Override
  public void forEach(int count, IntConsumer job) {
    if (helpers == 0 || count < 2) {
      Workers.NONE.forEach(count, job);
    } else {
      SharedJobs.run(count, job, executor, helpers);
    }
  }

  @Override
  public boolean helpWith(int deployments) {
    return helpers > 0 && deployments >= DEPLOYMENTS_MIN;
  }

  @Override
  public void offer(Runnable job) {
    if (helpers > 0) {
      executor.execute(job);
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
