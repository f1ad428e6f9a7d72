package tollgate.validator.door;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The rate at which all doors together take dear deployments and payers past their share.
 *
 * <p>Each rank has a leaky bucket, which fills with what is ranked as well or better in any lane.
 * The rate passes the usual one only while it is used up and the {@link Load} is easy. It is never
 * saved up, so a flood always starts from what honest traffic was using. Nor does it fall below the
 * usual one: when validators cannot keep up, the {@link Backlog} says so.
 */
final class SpareRoom {
  static final long COST_PER_SECOND_USUAL = 200_000;
  static final long BURST = 100_000;

  /** A payer that has lately had several bursts to itself gets half of one. */
  private static final int FIRST_GREEDY_RANK = 19;

  /** Those who come last get in only while all ranks together take less. */
  static final long LAST_COST_PER_SECOND = 20_000;

  /** Doors overshoot before they hear of each other. They repay that, up to this much. */
  private static final long DEBT_MAX = 1_000_000;

  private static final long SECOND_MICROS = 1_000_000;

  /** Slow, since what uses the room up is more often a flood than not. */
  private static final double GROWTH = 1.03;

  private static final double SHRINKING = 0.7;

  private final Clock clock;
  private final BooleanSupplier isEasy;
  private final List<LeakyBucket> buckets =
      IntStream.range(0, Shares.RANKS)
          .mapToObj(rank -> new LeakyBucket(rank < FIRST_GREEDY_RANK ? BURST : BURST / 2, DEBT_MAX))
          .toList();
  private final LeakyBucket all = new LeakyBucket(LAST_COST_PER_SECOND, 10 * LAST_COST_PER_SECOND);
  private double costPerSecond = COST_PER_SECOND_USUAL;
  private long drainedMicros;

  // The second that is being measured.
  private long beganMicros;
  private long taken;

  SpareRoom(Clock clock, BooleanSupplier isEasy) {
    this.clock = clock;
    this.isEasy = isEasy;
    this.beganMicros = clock.nowMicros();
  }

  LeakyBucket of(int rank) {
    drain();
    return buckets.get(rank);
  }

  /** A greedy payer's lump must also fit, or each time that room came free it would overshoot. */
  boolean hasRoomFor(int rank, long cost, long sinceMicros) {
    LeakyBucket bucket = of(rank);
    return bucket.hasHadRoomSince(sinceMicros) && (rank < FIRST_GREEDY_RANK || bucket.fits(cost));
  }

  /** For those who come after every rank. It fills with all of them, and leaks slowly. */
  LeakyBucket ofTheLast() {
    drain();
    return all;
  }

  void take(int rank, long cost) {
    drain();
    taken += cost;
    all.fill(cost);
    buckets.subList(rank, Shares.RANKS).forEach(bucket -> bucket.fill(cost));
  }

  /** Call this as cuts run. */
  void adjust() {
    long elapsedMicros = clock.nowMicros() - beganMicros;
    if (elapsedMicros < SECOND_MICROS) {
      return;
    }
    drain();
    double takenPerSecond = (double) taken * SECOND_MICROS / elapsedMicros;
    double wanted = isEasy.getAsBoolean() ? takenPerSecond / SHRINKING : 0;
    beganMicros += elapsedMicros;
    taken = 0;
    costPerSecond =
        Math.max(
            (double) COST_PER_SECOND_USUAL,
            Math.clamp(wanted, SHRINKING * costPerSecond, GROWTH * costPerSecond));
  }

  private void drain() {
    long now = clock.nowMicros();
    if (now > drainedMicros) {
      double seconds = (double) (now - drainedMicros) / SECOND_MICROS;
      drainedMicros = now;
      all.leak(seconds * LAST_COST_PER_SECOND, now);
      buckets.forEach(bucket -> bucket.leak(seconds * costPerSecond, now));
    }
  }
}
