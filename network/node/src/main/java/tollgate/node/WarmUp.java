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
  private static final Duration FIRST_REPLAY = Duration.ofSeconds(3);
  private static final Duration CALM_SPAN = Duration.ofSeconds(1);
  private static final Duration CALM_COMPILING_MAX = Duration.ofMillis(200);
  private static final int CALM_WAITS_MAX = 60;

  private WarmUp() {}

  /** Any thread must be able to ask for the phase. */
  static void start(Supplier<Phase> phase) {
    Thread.ofPlatform().daemon().name("warm-up").start(() -> run(phase));
  }

  private static void run(Supplier<Phase> phase) {
    try {
      awaitState(phase);
      BackgroundPriority.lower();
      while (!isServing(phase.get())) {
        Thread.sleep(POLL);
      }
      awaitCalmCompilers();
      BackgroundPriority.lowerOwn();
      VectorWarmUp.run();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Building or fetching a state is mostly hashing, which is fast only once it is optimised. A
   * replay races the network, so it gives the compiler only the time in which it may yet be left
   * for a fetch.
   */
  private static void awaitState(Supplier<Phase> phase) throws InterruptedException {
    Duration replayLeft = FIRST_REPLAY;
    for (Phase now = phase.get(); !isServing(now); now = phase.get()) {
      if (now == Phase.RESTORING) {
        replayLeft = Duration.ZERO;
      } else if (now == Phase.CATCHING_UP) {
        replayLeft = replayLeft.minus(POLL);
      }
      if (replayLeft.isNegative()) {
        return;
      }
      Thread.sleep(POLL);
    }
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
