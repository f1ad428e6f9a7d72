package tollgate.client;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import tollgate.client.http.Clock;

/**
 * A client's two lasting threads. Answers to reads are checked at their validator's {@link Desk}.
 *
 * @param checker runs its tasks in order, and keeps the verifier's slow work off the loop
 */
record Threads(EventLoop loop, Clock clock, Executor checker, Epochs epochs, Verifier verifier) {
  /** Completes a future with true after a delay, unless it is complete by then. */
  CompletableFuture<Boolean> completeAfter(long delayMs, CompletableFuture<Boolean> future) {
    onLoop(
        () -> {
          Future<?> timer =
              clock.schedule(loop, () -> future.complete(true), delayMs, TimeUnit.MILLISECONDS);
          future.whenComplete((_, _) -> timer.cancel(false));
        });
    return future;
  }

  /** Does nothing once the client is closed, since closing has ended every job. */
  void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException _) {
      // Closed.
    }
  }
}
