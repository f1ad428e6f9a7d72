package tollgate.crypto;

/**
 * A race of the processor's vectors against a library. They are a hundred times slower until they
 * are compiled, and on some processors always slower.
 */
public interface VectorTrial {
  /** The code that runs once a group needs thousands of runs to be compiled. */
  long RUN_NANOS = 4_000_000;

  /** Runs both for a few milliseconds, and from now on uses whichever has had the best time. */
  void run();

  /** Whether the vectors have been the quicker, which they are not until they are compiled. */
  boolean isWon();
}
