package tollgate.validator.history;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;
import tollgate.host.Disk;
import tollgate.validator.files.FramedFile;

/** The volumes on a disk, which never overlap. Only the bulk worker may use it. */
final class Shelf {
  private static final System.Logger LOG = System.getLogger(Shelf.class.getName());

  /** One for new heights, and one for heights that come from peers. */
  private static final int UNSEALED_MAX = 2;

  /** Each takes 4 KiB, and an archive has any number of volumes. */
  private static final int DIRECTORIES_CACHED_MAX = 2_048;

  private final Recent<Long, int[]> bucketOffsets = new Recent<>(DIRECTORIES_CACHED_MAX);
  private final Disk disk;
  private final Retention retention;

  private final NavigableMap<Long, Volume> byLowHeight = new TreeMap<>();
  private final List<Volume> unsealed = new ArrayList<>();
  private final Queue<Wreck> unread = new ArrayDeque<>();
  private final Catalogs catalogs;
  final SettledMark settled;
  private long salt;
  private long nextSerial;
  private Coverage coverage = Coverage.NONE;
  private volatile long prunedHeight = -1;
  private int losses;

  private volatile boolean packs;
  private volatile Predicate<Votes> isCertificate = _ -> false;
  private volatile long heldFromHeight = Long.MAX_VALUE;

  Shelf(Disk disk, Retention retention, long salt) {
    this.disk = disk;
    this.retention = retention;
    this.salt = salt;
    this.settled = new SettledMark(disk);
    this.catalogs = new Catalogs(disk, this::dropDamaged);
  }

  void open() {
    settled.open();
    List<Wreck> damaged = new ArrayList<>(Wreck.unreadOn(disk));
    List<Wreck> spare = new ArrayList<>();
    List<Long> sealed = Volume.NAMES.sealed(disk);
    for (long serial : sealed) {
      nextSerial = serial + 1;
      try {
        Volume volume = Volume.openSealed(disk, serial, bucketOffsets);
        // Only indexes with one salt can be merged.
        salt = volume.salt();
        takeUp(volume, spare);
      } catch (MalformedException damage) {
        warnOf(damage);
        damaged.add(new Wreck(disk, Volume.NAMES.of(serial)));
      }
    }
    for (long serial : Volume.NAMES.unsealed(disk)) {
      nextSerial = Math.max(nextSerial, serial + 1);
      try {
        Volume volume = Volume.openUnsealed(disk, serial, salt, bucketOffsets);
        if (sealed.contains(serial)) {
          // A restore has laid two runs' files together. Sealing this would replace the other.
          spare.add(volume.abandon());
        } else {
          takeUp(volume, spare);
        }
      } catch (MalformedException damage) {
        warnOf(damage);
        damaged.add(new Wreck(disk, Volume.NAMES.of(serial) + FramedFile.UNSEALED));
      }
    }
    catalogs.open(byLowHeight.values().stream().filter(Volume::isSealed).toList());
    damaged.forEach(wreck -> salvage(wreck, retention.isArchive()));
    spare.forEach(wreck -> salvage(wreck, /* isKept= */ false));
    // A process that was killed may have left names unsynced.
    disk.syncNames();
  }

  Coverage coverage() {
    return coverage;
  }

  /** The greatest height that this run has pruned, or -1. Any thread may ask. */
  long prunedHeight() {
    return prunedHeight;
  }

  /** How many volumes this run has found damaged, since it opened them. */
  int losses() {
    return losses;
  }

  /** How many files wait to be read again, since the disk failed a read of them. */
  int unreadCount() {
    return unread.size();
  }

  /** Takes from the one that has waited longest whatever can be read now, and is lacking. */
  void readAgain() {
    if (!unread.isEmpty()) {
      salvage(unread.remove(), retention.isArchive());
    }
  }

  /** The volumes that may have a receipt with this id or topic, rising. */
  List<Volume> volumesWith(Hash key) {
    return Stream.concat(catalogs.volumesWith(key), unsealed.stream())
        .sorted(Comparator.comparingLong(volume -> volume.span().low()))
        .toList();
  }

  List<Volume> volumes() {
    return List.copyOf(byLowHeight.values());
  }

  boolean has(Volume volume) {
    return volume.equals(byLowHeight.get(volume.span().low()));
  }

  boolean holds(long height) {
    Map.Entry<Long, Volume> floor = byLowHeight.floorEntry(height);
    return floor != null && floor.getValue().span().holds(height);
  }

  /** Reads a height that the shelf {@link #holds}. */
  CutRecord read(long height, boolean withReceipts) {
    return read(volumeAt(height), volume -> volume.read(height, withReceipts));
  }

  /** See {@link Volume#copy}. */
  void copy(long height, Encoder out) {
    Encoder _ = read(volumeAt(height), volume -> volume.copy(height, out));
  }

  long sizeOf(long height) {
    return read(volumeAt(height), volume -> volume.sizeOf(height));
  }

  private Volume volumeAt(long height) {
    return Objects.requireNonNull(byLowHeight.floorEntry(height)).getValue();
  }

