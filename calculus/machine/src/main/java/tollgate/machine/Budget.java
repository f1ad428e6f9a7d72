package tollgate.machine;

/**
 * How much work a cut may do, in units of about one simple step. Every validator must use the same
 * budget, since it decides what is carried to the next cut.
 *
 * @param sliceWorkMin what each deployment or timer may do at once, however busy the cut is
 * @param sliceWorkMax what each may do at once in a quiet cut
 * @param sharedWork what a cut's deployments and timers may do together beyond their least slices
 * @param carryWork what a cut spends on the carry queue
 * @param timersMax how many timers fire in one cut; the rest fire in the next
 * @param carriedMax the length of the carry queue above which acceptance is delayed
 */
public record Budget(
    int sliceWorkMin,
    int sliceWorkMax,
    int sharedWork,
    int carryWork,
    int timersMax,
    int carriedMax) {
  public static final Budget DEFAULT = new Budget(500, 10_000, 100_000, 50_000, 1_000, 100_000);

  private static final int LEAST_SLICES_IN_A_TURN = 4;

  public Budget {
    if (sliceWorkMin < 1 || sliceWorkMax < sliceWorkMin || carryWork < 1 || timersMax < 1) {
      throw new IllegalArgumentException("a budget must let every kind of work go on");
    }
  }

  /**
   * One turn in the carry queue. It is short, so that a run that needs little more waits little.
   */
  int turnWork() {
    return (int) Math.min(sliceWorkMax, (long) LEAST_SLICES_IN_A_TURN * sliceWorkMin);
  }
}
