package tollgate.sim.world;

/** Ends a run. It is an error, so that no validator's own handling can swallow it. */
public final class BrokenPromise extends AssertionError {
  private static final long serialVersionUID = 1;

  public BrokenPromise(String message) {
    super(message);
  }

  BrokenPromise(String message, Throwable cause) {
    super(message, cause);
  }

  public static void unless(boolean holds, String message) {
    if (!holds) {
      throw new BrokenPromise(message);
    }
  }
}
