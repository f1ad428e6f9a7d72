package tollgate.validator.metrics;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Counts durations in fixed buckets. */
public final class Histogram {
  private static final long[] BOUNDS =
      LongStream.of(
              1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 75, 100, 150, 200, 250, 300, 350, 400, 450, 500,
              600, 700, 800, 1000, 1500, 2000, 3000, 5000, 10_000, 30_000)
          .map(millis -> millis * 1000)
          .toArray();

  /** The buckets' upper bounds, each included. */
  public static final List<Long> BOUNDS_MICROS = Arrays.stream(BOUNDS).boxed().toList();

  private final long[] counts = new long[BOUNDS.length + 1];
  private long sumMicros;

  void add(long micros) {
    int found = Arrays.binarySearch(BOUNDS, micros);
    counts[found >= 0 ? found : -found - 1]++;
    sumMicros += micros;
  }

  /** How many durations were at most {@code BOUNDS_MICROS.get(bucket)}. */
  public long countUpTo(int bucket) {
    return Arrays.stream(counts, 0, bucket + 1).sum();
  }

  public long count() {
    return Arrays.stream(counts).sum();
  }

  public long sumMicros() {
    return sumMicros;
  }
}
