package tollgate.node;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Supplier;
import tollgate.validator.Phase;

/**
 * Shares a starting validator's core with the work that makes it quicker later. See
 * journal/returning.md.
 */
final class WarmUp {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration USUAL_CATCHING_UP = Duration.ofSeconds(3);
  private static final Duration CALM_SPAN = Duration.ofSeconds(1);
  private static final Duration CALM_COMPILING_MAX = Duration.ofMillis(200);
  private static final int CALM_WAITS_MAX = 60;

  private WarmUp() {}

  /** Any thread must be able to ask for the phase. */
  static void start(Supplier<Phase> phase) {
    TrialPriorities.start();
    Thread.ofPlatform().daemon().name("warm-up").start(() -> run(phase));
  }

  private static void run(Supplier<Phase> phase) {
    try {
      boolean isReturning = outlastsAStart(phase);
      if (isReturning) {
        startVectors();
      }
      while (!isServing(phase.get())) {
        Thread.sleep(POLL);
      }
      BackgroundPriority.lower();
      if (!isReturning) {
        awaitCalmCompilers();
        startVectors();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Leaps keep such a one near the present however slow its code is, and it serves only once that
   * code can keep up. So all compiling comes first.
   */
  private static boolean outlastsAStart(Supplier<Phase> phase) throws InterruptedException {
    Duration left = USUAL_CATCHING_UP;
    for (Phase now = phase.get(); !isServing(now) && left.isPositive(); now = phase.get()) {
      left = now == Phase.CATCHING_UP ? left.minus(POLL) : left;
      Thread.sleep(POLL);
    }
    return !left.isPositive();
  }

  private static void startVectors() {
    Runnable warmUp =
        () -> {
          try {
            BackgroundPriority.lowerOwn();
            VectorWarmUp.run();
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        };
    Thread.ofPlatform().daemon().name("vector-warm-up").start(warmUp);
  }

  /** The vectors' code is so hot that it would be compiled before all that clients wait for. */
  private static void awaitCalmCompilers() throws InterruptedException {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    for (int i = 0; compilers != null && i < CALM_WAITS_MAX; i++) {
      long beforeMs = compilers.getTotalCompilationTime();
      Thread.sleep(CALM_SPAN);
      if (compilers.getTotalCompilationTime() - beforeMs < CALM_COMPILING_MAX.toMillis()) {
        return;
      }
    }
  }

  private static boolean isServing(Phase phase) {
    return phase.whyClosed().isEmpty();
  }
}
