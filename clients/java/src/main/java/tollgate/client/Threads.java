package tollgate.client;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * A client's two lasting threads. Answers to reads are checked at their validator's {@link Desk}.
 *
 * @param checker runs its tasks in order, and keeps the verifier's slow work off the loop
 */
record Threads(EventLoop loop, Executor checker, Epochs epochs, Verifier verifier) {
  /** Does nothing once the client is closed, since closing has ended every job. */
  void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException _) {
      // Closed.
    }
  }
}
