package tollgate.validator.door;

import tollgate.host.Loop;

/**
 * The rate at which all doors together take dear deployments and payers past their share: as much
 * as adds nothing to others' waits.
 *
 * <p>Each rank has a leaky bucket, which fills with what is ranked as well or better in any lane.
 * The rate grows while it is used up and final cuts still run at once. It is never saved up, so a
 * flood always starts from what honest traffic was using.
 */
final class SpareRoom {
  static final long COST_PER_SECOND_MIN = 150_000;
  static final long BURST = 100_000;

  private static final long SECOND_MICROS = 1_000_000;

  /** Doors overshoot before they hear of each other. They repay that, up to this long. */
  private static final long DEBT_SECONDS_MAX = 4;

  private static final double GROWTH = 1.1;
  private static final double SHRINKING = 0.7;
  private static final long PROMPT_MICROS = 5_000;

  private final Loop loop;
  private final double[] buckets = new double[Shares.RANKS];
  private double costPerSecond = COST_PER_SECOND_MIN;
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

  void take(int rank, long cost) {
    drain();
    taken += cost;
    for (int worse = rank; worse < buckets.length; worse++) {
      buckets[worse] = Math.min(buckets[worse] + cost, DEBT_SECONDS_MAX * costPerSecond);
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
    boolean isPrompt = waitMicros <= PROMPT_MICROS;
    double wanted = isPrompt ? Math.min(GROWTH * costPerSecond, takenPerSecond / SHRINKING) : 0;
    costPerSecond = Math.max(COST_PER_SECOND_MIN, Math.max(wanted, SHRINKING * costPerSecond));
  }

  private void drain() {
    double drained = costPerSecond * (loop.nowMicros() - drainedMicros) / SECOND_MICROS;
    drainedMicros = loop.nowMicros();
    for (int rank = 0; rank < buckets.length; rank++) {
      buckets[rank] = Math.max(0, buckets[rank] - drained);
    }
  }
}
