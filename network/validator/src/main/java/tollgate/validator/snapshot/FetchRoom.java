package tollgate.validator.snapshot;

import tollgate.host.Disk;

/**
 * Keeps a fetch from filling the disk. It writes beside the old state, which only its end frees.
 */
record FetchRoom(Disk disk) {
  private static final long KEPT_FREE_BYTES_MAX = 64 << 20;

  /** Whether so much more may be written. Any thread may ask. */
  boolean holds(long bytes) {
    return disk.freeBytes() - bytes > Math.min(KEPT_FREE_BYTES_MAX, disk.sizeBytes() / 4);
  }
}
