package tollgate.prover;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Runs the passes, which recurse, on a thread whose stack fits the deepest source that parses. */
final class DeepStack {
  /** Only the part that is used is ever touched. */
  private static final long STACK_BYTES = 512L << 20;

  /** A client checks each deployment, and on a busy host a new thread waits long for its turn. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("prover").daemon().stackSize(STACK_BYTES).factory());

  private DeepStack() {}

  static <T> T call(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, THREADS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
