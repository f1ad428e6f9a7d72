package tollgate.node.host;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tollgate.codec.Workers;
import tollgate.host.Loop;

/**
 * A loop on the thread that also reads and writes the links, so that a vote goes from socket to
 * consensus and back without waking another thread. Each worker is one more thread.
 */
public final class ThreadLoop implements Loop, AutoCloseable {
  private static final long CLOSE_MILLIS_MAX = 2_000;

  private final EventLoopGroup group;
  private final EventLoop eventLoop;
  private final Map<Worker, ExecutorService> workers = new EnumMap<>(Worker.class);
  private final AtomicLongArray jobBeganMicros = new AtomicLongArray(Worker.values().length);
  private final WorkerPool assistants = WorkerPool.forThisMachine();
  private final Consumer<Throwable> halt;
  private final long originNanos = System.nanoTime();
  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private volatile boolean stopped;

  /** Makes a loop that hands whatever escapes a task to {@code halt}, and runs no task after it. */
  public ThreadLoop(Consumer<Throwable> halt) {
    this.halt = halt;
    group = new MultiThreadIoEventLoopGroup(1, threads("loop"), EpollIoHandler.newFactory());
    eventLoop = group.next();
    for (Worker worker : Worker.values()) {
      String name = worker.name().toLowerCase(Locale.ROOT);
      workers.put(worker, Executors.newSingleThreadExecutor(threads(name)));
    }
  }

  /** The Netty loop, on which channels may be registered. */
  public EventLoop eventLoop() {
    return eventLoop;
  }

  @Override
  public long wallMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
  }

  @Override
  public long nowMicros() {
    return (System.nanoTime() - originNanos) / 1_000;
  }

  @Override
  public void after(long delayMicros, Runnable task) {
    Runnable guarded = () -> guard(task);
    try {
      if (delayMicros <= 0) {
        eventLoop.execute(guarded);
      } else {
        eventLoop.schedule(guarded, delayMicros, TimeUnit.MICROSECONDS);
      }
    } catch (RejectedExecutionException e) {
      fail(e);
    }
  }

  @Override
  public <T> void work(Worker worker, Supplier<T> job, Consumer<T> done) {
    Runnable task =
        () -> {
          jobBeganMicros.set(worker.ordinal(), nowMicros());
          T result = job.get();
          jobBeganMicros.set(worker.ordinal(), 0);
          after(0, () -> done.accept(result));
        };
    try {
      workers.getOrDefault(worker, eventLoop).execute(() -> guard(task));
    } catch (RejectedExecutionException e) {
      fail(e);
    }
  }

  @Override
  public long jobAgeMicros(Worker worker) {
    long beganMicros = jobBeganMicros.get(worker.ordinal());
    return beganMicros == 0 ? 0 : nowMicros() - beganMicros;
  }

  @Override
  public Workers assistants() {
    return assistants;
  }

  /** Runs a task at once. Netty would log an exception and carry on, which a validator must not. */
  public void guard(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (Throwable e) {
      fail(e);
    }
  }

  /** Starts no more tasks, closes every channel, and waits a little for the jobs under way. */
  @Override
  public void close() {
    stopped = true;
    // No interrupts: one would close a file under a job that is writing it.
    workers.values().forEach(ExecutorService::shutdown);
    assistants.close();
    group.shutdownGracefully(0, CLOSE_MILLIS_MAX, TimeUnit.MILLISECONDS);
    try {
      group.awaitTermination(CLOSE_MILLIS_MAX, TimeUnit.MILLISECONDS);
      for (ExecutorService worker : workers.values()) {
        worker.awaitTermination(CLOSE_MILLIS_MAX, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** After {@link #close}: waits for as long as any thread may still touch the disk. */
  public void awaitClosed() {
    group.terminationFuture().awaitUninterruptibly();
    workers.values().forEach(ExecutorService::close);
  }

  /** Closing may break a job under way. But a disk that fails one must not go unreported. */
  private void fail(Throwable cause) {
    if ((!stopped || cause instanceof UncheckedIOException) && !hasFailed.getAndSet(true)) {
      stopped = true;
      halt.accept(cause);
    }
  }

  private static ThreadFactory threads(String name) {
    return new DefaultThreadFactory(name, /* daemon= */ true);
  }
}