  /** A span, less the heights at its top whose certificate lies in a gap. */
  Optional<Span> provablePartOf(Span span) {
    long high = span.high();
    while (high < coverage.newest().low()
        && span.holds(high)
        && read(high, false).votes() == null) {
      high--;
    }
    return span.holds(high)
        ? Optional.of(
            new Span(span.low(), high, span.fromMs(), span.untilMs(), span.below(), span.bytes()))
        : Optional.empty();
  }

  /**
   * Reads from a volume. If it is damaged, what is whole in it is moved, and the exception goes on.
   */
  <T> T read(Volume volume, Function<Volume, T> query) {
    try {
      return query.apply(volume);
    } catch (MalformedException damage) {
      dropDamaged(volume, damage);
      throw damage;
    }
  }

  /** Says whose certificates prove what is found in a damaged file. Any thread may call this. */
  void trust(Committee committee) {
    isCertificate = votes -> committee.certify(votes).isPresent();
  }

  /** Any thread may call this. */
  void compress() {
    packs = true;
  }

  /** Any thread may call this. */
  void holdFrom(long height) {
    heldFromHeight = height;
  }

  /** Adds a certified record, unless its height is already here. */
  void add(CutRecord record) {
    if (holds(record.height())) {
      return;
    }
    Volume volume = growableAt(record.height());
    grow(volume, record);
    if (retention.isVolumeFull(volume.span())) {
      seal(volume);
    }
    if (coverage.spans().size() == 1 && coverage.low() == 0) {
      settled.clear();
    }
    while (coverage.bytes() > retention.budgetBytes() && mayDropOldest()) {
      dropOldest();
    }
    catalogs.advance(record.receipts().size());
  }

  void sync() {
    unsealed.forEach(Volume::sync);
    disk.syncNames();
  }

  private void grow(Volume volume, CutRecord record) {
    byLowHeight.remove(volume.span().low());
    coverage = coverage.with(volume.add(record, packs));
    byLowHeight.put(volume.span().low(), volume);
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
    unsealed.add(Volume.openUnsealed(disk, nextSerial++, salt, bucketOffsets));
    return unsealed.getLast();
  }

  private void seal(Volume volume) {
    volume.seal();
    unsealed.remove(volume);
    catalogs.onSealed(volume);
  }

  /** Deletes the oldest volume, unless it is still promised or held. */
  void dropOldest() {
    if (mayDropOldest()) {
      Volume oldest = byLowHeight.firstEntry().getValue();
      prunedHeight = Math.max(prunedHeight, oldest.span().high());
      settled.raiseTo(prunedHeight);
      takeOff(oldest);
      oldest.delete();
    }
  }

  private boolean mayDropOldest() {
    if (byLowHeight.size() <= 1) {
      return false;
    }
    Span oldest = byLowHeight.firstEntry().getValue().span();
    return oldest.high() < heldFromHeight && retention.mayPrune(oldest, coverage);
  }

  /** A power cut may bring back a deleted volume, beside the one that replaced it. */
  private void takeUp(Volume volume, List<Wreck> spare) {
    Span span = volume.span();
    Map.Entry<Long, Volume> floor = byLowHeight.floorEntry(span.high());
    if (span.isEmpty() || (floor != null && floor.getValue().span().high() >= span.low())) {
      spare.add(volume.abandon());
      return;
    }
    byLowHeight.put(span.low(), volume);
    coverage = coverage.with(span);
    if (!volume.isSealed()) {
      unsealed.add(volume);
    }
  }

  private void dropDamaged(Volume volume, MalformedException damage) {
    warnOf(damage);
    losses++;
    takeOff(volume);
    salvage(volume.abandon(), retention.isArchive());
  }

  private static void warnOf(MalformedException damage) {
    LOG.log(
        WARNING,
        "{0}; its whole heights stay, and peers will replace the rest",
        damage.getMessage());
  }

  /** Each run of heights that we lack gets a volume, which is durable before the wreck goes. */
  private void salvage(Wreck wreck, boolean isKept) {
    List<Volume> runs = new ArrayList<>();
    Wreck.Condition condition =
        wreck.forEachRecord(
            coverage.spans().stream().map(Span::below).toList(),
            isCertificate,
            record -> {
              if (!holds(record.height())) {
                if (runs.isEmpty() || !runs.getLast().span().touches(record.height())) {
                  runs.add(Volume.openUnsealed(disk, nextSerial++, salt, bucketOffsets));
                }
                grow(runs.getLast(), record);
              }
            });
    runs.forEach(this::seal);
    if (condition == Wreck.Condition.UNREAD) {
      unread.add(wreck.putOff());
    } else if (isKept && condition == Wreck.Condition.DAMAGED) {
      wreck.setAside();
    } else {
      wreck.delete();
    }
  }

  private void takeOff(Volume volume) {
    Invariant.check(byLowHeight.remove(volume.span().low(), volume), "a volume is on its shelf");
    unsealed.remove(volume);
    catalogs.onDropped(volume);
    coverage = Coverage.NONE;
    byLowHeight.values().forEach(left -> coverage = coverage.with(left.span()));
  }
}
