package tollgate.validator.door;

/** Room that is taken in lumps, and comes back at a rate. It may be overfilled, up to a brim. */
final class LeakyBucket {
  /** One large lump may overfill it, but it takes a rush to pass this multiple of its size. */
  private static final double SWAMPED = 1.5;

  private final double size;
  private final double brim;
  private double level;
  private long swampedMicros = Long.MIN_VALUE;

  LeakyBucket(long size, long brim) {
    this.size = (double) size;
    this.brim = (double) brim;
  }

  /** Whether it has room, and has not been swamped since then. */
  boolean hasHadRoomSince(long micros) {
    return level < size && swampedMicros <= micros;
  }

  /** Whether a lump would not overfill it, or else it is empty. */
  boolean fits(long amount) {
    return level == 0 || level + amount <= size;
  }

  void fill(long amount) {
    level = Math.min(level + amount, brim);
  }

  void leak(double amount, long nowMicros) {
    swampedMicros = level < SWAMPED * size ? swampedMicros : nowMicros;
    level = Math.max(0, level - amount);
  }
}
