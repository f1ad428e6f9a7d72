package tollgate.validator.feed;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;
import tollgate.consensus.Cut;
import tollgate.consensus.WholeCut;
import tollgate.host.Disk;
import tollgate.validator.feed.CutFile.Chunk;
import tollgate.validator.files.FramedFile;
import tollgate.validator.history.Gap;

/**
 * A node's certified cuts with their deployments, for those who follow it. Only the bulk worker
 * uses it. It opens at its first use, and memory holds one number for each file.
 *
 * <p>Whatever it lacks between its floor and its end is a gap, whether that was skipped, damaged,
 * given up for room or never here. An archive's floor is the first height, and any other's is its
 * lowest receipt. A file that shows damage is set aside, and what is whole in it fills the gap
 * first.
 */
final class CutLog {
  private static final System.Logger LOG = System.getLogger(CutLog.class.getName());

  /** Years of files are looked at a few at a time, so that a start does not wait for them. */
  private static final int SURVEY_FILES = 64;

  private final Disk disk;
  private final boolean isArchive;
  private final NavigableSet<Long> firstHeights = new TreeSet<>();
  private final DamagedFiles damaged;
  private final Writer top = new Writer();

  /** One for each stretch of a gap that is being filled, the last used last. */
  private final List<Writer> filling = new ArrayList<>();

  /** By their lowest heights: also those below the floor, since that may sink. */
  private final NavigableMap<Long, Gap> gaps = new TreeMap<>();

  private long floorHeight = 1;

  /** Gaps between these two are yet to be found. */
  private long surveyedHeight = 1;

  private long newestFirstHeight;
  private Chunk lastRead = new Chunk(0, List.of());
  private long finds;
  private boolean isOpen;

  /**
   * What it lacks above its floor.
   *
   * @param gaps those that are known so far, rising
   * @param finds how often a gap has been found or has grown
   * @param isSurveyed whether every file has been looked at
   * @param endHeight the first above all that it has
   */
  record Lacks(List<Gap> gaps, long finds, boolean isSurveyed, long floorHeight, long endHeight) {}

  CutLog(Disk disk, boolean isArchive, Predicate<Cut> isCertified) {
    this.disk = disk;
    this.isArchive = isArchive;
    this.damaged = new DamagedFiles(disk, isCertified);
  }

  /** Adds those of the cuts that lie above all that it has. */
  void append(long fromHeight, List<byte[]> cuts) {
    open();
    if (fromHeight > top.endHeight()) {
      noteGap(top.endHeight(), fromHeight - 1);
      top.moveTo(fromHeight);
    }
    cuts.stream().skip(top.endHeight() - fromHeight).forEach(top::add);
  }

  /** Durably adds those of the cuts that lie in gaps, since their source may then be wiped. */
  void fill(Chunk chunk) {
    take(chunk);
    filling.stream().filter(it -> it.endHeight() == chunk.endHeight()).forEach(Writer::sync);
  }

  /** Returns whether all of the cuts lay in gaps. */
  private boolean take(Chunk chunk) {
    int taken = 0;
    for (long height = chunk.fromHeight(); height < chunk.endHeight(); height++) {
      Map.Entry<Long, Gap> below = gaps.floorEntry(height);
      if (below != null && height <= below.getValue().toHeight()) {
        Gap gap = below.getValue();
        Writer writer = writerAt(height);
        writer.add(chunk.at(height).orElseThrow());
        taken++;
        gaps.remove(gap.fromHeight());
        keepGap(gap.fromHeight(), height - 1);
        if (!keepGap(height + 1, gap.toHeight())) {
          sealFilling(writer::equals);
          LOG.log(
              INFO,
              "filled the cuts that were missing up to height "
                  + height
                  + (wanted().isEmpty() ? "" : ", but some gaps remain"));
        }
      }
    }
    return taken == chunk.cuts().size();
  }

  private Writer writerAt(long height) {
    Writer writer =
        filling.stream().filter(it -> it.endHeight() == height).findFirst().orElseGet(Writer::new);
    writer.moveTo(height);
    filling.remove(writer);
    filling.add(writer);
    if (filling.size() > 2 * GapFiller.PAGES_MAX) {
      filling.removeFirst().seal();
    }
    return writer;
  }

  private void sealFilling(Predicate<Writer> which) {
    filling.stream().filter(which).forEach(Writer::seal);
    filling.removeIf(which);
  }

  private Stream<Writer> writers() {
    return Stream.concat(Stream.of(top), filling.stream());
  }

