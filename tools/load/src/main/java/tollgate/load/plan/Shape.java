package tollgate.load.plan;

/** Kinds of honest traffic that the freight workload lacks, and that a run may send beside it. */
public enum Shape {
  /** Company purses pay their own fuel, and staff in every region spend twice what they hold. */
  COMPANIES(833),
  /** One payer's payments, all through its usual validator. */
  BACKEND(833),
  /** Programs of 1 to 6 KiB that no validator has seen, each on a new connection. */
  NEW_PROGRAMS(83),
  /** Payouts of 500 rows. */
  PAYOUTS(25),
  /** Everyone pays one purse. */
  MERCHANT(100),
  /** One payer sends ten seconds' worth of payments at once, through every region. */
  PAYROLL(100),
  /** Payments into and out of the same ten purses, half of each. */
  HOT_PURSES(833),
  /** Loads that are posted and claimed on one lane. */
  HOT_SERVICE(833);

  private final int usualRate;

  Shape(int usualRate) {
    this.usualRate = usualRate;
  }

  /** A hot shape is at most half of all that is sent, so it rises with the workload's ramp. */
  public boolean isHot() {
    return this == HOT_PURSES || this == HOT_SERVICE;
  }

  public Extra atUsualRate() {
    return new Extra(this, usualRate);
  }

  /** So many deployments a second of one shape, for the whole of a run. */
  public record Extra(Shape shape, int rate) {
    public Extra {
      if (rate < 1 || rate > Schedule.RATE_MAX) {
        throw new IllegalArgumentException(
            "a rate must be from 1 to " + Schedule.RATE_MAX + " a second");
      }
    }
  }
}
