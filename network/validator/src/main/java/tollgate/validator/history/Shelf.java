package tollgate.validator.history;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Invariant;
import tollgate.codec.MalformedException;
import tollgate.host.Disk;
import tollgate.validator.files.FileNames;

/** The volumes on a disk, which never overlap. Only the bulk worker may use it. */
final class Shelf {
  private static final System.Logger LOG = System.getLogger(Shelf.class.getName());
  private static final FileNames NAMES = new FileNames("history", 1);

  /** One for new heights, and one for heights that come from peers. */
  private static final int UNSEALED_MAX = 2;

  private final Disk disk;
  private final Retention retention;
  private final long salt;
  private final NavigableMap<Long, Volume> byLowHeight = new TreeMap<>();
  private final List<Volume> unsealed = new ArrayList<>();
  private long nextSerial;
  private long bytes;

  /** The newest run of volumes, less the last, which alone changes at every height. */
  private @Nullable Span underTop;

  Shelf(Disk disk, Retention retention, long salt) {
    this.disk = disk;
    this.retention = retention;
    this.salt = salt;
  }

  void open() {
    for (long serial : NAMES.sealed(disk)) {
      nextSerial = serial + 1;
      try {
        takeUp(Volume.openSealed(disk, NAMES.of(serial)));
      } catch (MalformedException damage) {
        LOG.log(WARNING, "{0}; peers will replace it", damage.getMessage());
        disk.delete(NAMES.of(serial));
      }
    }
    for (long serial : NAMES.unsealed(disk)) {
      nextSerial = Math.max(nextSerial, serial + 1);
      takeUp(Volume.openUnsealed(disk, NAMES.of(serial), salt));
    }
  }

  /** The newest run of heights that has no gap. */
  Span span() {
    if (byLowHeight.isEmpty()) {
      return Span.NONE;
    }
    Span top = byLowHeight.lastEntry().getValue().span();
    if (underTop == null) {
      underTop = runBelow(top.low());
    }
    return underTop.isEmpty() ? top : top.with(underTop);
  }

  /** The volumes of {@link #span}, rising. */
  List<Volume> volumes() {
    return List.copyOf(byLowHeight.tailMap(span().low()).values());
  }

  boolean holds(long height) {
    Map.Entry<Long, Volume> floor = byLowHeight.floorEntry(height);
    return floor != null && floor.getValue().span().holds(height);
  }

  /** Reads a height that the shelf {@link #holds}. */
  CutRecord read(long height, boolean withReceipts) {
    Volume volume = Objects.requireNonNull(byLowHeight.floorEntry(height)).getValue();
    return read(volume, _ -> volume.read(height, withReceipts));
  }

  /** Reads from a volume. If it is damaged it is dropped, and the exception goes on. */
  <T> T read(Volume volume, Function<Volume, T> query) {
    try {
      return query.apply(volume);
    } catch (MalformedException damage) {
      LOG.log(WARNING, "{0}; peers will replace it", damage.getMessage());
      drop(volume);
      throw damage;
    }
  }

  /** Adds a certified record, unless its height is already here. */
  void add(CutRecord record) {
    if (holds(record.height())) {
      return;
    }
    Volume volume = growableAt(record.height());
    Span before = volume.span();
    volume.add(record);
    bytes += volume.span().bytes() - before.bytes();
    if (before.low() != volume.span().low() || byLowHeight.lastEntry().getValue() != volume) {
      byLowHeight.remove(before.low());
      byLowHeight.put(volume.span().low(), volume);
      underTop = null;
    }
    if (retention.isVolumeFull(volume.span())) {
      seal(volume);
    }
    prune();
  }

  void sync() {
    unsealed.forEach(Volume::sync);
    disk.syncNames();
  }

  private Volume growableAt(long height) {
    for (Volume volume : unsealed) {
      if (volume.span().touches(height)) {
        return volume;
      }
    }
    if (unsealed.size() >= UNSEALED_MAX) {
      seal(unsealed.getFirst());
    }
    unsealed.add(Volume.openUnsealed(disk, NAMES.of(nextSerial++), salt));
    return unsealed.getLast();
  }

  private void seal(Volume volume) {
    volume.seal();
    unsealed.remove(volume);
  }

  private void prune() {
    long nowMs = byLowHeight.lastEntry().getValue().span().untilMs();
    while (byLowHeight.size() > 1) {
      Volume oldest = byLowHeight.firstEntry().getValue();
      if (bytes <= retention.bytesMax() && nowMs - oldest.span().untilMs() <= retention.keepMs()) {
        return;
      }
      drop(oldest);
    }
  }

  private Span runBelow(long height) {
    Span run = Span.NONE;
    for (Volume volume : byLowHeight.headMap(height, false).descendingMap().values()) {
      if (volume.span().high() != (run.isEmpty() ? height : run.low()) - 1) {
        break;
      }
      run = run.isEmpty() ? volume.span() : run.with(volume.span());
    }
    return run;
  }

  /** A power cut may bring back a deleted volume, beside the one that replaced it. */
  private void takeUp(Volume volume) {
    Span span = volume.span();
    Map.Entry<Long, Volume> floor = byLowHeight.floorEntry(span.high());
    if (span.isEmpty() || (floor != null && floor.getValue().span().high() >= span.low())) {
      volume.delete();
      return;
    }
    byLowHeight.put(span.low(), volume);
    bytes += span.bytes();
    if (!volume.isSealed()) {
      unsealed.add(volume);
    }
  }

  private void drop(Volume volume) {
    Invariant.check(byLowHeight.remove(volume.span().low(), volume), "a volume is on its shelf");
    unsealed.remove(volume);
    bytes -= volume.span().bytes();
    underTop = null;
    volume.delete();
  }
}
