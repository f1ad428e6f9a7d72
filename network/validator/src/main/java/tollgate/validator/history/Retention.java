package tollgate.validator.history;

import java.util.ArrayList;
import java.util.List;

/**
 * How much history to keep: all that fits the budget, and the newest past it.
 *
 * @param keepMsMin measured in cut time, back from the newest cut
 * @param budgetBytes for checkpoints and receipts, without their indexes
 * @param isPruned if not, the others say only how much to fetch, and nothing is deleted
 * @param hasCuts whether cuts stay for as long as their receipts, while the disk has room
 */
public record Retention(long keepMsMin, long budgetBytes, boolean isPruned, boolean hasCuts) {

  public static final Retention STANDARD = new Retention(60 * 60_000, 2L << 30);
  public static final Retention ARCHIVE = new Retention(Long.MAX_VALUE, Long.MAX_VALUE);

  private static final long VOLUME_BYTES_MAX = 16 << 20;
  private static final int VOLUMES_MIN = 8;

  public Retention {
    if (keepMsMin <= 0 || budgetBytes <= 0) {
      throw new IllegalArgumentException("the time and bytes of history to keep must be positive");
    }
  }

  public Retention(long keepMsMin, long budgetBytes) {
    this(keepMsMin, budgetBytes, true, true);
  }

  public Retention withoutPruning() {
    return new Retention(keepMsMin, budgetBytes, false, hasCuts);
  }

  /** Old cuts go as they do on a crowded disk, whatever room is left. */
  public Retention withoutCuts() {
    return new Retention(keepMsMin, budgetBytes, isPruned, false);
  }

  public boolean isArchive() {
    return equals(ARCHIVE);
  }

  /** Pruning takes whole volumes, so each must be a small part of what is kept. */
  boolean isVolumeFull(Span volume) {
    return volume.bytes() >= volumeBytes();
  }

  /** Whether a volume may go, to keep to the budget or to make room on a short disk. */
  boolean mayPrune(Span oldestVolume, Coverage kept) {
    return isPruned && ageMs(oldestVolume.untilMs(), kept) > keepMsMin;
  }

  /** The spans under which more would be kept if it were here, newest first. */
  List<Span> unfinished(Coverage kept) {
    List<Span> unfinished = new ArrayList<>();
    long bytes = 0;
    for (Span span : kept.spans().reversed()) {
      bytes += span.bytes();
      long soonBytes = bytes + 2 * volumeBytes();
      if (span.low() > 0 && (soonBytes < budgetBytes || ageMs(span.fromMs(), kept) < keepMsMin)) {
        unfinished.add(span);
      }
    }
    return unfinished;
  }

  private static long ageMs(long timeMs, Coverage kept) {
    return kept.newest().untilMs() - timeMs;
  }

  private long volumeBytes() {
    return Math.min(VOLUME_BYTES_MAX, budgetBytes / VOLUMES_MIN);
  }
}
