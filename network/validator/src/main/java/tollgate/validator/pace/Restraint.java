package tollgate.validator.pace;

/**
 * Keeps an overload from leaving the slowest third behind: see journal/pace-of-nine-tenths.md.
 *
 * <p>Doors admit as fast as results are certified. So an overload runs at the very limit of the
 * slowest member of the quickest quorum, and all who are slower fall behind. While too many do, a
 * validator runs each cut at once, as ever, but signs its result only when a slower machine would
 * have. Certificates, and so the doors, then go at a pace that the others can follow.
 *
 * <p>It only puts votes off, so safety is untouched. Whatever anyone says:
 *
 * <ul>
 *   <li><b>It costs at most a quarter.</b> That slower machine has three quarters of our speed.
 *   <li><b>It begins no overload.</b> It goes by the share of new deployments that our own door is
 *       turning away already. It can prolong one that is near the quorum's limit.
 *   <li><b>No result waits over two seconds.</b>
 * </ul>
 */
public final class Restraint {
  /** Of a cut's time to run. */
  static final double ADDED_MAX = 1.0 / 3;

  /** Well under 1, or what this sheds would be its own reason to go on. */
  private static final double ADDED_PER_SHED = 0.5;

  /** Longer than any queue that the doors allow. */
  static final long WAIT_MICROS_MAX = 2_000_000;

  /** How much longer than the last a wait may be, so that it can grow. */
  static final long LEAD_MICROS = 400_000;

  private double added;
  private long ranMicros = Long.MIN_VALUE;
  private long dueMicros = Long.MIN_VALUE;

  /**
   * Sets how much slower to go.
   *
   * @param excess from 0 while few are being left behind, to 1 once too many are
   * @param shedShare of the new deployments at our door
   */
  public void adjust(double excess, double shedShare) {
    added = excess * Math.min(ADDED_MAX, ADDED_PER_SHED * shedShare);
  }

  /**
   * How long after a cut has run to sign its result.
   *
   * @param aheadMicros how long our oldest result has waited for its certificate. One that the
   *     others outpace runs up little debt, so it signs soon if it comes to be needed
   */
  public long waitMicros(long begunMicros, long doneMicros, long aheadMicros) {
    long sinceMicros = Math.max(begunMicros, ranMicros);
    ranMicros = doneMicros;
    long addedMicros = (long) (added * (doneMicros - sinceMicros));
    long carriedMicros = dueMicros > sinceMicros ? dueMicros - sinceMicros : 0;
    long mostMicros = Math.min(aheadMicros + LEAD_MICROS, WAIT_MICROS_MAX);
    long waitMicros = Math.min(carriedMicros + addedMicros, mostMicros);
    dueMicros = doneMicros + waitMicros;
    return waitMicros;
  }
}
