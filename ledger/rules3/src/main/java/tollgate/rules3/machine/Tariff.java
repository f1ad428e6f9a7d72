package tollgate.rules3.machine;

/**
 * The price of a table as it fills: nothing up to {@code free}, and then doubling in even steps
 * until it is {@code full}.
 */
record Tariff(long free, long full) {
  private static final int STEPS = 8;

  /** The price in the last step, in base prices. */
  static final long MULTIPLE_MAX = 1 << (STEPS - 1);

  /** The price, in base prices, of what brings the use to so much. */
  long multiple(long use) {
    int step = stepOf(use);
    return step == 0 ? 0 : 1L << (step - 1);
  }

  /**
   * How far one cut may go at the price of this use: so many steps past the end of its own. Prices
   * come from the state before a cut, so without this a single cut could take all at the lowest.
   */
  long cutLimit(long use, int stepsAhead) {
    return Math.min(full, free + (stepOf(use) + stepsAhead) * stepSize());
  }

  private int stepOf(long use) {
    return Math.clamp(Math.ceilDiv(use - free, stepSize()), 0, STEPS);
  }

  private long stepSize() {
    return Math.max(1, Math.ceilDiv(full - free, STEPS));
  }
}
