package tollgate.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;

/** Keeps callers' code off the client's own threads, where one that blocked would stop them all. */
final class Callbacks {
  private static final ThreadFactory THREADS =
      Thread.ofVirtual().name("tollgate-callback").factory();

  private Callbacks() {}

  /** The same outcome, on a thread of its own. */
  static <T> CompletableFuture<T> apart(CompletableFuture<T> future) {
    return future.whenCompleteAsync((_, _) -> {}, Callbacks::run);
  }

  static void run(Runnable completion) {
    THREADS.newThread(completion).start();
  }
}
