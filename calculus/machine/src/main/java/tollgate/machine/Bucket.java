package tollgate.machine;

/**
 * A token bucket of ticks, which ledger time refills. Work that cannot be divided may overdraw it.
 *
 * <p>It is stored as the time at which it is full again, so an idle ledger's state does not change.
 */
final class Bucket {
  /** Its clock's units in a millisecond. Few enough that any ledger time fits. */
  private static final int UNITS_PER_MS = 64;

  private static final long TIME_MS_MAX = Long.MAX_VALUE / (4 * UNITS_PER_MS);

  private final long capacityTicks;
  private final long refillUnits;
  private final long now;
  private final long fullAtBefore;
  private final long ticksAtStart;
  private long ticks;

  /** With a refill time of 0, every cut finds it full. */
  Bucket(long capacityTicks, int refillMs, long fullAt, CutContext cut) {
    this.capacityTicks = capacityTicks;
    this.refillUnits = (long) refillMs * UNITS_PER_MS;
    // Each cut counts as a millisecond more, so work goes on while slow clocks hold the time back.
    this.now = (Math.min(cut.timeMs(), TIME_MS_MAX) + cut.height()) * UNITS_PER_MS;
    this.fullAtBefore = fullAt;
    long missing = refillMs == 0 ? 0 : Math.max(0, fullAt - now) * capacityTicks / refillUnits;
    this.ticksAtStart = capacityTicks - missing;
    this.ticks = ticksAtStart;
  }

  /** What may be spent now. It is negative while the bucket is overdrawn. */
  long ticks() {
    return ticks;
  }

  void spend(long used) {
    ticks -= used;
  }

  long fullAt() {
    return ticks == ticksAtStart || refillUnits == 0
        ? fullAtBefore
        : now + Math.ceilDiv(Math.max(0, capacityTicks - ticks) * refillUnits, capacityTicks);
  }
}
