package tollgate.client.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Where a client gets the time, and its timers. A test gives it one that the test moves. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long nanos() {
          return System.nanoTime();
        }

        @Override
        public long timeMs() {
          return System.currentTimeMillis();
        }

        @Override
        public Future<?> schedule(EventExecutor loop, Runnable task, long delay, TimeUnit unit) {
          return loop.schedule(task, delay, unit);
        }
      };

  /** Only the difference of two readings has a meaning. */
  long nanos();

  /** Since 1970. */
  long timeMs();

  /** Runs a task on the loop after a delay, unless it is cancelled first. */
  Future<?> schedule(EventExecutor loop, Runnable task, long delay, TimeUnit unit);
}