  Lacks lacks() {
    return new Lacks(
        wanted(), finds, surveyedHeight >= newestFirstHeight, floorHeight, top.endHeight());
  }

  private List<Gap> wanted() {
    return gaps.values().stream()
        .filter(gap -> gap.toHeight() >= floorHeight)
        .map(gap -> new Gap(Math.max(floorHeight, gap.fromHeight()), gap.toHeight()))
        .toList();
  }

  /** Looks at some more files, for gaps and for what fills them. */
  void survey() {
    open();
    findGaps();
    if (!wanted().isEmpty() || damaged.hasUnread()) {
      rescueOn();
    } else if (!isArchive && surveyedHeight >= newestFirstHeight) {
      damaged.deleteAll();
    }
  }

  private void findGaps() {
    for (int i = 0; i < SURVEY_FILES && surveyedHeight < newestFirstHeight; i++) {
      long from = surveyedHeight;
      long end = firstHeights.contains(from) ? endOf(from) : from;
      surveyedHeight = Math.min(keptAbove(from), newestFirstHeight);
      noteGap(end, surveyedHeight - 1);
      if (end > surveyedHeight) {
        // Files of two runs overlap, and the later may be the shorter.
        turnIntoGap(from);
      }
    }
  }

  private void rescueOn() {
    damaged.step(
        this::rescue,
        () -> {
          top.sync();
          sealFilling(_ -> true);
        });
  }

  /** As {@link #take}. A file that was set aside may also reach above all the others. */
  private boolean rescue(Chunk chunk) {
    long end = top.endHeight();
    if (!chunk.cuts().isEmpty()) {
      append(chunk.fromHeight(), chunk.cuts());
    }
    int below = Math.clamp(end - chunk.fromHeight(), 0, chunk.cuts().size());
    return take(new Chunk(chunk.fromHeight(), chunk.cuts().subList(0, below)));
  }

  /** Of its files. */
  List<Long> firstHeights() {
    open();
    return List.copyOf(firstHeights);
  }

  /** Reads the chunk with a height from the disk, and returns where that file's next one begins. */
  Optional<Long> verify(long height) {
    return inFileWith(
        height,
        file -> file.chunkWith(height).map(Chunk::endHeight).filter(it -> it < file.endHeight()));
  }

  void sync() {
    writers().forEach(Writer::sync);
  }

  /** See {@link tollgate.consensus.Ordering#readCuts}. */
  List<byte[]> read(long fromHeight, long toHeight) {
    open();
    return WholeCut.batch(
        fromHeight,
        toHeight,
        height ->
            writers()
                .flatMap(it -> it.unwritten.at(height).stream())
                .findFirst()
                .or(() -> lastRead.at(height))
                .or(() -> load(height)));
  }

  /** Where its cuts begin again above a height that it lacks. */
  long keptAbove(long height) {
    open();
    return Objects.requireNonNullElse(firstHeights.higher(height), top.unwritten.fromHeight());
  }

  /** Where its next file begins. */
  Optional<Long> firstAbove(long height) {
    open();
    return Optional.ofNullable(firstHeights.higher(height));
  }

  /** The first height above all that it has. */
  long endHeight() {
    open();
    return top.endHeight();
  }

  /** Deletes its oldest file, even if that is still being written. */
  void dropOldest() {
    open();
    damaged.deleteAll();
    sealFilling(_ -> true);
    if (firstHeights.size() == 1) {
      top.seal();
    }
    if (!firstHeights.isEmpty()) {
      deleteOldest();
      finds++;
    }
  }

  /** Moves its floor, up or down. */
  void keepFrom(long height) {
    open();
    long floor = Math.max(1, height);
    finds += floor < floorHeight ? 1 : 0;
    floorHeight = floor;
    sealFilling(it -> it.endHeight() <= height);
    while (firstHeights.size() > 1
        && Objects.requireNonNull(firstHeights.higher(firstHeights.first())) <= height) {
      deleteOldest();
    }
  }

  private void deleteOldest() {
    long first = firstHeights.removeFirst();
    disk.delete(CutFile.NAMES.of(first));
    long next = keptAbove(first);
    gaps.headMap(next).clear();
    keepGap(1, next - 1);
    surveyedHeight = Math.max(surveyedHeight, next);
  }

