package tollgate.prover.flow;

/** Placeholder. */
public final class CallerFaults {
  private CallerFaults() {}

  public static void check(Flow flow, Routes routes) {}
}
