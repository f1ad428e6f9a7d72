package tollgate.validator.feed;

import static java.lang.System.Logger.Level.WARNING;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.consensus.WholeCut;
import tollgate.host.Disk;
import tollgate.host.Network;
import tollgate.validator.files.Deflation;
import tollgate.validator.files.FileNames;
import tollgate.validator.files.FramedFile;

/**
 * A follower's certified cuts with their deployments, for those who follow it. Only the bulk worker
 * uses it. It opens at its first use.
 *
 * <p>A file holds consecutive heights from the one in its name, in deflated chunks, and is sealed
 * with the list of those. So memory holds one number for each file.
 */
final class CutLog {
  private static final System.Logger LOG = System.getLogger(CutLog.class.getName());
  private static final FileNames NAMES = new FileNames("feed", 1);
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int CHUNK_CUTS_MAX = 1024;
  private static final int FILE_CHUNKS_MAX = 512;
  private static final long FILE_BYTES = 32 << 20;

  /** Where a chunk lies in its file, and the height after its last. */
  private record Place(long offset, long endHeight) {}

  private record Chunk(long fromHeight, List<byte[]> cuts) {
    long endHeight() {
      return fromHeight + cuts.size();
    }

    Optional<byte[]> at(long height) {
      return height >= fromHeight && height < endHeight()
          ? Optional.of(cuts.get((int) (height - fromHeight)))
          : Optional.empty();
    }
  }

  private final Disk disk;
  private final int level;
  private final NavigableSet<Long> firstHeights = new TreeSet<>();
  private final List<Place> places = new ArrayList<>();
  private @Nullable FramedFile current;
  private Chunk unwritten = new Chunk(0, new ArrayList<>());
  private long unwrittenBytes;
  private Chunk lastRead = new Chunk(0, List.of());
  private boolean isOpen;

  /** Compression is worth its time only for what is kept long. */
  CutLog(Disk disk, boolean isCompressed) {
    this.disk = disk;
    this.level = isCompressed ? Deflater.BEST_SPEED : Deflater.NO_COMPRESSION;
  }

  /** Adds those of the cuts that lie above all that it has. */
  void append(long fromHeight, List<byte[]> cuts) {
    open();
    if (fromHeight > unwritten.endHeight()) {
      if (level != Deflater.NO_COMPRESSION && fromHeight > 1) {
        LOG.log(
            WARNING,
            "no source had the cuts at heights %d to %d, so this archive lacks their deployments, and a replay needs another for them"
                .formatted(Math.max(1, unwritten.endHeight()), fromHeight - 1));
      }
      flush();
      seal();
      unwritten = new Chunk(fromHeight, new ArrayList<>());
    }
    for (long i = unwritten.endHeight() - fromHeight; i < cuts.size(); i++) {
      byte[] cut = cuts.get((int) i);
      unwritten.cuts().add(cut);
      unwrittenBytes += cut.length;
      if (unwrittenBytes >= CHUNK_BYTES || unwritten.cuts().size() == CHUNK_CUTS_MAX) {
        flush();
      }
    }
  }

  void sync() {
    flush();
    if (current != null) {
      current.sync();
      disk.syncNames();
    }
  }

  /** See {@link Ordering#readCuts}. */
  List<byte[]> read(long fromHeight, long toHeight) {
    open();
    return WholeCut.batch(
        fromHeight,
        toHeight,
        height -> unwritten.at(height).or(() -> lastRead.at(height)).or(() -> load(height)));
  }

  void pruneBelow(long height) {
    open();
    while (firstHeights.size() > 1
        && Objects.requireNonNull(firstHeights.higher(firstHeights.first())) <= height) {
      disk.delete(NAMES.of(firstHeights.removeFirst()));
    }
  }

  /** What a crash left unsealed is sealed as far as it is whole. */
  private void open() {
    if (isOpen) {
      return;
    }
    isOpen = true;
    for (long first : NAMES.unsealed(disk)) {
      FramedFile torn = FramedFile.replaceable(disk, NAMES.of(first) + FramedFile.UNSEALED);
      torn.settle();
      torn.truncate(scan(torn, first));
      if (places.isEmpty()) {
        torn.delete();
      } else {
        current = torn;
        seal();
      }
    }
    firstHeights.addAll(NAMES.sealed(disk));
    if (!firstHeights.isEmpty()) {
      long first = firstHeights.last();
      long end = inFile(first, (_, all) -> all.getLast().endHeight()).orElse(first + 1);
      unwritten = new Chunk(end, new ArrayList<>());
    }
  }

  /** Notes the places of a file's whole chunks, and returns where they end. */
  private long scan(FramedFile file, long firstHeight) {
    long offset = 0;
    try {
      for (long height = firstHeight; offset < file.size(); offset = file.endOf(offset)) {
        height = chunkAt(file, offset, height).endHeight();
        places.add(new Place(offset, height));
      }
    } catch (MalformedException _) {
      // The rest is torn, or is a directory.
    }
    return offset;
  }

  private void flush() {
    if (unwritten.cuts().isEmpty()) {
      return;
    }
    FramedFile file = current;
    if (file == null) {
      firstHeights.add(unwritten.fromHeight());
      file = FramedFile.replaceable(disk, NAMES.of(unwritten.fromHeight()) + FramedFile.UNSEALED);
      current = file;
    }
    byte[] plain = Encoder.bytesOf(out -> out.list(unwritten.cuts(), (it, to) -> to.bytes(it)));
    places.add(new Place(file.append(Deflation.pack(plain, level)), unwritten.endHeight()));
    unwritten = new Chunk(unwritten.endHeight(), new ArrayList<>());
    unwrittenBytes = 0;
    if (file.size() >= FILE_BYTES || places.size() == FILE_CHUNKS_MAX) {
      seal();
    }
  }

  private void seal() {
    if (current != null) {
      current.seal(
          new Encoder().list(places, (it, to) -> to.nat(it.offset).nat(it.endHeight)).toArray());
      current = null;
      places.clear();
    }
  }

  private Optional<byte[]> load(long height) {
    Long first = firstHeights.floor(height);
    if (first == null) {
      return Optional.empty();
    }
    return inFile(
            first,
            (file, all) -> {
              long from = first;
              for (Place place : all) {
                if (height < place.endHeight()) {
                  lastRead = chunkAt(file, place.offset(), from);
                  break;
                }
                from = place.endHeight();
              }
              return lastRead;
            })
        .flatMap(chunk -> chunk.at(height));
  }

  /** Damage costs only its own cuts, which a follower then asks another source for. */
  private <T> Optional<T> inFile(long first, BiFunction<FramedFile, List<Place>, T> read) {
    try {
      if (current != null && first == firstHeights.last()) {
        return Optional.of(read.apply(current, places));
      }
      try (FramedFile file = FramedFile.replaceable(disk, NAMES.of(first))) {
        List<Place> all =
            Decoder.whole(
                file.directory(),
                in -> in.list(FILE_CHUNKS_MAX, it -> new Place(it.nat(), it.nat())));
        return Optional.of(read.apply(file, all));
      }
    } catch (MalformedException damage) {
      LOG.log(WARNING, "some cuts cannot be served: " + damage.getMessage());
      return Optional.empty();
    }
  }

  private static Chunk chunkAt(FramedFile file, long offset, long fromHeight) {
    return new Chunk(
        fromHeight,
        Decoder.whole(
            Deflation.unpack(file.read(offset), 0),
            all -> all.list(CHUNK_CUTS_MAX, it -> it.bytes(Network.FRAME_BYTES_MAX))));
  }
}
