package tollgate.machine.value;

import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;

/**
 * What things count as against the ledger's capacity, in bytes. It is about what their records
 * take, with shared parts counted each time, and it does not depend on how they are stored.
 */
public final class Weight {
  /** A purse with its place in the state's tree. */
  public static final int PURSE_BYTES = 64;

  /** A term's record with its key and its deposit, but without values, fuel and channels. */
  private static final int TERM_BYTES = 192;

  private static final int PORT_BYTES = 64;

  /**
   * A name or a stack is stored with far more than its logical weight: a third of its footprint.
   */
  private static final int FOOTPRINT_BYTES_PER_BYTE = 3;

  private static final int TOKENS_BYTES =
      Math.ceilDiv(Footprint.RUN_OF_TOKENS, FOOTPRINT_BYTES_PER_BYTE);

  private Weight() {}

  public static long of(Value value) {
    return of(value.bytes(), value.footprint());
  }

  public static long of(Rope values) {
    return of(values.bytes(), values.footprint());
  }

  private static long of(long bytes, long footprint) {
    return Math.max(bytes, footprint / FOOTPRINT_BYTES_PER_BYTE);
  }

  /** Each deployment that stays counts its program, however many share it. */
  public static long unitsOf(VerifiedProgram program) {
    return Tariff.units(2L * TERM_BYTES + program.bytes().length);
  }

  /**
   * An empty stack among the values counts as if it were filled, so that filling it costs nothing.
   */
  public static long unitsOfTerm(Rope values, Stack fuel, int ports) {
    long bytes =
        TERM_BYTES + (long) PORT_BYTES * ports + of(values) + of(fuel.bytes(), fuel.footprint());
    return Tariff.units(bytes + (long) TOKENS_BYTES * values.emptyStacks());
  }
}
