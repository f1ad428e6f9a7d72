package tollgate.node.host;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;

/** Numbered jobs, of which each thread takes the next. The asker waits only for those under way. */
final class SharedJobs implements Runnable {
  /** The last jobs end within microseconds, and a thread that sleeps takes longer to wake. */
  private static final int SPINS_MAX = 4096;

  private final int count;
  private final IntConsumer job;
  private final AtomicInteger next = new AtomicInteger();
  private final CountDownLatch unfinished;
  private final AtomicReference<Throwable> failure = new AtomicReference<>();

  private SharedJobs(int count, IntConsumer job) {
    this.count = count;
    this.job = job;
    this.unfinished = new CountDownLatch(count);
  }

  static void run(int count, IntConsumer job, Executor executor, int helpers) {
    SharedJobs jobs = new SharedJobs(count, job);
    for (int i = Math.min(helpers, count - 1); i > 0; i--) {
      executor.execute(jobs);
    }
    jobs.run();
    jobs.await();
    switch (jobs.failure.get()) {
      case null -> {}
      case Error error -> throw error;
      case Throwable unchecked -> throw (RuntimeException) unchecked;
    }
  }

  @Override
  public void run() {
    for (int i = next.getAndIncrement(); i < count; i = next.getAndIncrement()) {
      try {
        job.accept(i);
      } catch (RuntimeException | Error e) {
        failure.compareAndSet(null, e);
      } finally {
        unfinished.countDown();
      }
    }
  }

  private void await() {
    for (int spins = 0; spins < SPINS_MAX && unfinished.getCount() > 0; spins++) {
      Thread.onSpinWait();
    }
    try {
      unfinished.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
