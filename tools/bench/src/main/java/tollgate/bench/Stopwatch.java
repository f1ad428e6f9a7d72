package tollgate.bench;

/** Wall time, in milliseconds to the microsecond. */
public final class Stopwatch {
  private Stopwatch() {}

  public static double msSince(long startNanos) {
    return Math.round((System.nanoTime() - startNanos) / 1e3) / 1e3;
  }
}
