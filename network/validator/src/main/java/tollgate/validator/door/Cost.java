package tollgate.validator.door;

import tollgate.protocol.Receipt;

/** Roughly what a deployment costs each validator, in microseconds of a slow core. */
final class Cost {
  /** The dearest deployment that counts as light. */
  static final long LIGHT_MAX = 400;

  /** The dearest that counts as middling: a new program, or a long list. The rest are heavy. */
  static final long MIDDLING_MAX = 1_200;

  /** What an ordinary deployment costs. */
  static final long TYPICAL = 150;

  private static final long BASE = 50;
  private static final long PER_SIGNATURE = 50;
  private static final long BYTES_PER_MICRO = 12;
  private static final long STEPS_PER_MICRO = 8;

  /** A cut's budget spreads a longer run over time, and the largest must be able to enter. */
  private static final long STEPS_MAX = 800_000;

  private Cost() {}

  /** Carrying it, storing it and checking it. */
  static long ofEntry(int bytes, int signers) {
    return BASE + PER_SIGNATURE * signers + ofBytes(bytes);
  }

  static long ofBytes(int bytes) {
    return bytes / BYTES_PER_MICRO;
  }

  static long ofSteps(long steps) {
    return Math.min(steps, STEPS_MAX) / STEPS_PER_MICRO;
  }

  /** The steps that a run took or, if it has not ended, may well take. */
  static long stepsOf(Receipt receipt) {
    return receipt.status() == Receipt.Status.RUNNING
        ? 4 * receipt.reductions()
        : receipt.reductions();
  }
}
