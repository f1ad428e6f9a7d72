package tollgate.validator.pace;

/** A sum that forgets. Fed at a steady rate, it holds what came in one span of its memory. */
public final class DecayingSum {
  /** It forgets in steps of this part of its memory, so that a burst of uses costs one. */
  private static final long STEPS = 4096;

  private final long memoryMicros;
  private double sum;
  private long updatedMicros;

  public DecayingSum(long memoryMicros) {
    this.memoryMicros = memoryMicros;
  }

  public double get(long nowMicros) {
    if (sum == 0) {
      updatedMicros = nowMicros;
    } else if (nowMicros - updatedMicros > memoryMicros / STEPS) {
      // StrictMath gives the same bits before and after compilation, so simulations replay.
      sum *= StrictMath.exp((double) (updatedMicros - nowMicros) / memoryMicros);
      updatedMicros = nowMicros;
    }
    return sum;
  }

  public void add(long amount, long nowMicros) {
    sum = get(nowMicros) + amount;
  }
}
