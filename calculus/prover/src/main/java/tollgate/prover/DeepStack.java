package tollgate.prover;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Runs the passes, which recurse, on a thread whose stack fits the deepest source that parses. */
final class DeepStack {
  /** Only the part that is used is ever touched. */
  private static final long STACK_BYTES = 512L << 20;

  private DeepStack() {}

  static <T> T call(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(
              work, task -> new Thread(null, task, "prover", STACK_BYTES).start())
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
