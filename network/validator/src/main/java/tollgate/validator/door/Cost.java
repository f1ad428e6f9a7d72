package tollgate.validator.door;

import tollgate.kernel.Linear;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Receipt;
import tollgate.protocol.Verdict;
import tollgate.validator.execution.Entry;

/** Roughly what a deployment costs each validator, in microseconds of a slow core. */
final class Cost {
  /** The dearest deployment that counts as light. */
  static final long LIGHT_MAX = 400;

  /** The dearest that counts as middling: a new program, or a long list. */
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

  static long ofEntry(Entry entry) {
    return ofEntry(entry.bytes(), entry.authorized().parties().signers().size());
  }

  /** A new program is never light: a flood could otherwise hide each long run under a new hash. */
  static long withNewProgram(long costByHash, int programBytes) {
    return Math.max(costByHash + ofBytes(programBytes), LIGHT_MAX + 1);
  }

  static long ofBytes(int bytes) {
    return bytes / BYTES_PER_MICRO;
  }

  static long ofSteps(long steps) {
    return Math.min(steps, STEPS_MAX) / STEPS_PER_MICRO;
  }

  /** The fuel that a call reserves, or 0 if it does not fit. Most programs' is a constant. */
  static long boundOf(Authorized call, VerifiedProgram program) {
    Linear fuel = program.program().fuel();
    if (fuel.terms().isEmpty()) {
      return fuel.constant();
    }
    return Admitted.check(call, program) instanceof Verdict.Valid<Admitted>(Admitted admitted)
        ? admitted.bound()
        : 0;
  }

  /** The steps that a run took or, if it has not ended, may well take. */
  static long stepsOf(Receipt receipt) {
    return receipt.status() == Receipt.Status.RUNNING
        ? 4 * receipt.reductions()
        : receipt.reductions();
  }
}
