package tollgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import tollgate.client.http.Clock;

/**
 * A clock that stands still while any thread of this process has work, and races on while none has.
 * So a mock's answer takes no time however busy the machine is, and a silence is soon over.
 */
final class IdleClock implements Clock, AutoCloseable {
  private static final long STEP_NANOS_MAX = MILLISECONDS.toNanos(40);
  private static final long LOOK_EVERY_NANOS = MILLISECONDS.toNanos(2);

  private record Timer(long dueNanos, long order, Executor loop, Runnable task) {}

  private final NavigableSet<Timer> timers =
      new TreeSet<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::order));
  private final Thread mover = Thread.ofPlatform().name("idle-clock").daemon().start(this::move);
  private volatile long nanos;
  private long scheduled;

  @Override
  public long nanos() {
    return nanos;
  }

  /** The true date, which deployments and the mocks' checkpoints carry too. */
  @Override
  public long timeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public Future<?> schedule(EventExecutor loop, Runnable task, long delay, TimeUnit unit) {
    FutureTask<?> cancellable = new FutureTask<>(task, null);
    after(unit.toNanos(delay), loop, cancellable);
    return cancellable;
  }

  void sleep(long ms) {
    CompletableFuture<?> woken = new CompletableFuture<>();
    after(MILLISECONDS.toNanos(ms), Runnable::run, () -> woken.complete(null));
    woken.join();
  }

  @Override
  public void close() {
    mover.interrupt();
  }

  private synchronized void after(long delayNanos, Executor loop, Runnable task) {
    timers.add(new Timer(nanos + delayNanos, scheduled++, loop, task));
    advance(0);
  }

  private synchronized void step() {
    advance(timers.isEmpty() ? 0 : Math.min(STEP_NANOS_MAX, timers.first().dueNanos() - nanos));
  }

  private synchronized void advance(long byNanos) {
    nanos += byNanos;
    while (!timers.isEmpty() && timers.first().dueNanos() <= nanos) {
      Timer due = timers.removeFirst();
      try {
        due.loop().execute(due.task());
      } catch (RejectedExecutionException _) {
        // Its client has closed.
      }
    }
  }

  /** Work can pass to a thread that was just looked at, so none may have run between two looks. */
  private void move() {
    while (!Thread.interrupted()) {
      LockSupport.parkNanos(LOOK_EVERY_NANOS);
      Optional<List<String>> before = switchesIfIdle();
      if (before.isPresent() && before.equals(switchesIfIdle())) {
        step();
      }
    }
  }

  /**
   * How often each thread has left a core, if all are asleep. Only the system knows: to Java, a
   * thread that waits for a socket is running. The JVM's own threads count too, since one with work
   * may sleep until a compiler frees a lock.
   */
  private static Optional<List<String>> switchesIfIdle() {
    List<String> switches = new ArrayList<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        String status = Files.readString(thread.resolve("status"));
        if (status.contains("idle-clock")) {
          continue;
        }
        if (!status.contains("State:\tS")) {
          return Optional.empty();
        }
        status.lines().filter(it -> it.contains("ctxt_switches")).forEach(switches::add);
      }
      return Optional.of(switches);
    } catch (IOException | UncheckedIOException _) {
      // One has just ended.
      return Optional.empty();
    }
  }
}
