package tollgate.node;

import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import tollgate.crypto.Signatures;

/** Gets the vector code for signatures compiled, off every client's path, and so into use. */
final class VectorWarmUp {
  private static final System.Logger LOG = System.getLogger("tollgate.node");

  /** Training sets it, since its cache cannot hold the classes of a module that came late. */
  private static final String OFF_PROPERTY = "tollgate.noVectors";

  /** The CPU time that we spend at most on a processor that has no use for the vectors. */
  private static final Duration TRYING_MAX = Duration.ofSeconds(8);

  /** The vectors go on getting quicker, and so worth using for fewer signatures. */
  private static final int LATER_TRIALS = 20;

  private static final Duration LATER_PAUSE = Duration.ofSeconds(5);

  private VectorWarmUp() {}

  /** Takes the calling thread for up to two minutes. */
  static void run() throws InterruptedException {
    if (Boolean.getBoolean(OFF_PROPERTY)) {
      return;
    }
    try {
      loadModule();
      race(new Signatures.Trial());
    } catch (ReflectiveOperationException e) {
      LOG.log(Level.WARNING, "signatures are verified one by one, without the Vector API: " + e);
    }
  }

  /** A narrow win can be undone by the library's next time, so later trials go on regardless. */
  private static void race(Signatures.Trial trial) throws InterruptedException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    runUntilWon(trial, threads);
    LOG.log(
        Level.INFO,
        "%s after %d ms of warming up: %s"
            .formatted(
                trial.isWon() ? "vectors are in use" : "vectors are not in use",
                threads.getCurrentThreadCpuTime() / 1_000_000,
                trial));
    for (int i = 0; i < LATER_TRIALS; i++) {
      Thread.sleep(LATER_PAUSE);
      runUntilWon(trial, threads);
    }
  }

  /** It does not pause, since a busy compiler drops code that has gone quiet. */
  private static void runUntilWon(Signatures.Trial trial, ThreadMXBean threads) {
    while (threads.getCurrentThreadCpuTime() < TRYING_MAX.toNanos()) {
      trial.run();
      if (trial.isWon()) {
        return;
      }
    }
  }

  /**
   * With {@code --add-modules}, an incubating module would cost the trained cache its linking, and
   * a return about a tenth more time. See journal/returning.md.
   */
  private static void loadModule() throws ReflectiveOperationException {
    Class.forName("jdk.internal.module.Modules")
        .getMethod("loadModule", String.class)
        .invoke(null, "jdk.incubator.vector");
  }
}
