package tollgate.codec;

/**
 * Loads that only warm the cache. Java has no prefetch instruction, but a loop that does nothing
 * else keeps some twenty loads in flight, where real work waits for each in turn.
 */
public final class Prefetch {
  private static final int LOADS_MAX = 256;

  private final long[][] arrays;
  private final int[] indexes;
  private int count;

  // Written so that the compiler keeps the loads.
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  public Prefetch() {
    this(LOADS_MAX);
  }

  /** One that makes its loads whenever it has so many. */
  public Prefetch(int loadsMax) {
    arrays = new long[loadsMax][];
    indexes = new int[loadsMax];
  }

  /** For a caller's own tight loop, which adds up what it loads. */
  public void keep(long sum) {
    loaded = sum;
  }

  void add(long[] array, int index) {
    arrays[count] = array;
    indexes[count++] = index;
    if (count == indexes.length) {
      flush();
    }
  }

  public void flush() {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += arrays[i][indexes[i]];
    }
    keep(sum);
    count = 0;
  }
}
