package tollgate.validator.snapshot;

/**
 * How a validator holds its state. No result depends on it.
 *
 * @param cacheBytes the memory for the store's tree. The standard holds 2 million purses whole
 * @param segmentBytes the size of one file of the state's log
 */
public record StateSizes(long cacheBytes, long segmentBytes) {
  public static final StateSizes STANDARD = new StateSizes(208 << 20, 16 << 20);

  /** What the log may take beyond twice the state. */
  long slackBytes() {
    return 4 * segmentBytes;
  }
}
