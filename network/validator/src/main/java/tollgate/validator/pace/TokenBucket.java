package tollgate.validator.pace;

/** A token bucket that may be overdrawn, because many costs are known only afterwards. */
public final class TokenBucket {
  /** No client's job is this long, so any more was a pause of the process or of its disk. */
  private static final long JOB_MICROS_MAX = 500_000;

  private final double perMicro;
  private final double burst;
  private double left;
  private long refilledMicros;

  public TokenBucket(double perSecond, double burst, long nowMicros) {
    this.perMicro = perSecond / 1e6;
    this.burst = burst;
    this.left = burst;
    this.refilledMicros = nowMicros;
  }

  /** What to charge for a job that was timed by the clock. */
  public static long workIn(long elapsedMicros) {
    return Math.clamp(elapsedMicros, 0, JOB_MICROS_MAX);
  }

  /** What is left, which is negative while overdrawn. */
  public double left(long nowMicros) {
    left = Math.min(burst, left + (nowMicros - refilledMicros) * perMicro);
    refilledMicros = nowMicros;
    return left;
  }

  /** Takes the amount, whether or not it is there. A negative amount gives some back. */
  public void spend(long amount, long nowMicros) {
    left = Math.min(burst, left(nowMicros) - amount);
  }

  /** Takes the amount only if it is there. */
  public boolean trySpend(long amount, long nowMicros) {
    if (left(nowMicros) < amount) {
      return false;
    }
    left -= amount;
    return true;
  }

  /** How long until the amount has accrued. Zero if it is there now. */
  public long waitMicros(long amount, long nowMicros) {
    return (long) Math.ceil(Math.max(0, amount - left(nowMicros)) / perMicro);
  }
}
