package tollgate.node;

import java.lang.System.Logger.Level;
import java.time.Duration;
import tollgate.crypto.Signatures;

/** Gets the vector code for signatures compiled, off every client's path, and so into use. */
final class VectorWarmUp {
  private static final System.Logger LOG = System.getLogger("tollgate.node");

  /** Training sets it, since its cache cannot hold the classes of a module that came late. */
  private static final String OFF_PROPERTY = "tollgate.noVectors";

  /** Pauses grow, since on a full core the compiler may take a minute to get its turn. */
  private static final Duration PAUSE_STEP = Duration.ofMillis(20);

  private static final int TRIALS = 100;

  /** What we spend at most on a processor that has no use for the vectors. */
  private static final Duration TRYING_MAX = Duration.ofSeconds(5);

  private VectorWarmUp() {}

  /** Returns after about 100 s, nearly all of it asleep. */
  static void run() throws InterruptedException {
    if (Boolean.getBoolean(OFF_PROPERTY)) {
      return;
    }
    try {
      loadModule();
    } catch (ReflectiveOperationException e) {
      LOG.log(Level.WARNING, "signatures are verified one by one, without the Vector API: " + e);
      return;
    }
    Signatures.Trial trial = new Signatures.Trial();
    long triedNanos = 0;
    for (int i = 0; i < TRIALS && triedNanos < TRYING_MAX.toNanos(); i++) {
      Thread.sleep(PAUSE_STEP.multipliedBy(i));
      long start = System.nanoTime();
      trial.run();
      triedNanos += System.nanoTime() - start;
    }
    LOG.log(Level.INFO, trial.toString());
  }

  /** With {@code --add-modules}, an incubating module would cost the trained cache its linking. */
  private static void loadModule() throws ReflectiveOperationException {
    Class.forName("jdk.internal.module.Modules")
        .getMethod("loadModule", String.class)
        .invoke(null, "jdk.incubator.vector");
  }
}
