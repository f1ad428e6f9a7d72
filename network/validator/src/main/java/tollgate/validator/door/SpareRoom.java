package tollgate.validator.door;

import tollgate.host.Loop;

/**
 * The rate at which all doors together take dear deployments and payers past their share.
 *
 * <p>Each rank has a leaky bucket, which fills with what is ranked as well or better in any lane.
 * The rate follows how long final cuts take to be checked and run: it falls while they are slow,
 * and passes the usual rate only while they are quick and it is used up. It is never saved up, so a
 * flood always starts from what honest traffic was using.
 */
final class SpareRoom {
  static final long COST_PER_SECOND_USUAL = 165_000;
  static final long COST_PER_SECOND_MIN = 20_000;
  static final long BURST = 100_000;

  /** Doors overshoot before they hear of each other. They repay that, up to this much. */
  private static final long DEBT_MAX = 1_000_000;

  static final long PROMPT_MICROS = 15_000;

  static final long SLOW_MICROS = 100_000;

  private static final long SECOND_MICROS = 1_000_000;
  private static final double GROWTH = 1.1;
  private static final double SHRINKING = 0.7;

  private final Loop loop;
  private final double[] buckets = new double[Shares.RANKS];
  private double costPerSecond = COST_PER_SECOND_USUAL;

  /** Fills with every rank, and leaks at the least rate. */
  private double all;

  private long drainedMicros;

  // The second that is being measured.
  private long beganMicros;
  private long taken;
  private long waitedMicros;
  private long waits;

  SpareRoom(Loop loop) {
    this.loop = loop;
  }

  boolean hasRoomFor(int rank) {
    drain();
    return buckets[rank] < BURST;
  }

  boolean isQuiet() {
    drain();
    return all < BURST;
  }

  void take(int rank, long cost) {
    drain();
    all = Math.min(all + cost, (double) DEBT_MAX);
    taken += cost;
    for (int worse = rank; worse < buckets.length; worse++) {
      buckets[worse] = Math.min(buckets[worse] + cost, (double) DEBT_MAX);
    }
  }

  /** Hears how long a final deployment took to be checked and run. */
  void onWait(long micros) {
    waitedMicros += micros;
    waits++;
    long elapsedMicros = loop.nowMicros() - beganMicros;
    if (elapsedMicros >= SECOND_MICROS) {
      drain();
      adjust((double) waitedMicros / waits, (double) taken * SECOND_MICROS / elapsedMicros);
      beganMicros += elapsedMicros;
      taken = 0;
      waitedMicros = 0;
      waits = 0;
    }
  }

  private void adjust(double waitMicros, double takenPerSecond) {
    double wanted;
    if (waitMicros > SLOW_MICROS) {
      wanted = COST_PER_SECOND_MIN;
    } else if (waitMicros > PROMPT_MICROS) {
      wanted = COST_PER_SECOND_USUAL;
    } else {
      double used = Math.min(GROWTH * costPerSecond, takenPerSecond / SHRINKING);
      wanted = Math.max((double) COST_PER_SECOND_USUAL, used);
    }
    costPerSecond = Math.clamp(wanted, SHRINKING * costPerSecond, costPerSecond / SHRINKING);
  }

  private void drain() {
    double seconds = (double) (loop.nowMicros() - drainedMicros) / SECOND_MICROS;
    all = Math.max(0, all - seconds * COST_PER_SECOND_MIN);
    drainedMicros = loop.nowMicros();
    for (int rank = 0; rank < buckets.length; rank++) {
      buckets[rank] = Math.max(0, buckets[rank] - seconds * costPerSecond);
    }
  }
}
