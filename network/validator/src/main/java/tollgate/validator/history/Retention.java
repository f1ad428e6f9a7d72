package tollgate.validator.history;

/**
 * How much history to keep. The oldest goes when either limit is passed.
 *
 * @param keepMs measured in cut time, back from the newest cut
 */
public record Retention(long keepMs, long bytesMax) {
  public static final Retention STANDARD = new Retention(60 * 60_000, 2L << 30);
  public static final Retention ARCHIVE = new Retention(Long.MAX_VALUE, Long.MAX_VALUE);

  private static final long VOLUME_BYTES_MAX = 16 << 20;
  private static final int VOLUMES_MIN = 8;

  public Retention {
    if (keepMs <= 0 || bytesMax <= 0) {
      throw new IllegalArgumentException("the time and bytes of history to keep must be positive");
    }
  }

  /** Pruning takes whole volumes, so each must be a small part of what is kept. */
  boolean isVolumeFull(Span volume) {
    return volume.bytes() >= volumeBytes() || volume.lengthMs() >= keepMs / VOLUMES_MIN;
  }

  /** Whether a span is as long as pruning would leave it, so that no more need be fetched. */
  boolean isFilledBy(Span span) {
    return span.low() == 0
        || span.lengthMs() >= keepMs
        || span.bytes() >= bytesMax - 2 * volumeBytes();
  }

  private long volumeBytes() {
    return Math.min(VOLUME_BYTES_MAX, bytesMax / VOLUMES_MIN);
  }
}
