package tollgate.machine;

import java.util.List;
import tollgate.codec.HashIndex;
import tollgate.kernel.CutLimits;
import tollgate.machine.primitive.Meter;

/**
 * How much work a cut and a second may do, in units of about one simple step. Every validator must
 * use the same budget, since it decides what is carried to the next cut.
 *
 * @param sliceWorkMin what each deployment may do at once
 * @param sliceWorkMax a whole slice. A run that needs more is long, and takes turns
 * @param sharedWork the bucket for what deployments do past their least slices, up to whole ones
 * @param carryWork the bucket for timers, and the one for long runs
 * @param timersMax how many timers fire in one cut of their own accord
 * @param carriedMax how many tasks may be carried before those who have some must wait
 * @param refillMs how long an empty bucket takes to fill, or 0 if every cut finds it full
 */
public record Budget(
    int sliceWorkMin,
    int sliceWorkMax,
    int sharedWork,
    int carryWork,
    int timersMax,
    int carriedMax,
    int refillMs,
    CutLimits limits) {
  public static final Budget DEFAULT =
      new Budget(1_000, 16_000, 250_000, 115_000, 1_000, 100_000, 100);

  private static final int DRY_RUN_WORK = 400_000;

  public Budget {
    if (sliceWorkMin < 1 || sliceWorkMax < sliceWorkMin || carryWork < 1 || timersMax < 1) {
      throw new IllegalArgumentException("a budget must let every kind of work go on");
    }
  }

  /** One with the standard limits. */
  public Budget(
      int sliceWorkMin,
      int sliceWorkMax,
      int sharedWork,
      int carryWork,
      int timersMax,
      int carriedMax,
      int refillMs) {
    this(
        sliceWorkMin,
        sliceWorkMax,
        sharedWork,
        carryWork,
        timersMax,
        carriedMax,
        refillMs,
        CutLimits.STANDARD);
  }

  /** A budget for each cut, however soon it follows the last. */
  public Budget(
      int sliceWorkMin,
      int sliceWorkMax,
      int sharedWork,
      int carryWork,
      int timersMax,
      int carriedMax) {
    this(sliceWorkMin, sliceWorkMax, sharedWork, carryWork, timersMax, carriedMax, 0);
  }

  public Budget within(CutLimits other) {
    return new Budget(
        sliceWorkMin, sliceWorkMax, sharedWork, carryWork, timersMax, carriedMax, refillMs, other);
  }

  public long sliceTicks() {
    return ticks(sliceWorkMax);
  }

  /** A prompt run holds every timer up, so that bucket is never too small to end one. */
  int promptWork() {
    return Math.max(sharedWork, sliceWorkMax);
  }

  /**
   * A run may wait for room for days and at no cost, so those that do get few of the places in
   * memory.
   */
  int shortOfRoomMax() {
    return Math.ceilDiv(Math.min(carriedMax, limits.runs().slow()), 4);
  }

  long dryRunTicks() {
    return ticks(DRY_RUN_WORK);
  }

  /** The slice that each of a cut's deployments is sure of. */
  long leastTicks() {
    return ticks(sliceWorkMin);
  }

  /**
   * Each deployment's first slice: the least, and its part of its payer's even share of a pool.
   * None depends on what another deployment does.
   */
  long[] firstSlices(List<Accepted> accepted, long poolTicks) {
    HashIndex parties = new HashIndex(accepted.size());
    int[] numbers = new int[accepted.size()];
    int[] counts = new int[numbers.length];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = parties.number(accepted.get(i).party());
      counts[numbers[i]]++;
    }
    long share = Math.clamp(poolTicks, 0, ticks(sharedWork)) / Math.max(1, parties.size());
    long[] slices = new long[accepted.size()];
    for (int i = 0; i < slices.length; i++) {
      long part = share / counts[numbers[i]];
      slices[i] = Math.min(leastTicks() + part, sliceTicks());
    }
    return slices;
  }

  static long ticks(int work) {
    return (long) work * Meter.STEP_TICKS;
  }
}