  private void open() {
    if (!isOpen) {
      isOpen = true;
      damaged.open();
      List<Long> sealed = CutFile.NAMES.sealed(disk);
      for (long first : CutFile.NAMES.unsealed(disk)) {
        // A restore may lay two copies of a file together, and sealing one would replace the other.
        if (sealed.contains(first) || !CutFile.salvage(disk, first)) {
          setAside(CutFile.NAMES.of(first) + FramedFile.UNSEALED);
        }
      }
      firstHeights.addAll(CutFile.NAMES.sealed(disk));
      newestFirstHeight = firstHeights.isEmpty() ? 0 : firstHeights.last();
      top.moveTo(firstHeights.isEmpty() ? 1 : endOf(newestFirstHeight));
    }
  }

  private void noteGap(long fromHeight, long toHeight) {
    if (!keepGap(fromHeight, toHeight)) {
      return;
    }
    finds++;
    damaged.onNewGap();
    if (isArchive) {
      LOG.log(
          WARNING,
          "this archive lacks the cuts at heights %d to %d, and asks its sources for them"
              .formatted(fromHeight, toHeight));
    }
  }

  /** Returns whether there is any such height. */
  private boolean keepGap(long fromHeight, long toHeight) {
    if (fromHeight <= toHeight) {
      gaps.put(fromHeight, new Gap(fromHeight, toHeight));
    }
    return fromHeight <= toHeight;
  }

  /** A file that cannot be opened holds nothing. */
  private long endOf(long first) {
    return inFile(first, file -> Optional.of(file.endHeight())).orElse(first);
  }

  private Optional<byte[]> load(long height) {
    lastRead = inFileWith(height, file -> file.chunkWith(height)).orElse(lastRead);
    return lastRead.at(height);
  }

  private <T> Optional<T> inFileWith(long height, Function<CutFile, Optional<T>> read) {
    return Optional.ofNullable(firstHeights.floor(height)).flatMap(first -> inFile(first, read));
  }

  /** Gives nothing if the file shows damage. */
  private <T> Optional<T> inFile(long first, Function<CutFile, Optional<T>> read) {
    try {
      for (Writer writer : writers().toList()) {
        if (writer.file != null && writer.file.firstHeight() == first) {
          return read.apply(writer.file);
        }
      }
      try (CutFile file = CutFile.openSealed(disk, first)) {
        return read.apply(file);
      }
    } catch (MalformedException damage) {
      LOG.log(WARNING, "some cuts cannot be served: " + damage.getMessage());
      turnIntoGap(first);
      return Optional.empty();
    }
  }

  private void turnIntoGap(long first) {
    top.seal();
    sealFilling(_ -> true);
    setAside(CutFile.NAMES.of(first));
    firstHeights.remove(first);
    // What the survey has yet to reach is left to it.
    long end =
        first < newestFirstHeight && surveyedHeight < newestFirstHeight
            ? Math.min(keptAbove(first), surveyedHeight)
            : keptAbove(first);
    if (first < end) {
      gaps.subMap(first, end).clear();
      noteGap(first, end - 1);
    }
  }

  private void setAside(String name) {
    LOG.log(WARNING, name + " is set aside as " + damaged.add(name));
  }

  /** Puts consecutive cuts into files. */
  private final class Writer {
    private @Nullable CutFile file;
    private Chunk unwritten = new Chunk(0, new ArrayList<>());
    private long unwrittenBytes;

    long endHeight() {
      return unwritten.endHeight();
    }

    void moveTo(long height) {
      if (height != endHeight()) {
        seal();
        unwritten = new Chunk(height, new ArrayList<>());
      }
    }

    void add(byte[] cut) {
      unwritten.cuts().add(cut);
      unwrittenBytes += cut.length;
      if (unwrittenBytes >= CutFile.CHUNK_BYTES
          || unwritten.cuts().size() == CutFile.CHUNK_CUTS_MAX) {
        flush();
      }
    }

    void sync() {
      flush();
      if (file != null) {
        file.sync();
        disk.syncNames();
      }
    }

    void seal() {
      flush();
      if (file != null) {
        file.seal();
        file = null;
      }
    }

    private void flush() {
      if (unwritten.cuts().isEmpty()) {
        return;
      }
      CutFile into = file == null ? CutFile.create(disk, unwritten.fromHeight()) : file;
      file = into;
      firstHeights.add(into.firstHeight());
      // Compression is worth its time only for what is kept long.
      into.append(unwritten.cuts(), isArchive ? Deflater.BEST_SPEED : Deflater.NO_COMPRESSION);
      unwritten = new Chunk(endHeight(), new ArrayList<>());
      unwrittenBytes = 0;
      if (into.isFull()) {
        seal();
      }
    }
  }
}
