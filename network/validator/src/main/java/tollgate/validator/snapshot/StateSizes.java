package tollgate.validator.snapshot;

/**
 * How a validator holds its state. No result depends on it.
 *
 * @param cacheBytes the memory for the store's tree. The standard holds 2 million purses whole
 * @param segmentBytes the size of one file of the state's log
 */
public record StateSizes(long cacheBytes, long segmentBytes) {
  public static final StateSizes STANDARD = new StateSizes(208 << 20, 16 << 20);

  private static final long STANDARD_HEAP_BYTES = 768 << 20;

  /** The tree gets half of what a heap has beyond the standard one, and its part of a smaller. */
  public static StateSizes forHeap(long heapBytes) {
    long cacheBytes =
        heapBytes < STANDARD_HEAP_BYTES
            ? STANDARD.cacheBytes * heapBytes / STANDARD_HEAP_BYTES
            : STANDARD.cacheBytes + (heapBytes - STANDARD_HEAP_BYTES) / 2;
    return new StateSizes(cacheBytes, STANDARD.segmentBytes);
  }

  /** What the log may take beyond twice the state. */
  long slackBytes() {
    return 4 * segmentBytes;
  }
}
