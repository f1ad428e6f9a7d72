package tollgate.machine.value;

import tollgate.kernel.Op;

/**
 * What a program's own code may do before it sends.
 *
 * @param checkTicks the signatures that this code checks, each place counted once
 * @param largeUses how many places in it use a value of no fixed size
 */
public record Detour(Loop loop, long checkTicks, long largeUses) {
  /** What bounds the steps of its loops. */
  public enum Loop {
    /** It has none. */
    NONE,
    /** Its proof. */
    PROVED,
    /** The tokens that it can put in its funding slots. */
    FUNDED
  }

  /** A loop's step, with the sends and tasks between steps. */
  private static final int STEP_TICKS = 64;

  private static final int STEPS_MAX = 1 << 20;
  private static final int TURN_STEPS_MIN = 2;

  /** The work of an operation that checks a signature. It is 0 for any other. */
  public static int checkTicksOf(Op op) {
    return op == Op.VERIFY_SECP256K1 ? 24_000 : op == Op.VERIFY_ED25519 ? 6_000 : 0;
  }

  /** The work of so many steps that check no signature and use no large value. */
  public static long ticksOf(long steps) {
    return Math.min(steps, STEPS_MAX) * STEP_TICKS;
  }

  /** About the most work that it is, with so many steps in loops and arguments of such a size. */
  public long ticks(long loopSteps, long valueBytes) {
    long steps = Math.min(loopSteps, STEPS_MAX);
    long turns = Math.max(1, steps / TURN_STEPS_MIN);
    return ticksOf(steps) + turns * (checkTicks + largeUses * valueBytes);
  }
}
