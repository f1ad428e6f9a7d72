package tollgate.api.http;

/**
 * The server's ceilings.
 *
 * @param connectionsMax streams aside
 * @param streamsMax the sockets that follow events
 * @param bufferedBytesMax for bodies, unsent responses, unparsed bytes and heavy heads, over all
 *     connections
 * @param transferMsMax the time allowed for sending one request, or for reading one response
 * @param wastePercent the share of the core for requests that come to nothing
 * @param readPercent the share of the core for reads
 * @param arrivalPercent the share of the core for accepting connections
 * @param sharedStreamsMax further streams, which share the sockets of proxies
 */
public record Limits(
    int connectionsMax,
    int streamsMax,
    int bodyBytesMax,
    int bufferedBytesMax,
    long transferMsMax,
    long idleMsMax,
    int wastePercent,
    int readPercent,
    int arrivalPercent,
    int sharedStreamsMax) {
  public static final Limits DEFAULT =
      new Limits(8192, 40_960, 512 << 10, 24 << 20, 20_000, 90_000, 2, 25, 40);

  /**
   * For a node that does not vote, and whose API has a core to itself. Reads are priced for a slow
   * shared core, so a share of over 100% still leaves time to streams.
   */
  public static final Limits FOLLOWER =
      new Limits(8192, 65_536, 512 << 10, 96 << 20, 20_000, 90_000, 2, 250, 40, 40_960);

  private static final long STREAM_KIB = 3;
  private static final long SHARED_STREAM_KIB = 4;
  private static final long TLS_STREAM_KIB = 11;

  /** For a server that speaks no HTTP/2. */
  public Limits(
      int connectionsMax,
      int streamsMax,
      int bodyBytesMax,
      int bufferedBytesMax,
      long transferMsMax,
      long idleMsMax,
      int wastePercent,
      int readPercent,
      int arrivalPercent) {
    this(
        connectionsMax,
        streamsMax,
        bodyBytesMax,
        bufferedBytesMax,
        transferMsMax,
        idleMsMax,
        wastePercent,
        readPercent,
        arrivalPercent,
        0);
  }

  /** Whether reads may fill the API's thread, and so are charged by a {@link Discount}. */
  boolean measuresReads() {
    return readPercent > 100;
  }

  /** The share for streams that are behind, and again for those that may skip. */
  int laggardPercent() {
    return Math.min(25, Math.ceilDiv(2 * readPercent, 5));
  }

  /** Streams may take a quarter of the heap. Buffers pass a validator's only within a 32nd. */
  public Limits within(long heapBytes, boolean hasTls) {
    long wantedKiB =
        streamsMax * (hasTls ? TLS_STREAM_KIB : STREAM_KIB) + sharedStreamsMax * SHARED_STREAM_KIB;
    double share = Math.min(1, heapBytes / 4.0 / (wantedKiB << 10));
    return new Limits(
        connectionsMax,
        (int) (share * streamsMax),
        bodyBytesMax,
        (int) Math.min(bufferedBytesMax, Math.max(heapBytes / 32, DEFAULT.bufferedBytesMax)),
        transferMsMax,
        idleMsMax,
        wastePercent,
        readPercent,
        arrivalPercent,
        (int) (share * sharedStreamsMax));
  }

  public Limits withConnectionsMax(int connections, int streams) {
    return new Limits(
        connections,
        streams,
        bodyBytesMax,
        bufferedBytesMax,
        transferMsMax,
        idleMsMax,
        wastePercent,
        readPercent,
        arrivalPercent,
        sharedStreamsMax);
  }
}
