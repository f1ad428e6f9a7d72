package tollgate.kernel.service;

import tollgate.kernel.Tariff;

/**
 * The three constants that bound a call. Arithmetic that overflows throws.
 *
 * @param steps the tokens that it may burn, or hand to its timers
 * @param room the deposits that it may make, in units of {@link Tariff#UNIT_BYTES}
 * @param work its ticks
 */
public record Cost(long steps, long room, long work) {
  public static final Cost ZERO = new Cost(0, 0, 0);

  public Cost plus(Cost other) {
    return new Cost(
        Math.addExact(steps, other.steps),
        Math.addExact(room, other.room),
        Math.addExact(work, other.work));
  }

  public Cost times(long count) {
    return new Cost(
        Math.multiplyExact(steps, count),
        Math.multiplyExact(room, count),
        Math.multiplyExact(work, count));
  }

  /** The greater of each constant. */
  public Cost max(Cost other) {
    return new Cost(
        Math.max(steps, other.steps), Math.max(room, other.room), Math.max(work, other.work));
  }

  public boolean covers(Cost other) {
    return steps >= other.steps && room >= other.room && work >= other.work;
  }
}
