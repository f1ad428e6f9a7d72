package tollgate.validator.snapshot;

import tollgate.host.Network;

/**
 * How a validator holds its state. No result depends on it.
 *
 * @param cacheBytes the memory for the store's tree. The standard holds 2 million purses whole
 * @param segmentBytes the size of one file of the state's log
 * @param pieceBytes the most of a snapshot's head that goes in one frame
 * @param openSegmentsMax how many of the log's files stay open
 */
public record StateSizes(long cacheBytes, long segmentBytes, int pieceBytes, int openSegmentsMax) {
  public static final StateSizes STANDARD = new StateSizes(208 << 20, 16 << 20);

  private static final long STANDARD_HEAP_BYTES = 768 << 20;

  public StateSizes(long cacheBytes, long segmentBytes) {
    this(cacheBytes, segmentBytes, Network.FRAME_BYTES_MAX - 64, StateLog.OPEN_SEGMENTS_MAX);
  }

  /** The log takes at most half of so many descriptors, at up to two a segment. */
  public StateSizes withinFiles(long descriptors) {
    int segments = Math.clamp(descriptors / 4, 4, StateLog.OPEN_SEGMENTS_MAX);
    return new StateSizes(cacheBytes, segmentBytes, pieceBytes, segments);
  }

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

  /** The longest head that is fetched. It takes several times as much before it can be checked. */
  int headBytesMax() {
    return Math.clamp(cacheBytes / 6, 4 * Network.FRAME_BYTES_MAX, 1 << 30);
  }
}
