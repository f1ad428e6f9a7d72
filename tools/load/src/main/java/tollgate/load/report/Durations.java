package tollgate.load.report;

import java.util.Arrays;

/** Times in any one unit, of four bytes each, and their exact percentiles. */
public final class Durations {
  private int[] finite = new int[8];
  private int finiteCount;
  private int infiniteCount;

  public void add(long time) {
    if (finiteCount == finite.length) {
      finite = Arrays.copyOf(finite, finiteCount + finiteCount / 2);
    }
    finite[finiteCount++] = Math.clamp(time, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  void addInfinity() {
    infiniteCount++;
  }

  public int count() {
    return finiteCount + infiniteCount;
  }

  /** The smallest that at least {@code percent} in a hundred do not exceed; 0 of none. */
  public double percentile(int percent) {
    long rank = Math.ceilDiv((long) count() * percent, 100);
    Arrays.sort(finite, 0, finiteCount);
    return rank == 0 ? 0 : rank > finiteCount ? Double.POSITIVE_INFINITY : finite[(int) rank - 1];
  }
}
