package tollgate.validator.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.consensus.Cut;
import tollgate.consensus.WholeCut;
import tollgate.host.Disk;
import tollgate.host.Network;
import tollgate.validator.files.Deflation;
import tollgate.validator.files.FileNames;
import tollgate.validator.files.FramedFile;
import tollgate.validator.files.Salvage;

/**
 * The cuts of consecutive heights from the one in its name, in deflated chunks. It is sealed with
 * the list of those. Damage is thrown as {@link MalformedException}.
 */
final class CutFile implements AutoCloseable {
  static final FileNames NAMES = new FileNames("feed", 1);
  static final int CHUNK_CUTS_MAX = 1024;

  /** A chunk ends with the cut that passes this. */
  static final int CHUNK_BYTES = 256 << 10;

  private static final int CHUNK_BYTES_MAX = CHUNK_BYTES + Network.FRAME_BYTES_MAX;
  private static final int CHUNKS_MAX = 512;
  private static final long FULL_BYTES = 32 << 20;

  record Chunk(long fromHeight, List<byte[]> cuts) {
    long endHeight() {
      return fromHeight + cuts.size();
    }

    Optional<byte[]> at(long height) {
      return height >= fromHeight && height < endHeight()
          ? Optional.of(cuts.get((int) (height - fromHeight)))
          : Optional.empty();
    }
  }

  /** Where a chunk lies, and the height after its last. */
  private record Place(long offset, long endHeight) {}

  private final FramedFile file;
  private final long firstHeight;
  private final List<Place> places = new ArrayList<>();

  private CutFile(Disk disk, long firstHeight, String suffix) {
    this.file = FramedFile.replaceable(disk, NAMES.of(firstHeight) + suffix);
    this.firstHeight = firstHeight;
  }

  static CutFile create(Disk disk, long firstHeight) {
    return new CutFile(disk, firstHeight, FramedFile.UNSEALED);
  }

  static CutFile openSealed(Disk disk, long firstHeight) {
    CutFile sealed = new CutFile(disk, firstHeight, "");
    try {
      sealed.places.addAll(placesIn(sealed.file));
      return sealed;
    } catch (MalformedException damage) {
      sealed.close();
      throw damage;
    }
  }

  /**
   * Seals what a crash left unsealed, as far as it is whole. Returns false, and leaves it, if whole
   * chunks may lie beyond that.
   */
  static boolean salvage(Disk disk, long firstHeight) {
    CutFile torn = create(disk, firstHeight);
    torn.file.settle();
    long offset = 0;
    try {
      for (; offset < torn.file.size(); offset = torn.file.endOf(offset)) {
        torn.places.add(new Place(offset, torn.read(offset, torn.endHeight()).endHeight()));
      }
    } catch (MalformedException _) {
      // The rest is torn, or is a directory.
    }
    boolean hasMore =
        Salvage.framesOf(torn.file, offset, new TreeSet<>(), CHUNK_BYTES_MAX).stream()
            .anyMatch(it -> chunkAt(torn.file, it.offset()).isPresent());
    if (hasMore || torn.file.hasFailedRead()) {
      torn.close();
      return false;
    }
    torn.file.truncate(offset);
    if (torn.places.isEmpty()) {
      torn.file.delete();
    } else {
      torn.seal();
    }
    return true;
  }

  /**
   * Offers each whole chunk of a damaged file. Returns whether all were whole, and were taken.
   *
   * @param isCertified for those that lie past damage
   */
  static boolean rescue(Disk disk, String name, Predicate<Cut> isCertified, Predicate<Chunk> take) {
    try (FramedFile file = FramedFile.replaceable(disk, name)) {
      NavigableSet<Long> listed = offsetsIn(file);
      Set<Long> left = new TreeSet<>(listed);
      long takenUntil = 0;
      for (Salvage.Frame frame : Salvage.framesOf(file, 0, listed, CHUNK_BYTES_MAX)) {
        Optional<Chunk> chunk =
            chunkAt(file, frame.offset())
                .map(it -> frame.isSure() ? it : certifiedPartOf(it, isCertified));
        if (chunk.filter(take).isPresent() && frame.isSure()) {
          left.remove(frame.offset());
          takenUntil = frame.offset() == takenUntil ? file.endOf(takenUntil) : takenUntil;
        }
      }
      return (listed.isEmpty() ? takenUntil == file.size() : left.isEmpty())
          && !file.hasFailedRead();
    }
  }

  long firstHeight() {
    return firstHeight;
  }

  /** The height after its last. */
  long endHeight() {
    return places.isEmpty() ? firstHeight : places.getLast().endHeight();
  }

  boolean isFull() {
    return file.size() >= FULL_BYTES || places.size() == CHUNKS_MAX;
  }

  void append(List<byte[]> cuts, int deflation) {
    List<byte[]> list = new ArrayList<>(List.of(Encoder.bytesOf(out -> out.nat(cuts.size()))));
    for (byte[] cut : cuts) {
      list.add(Encoder.bytesOf(out -> out.nat(cut.length)));
      list.add(cut);
    }
    long offset = file.appendAll(1, (out, _) -> Deflation.pack(list, deflation, out))[0];
    places.add(new Place(offset, endHeight() + cuts.size()));
  }

  /** The chunk with a height that is not below the first. */
  Optional<Chunk> chunkWith(long height) {
    long from = firstHeight;
    for (Place place : places) {
      if (height < place.endHeight()) {
        return Optional.of(read(place.offset(), from));
      }
      from = place.endHeight();
    }
    return Optional.empty();
  }

  void sync() {
    file.sync();
  }

  void seal() {
    file.seal(
        new Encoder().list(places, (it, to) -> to.nat(it.offset).nat(it.endHeight)).toArray());
  }

  @Override
  public void close() {
    file.close();
  }

  private Chunk read(long offset, long fromHeight) {
    return new Chunk(fromHeight, cutsAt(file, offset));
  }

  /** By the directory, if it has a whole one. */
  private static NavigableSet<Long> offsetsIn(FramedFile file) {
    try {
      return new TreeSet<>(placesIn(file).stream().map(Place::offset).toList());
    } catch (MalformedException _) {
      return new TreeSet<>();
    }
  }

  /** Its first cuts, as far as each is certified or is the parent of one that is. */
  private static Chunk certifiedPartOf(Chunk chunk, Predicate<Cut> isCertified) {
    int count = chunk.cuts().size();
    Cut.Link wanted = null;
    try {
      for (int i = count - 1; i >= 0; i--) {
        Cut cut = WholeCut.fromBytes(chunk.cuts().get(i)).cut();
        if (cut.height() == chunk.fromHeight() + i
            && (cut.link().equals(wanted) || isCertified.test(cut))) {
          wanted = cut.parent();
        } else {
          count = i;
        }
      }
    } catch (MalformedException _) {
      count = 0;
    }
    return new Chunk(chunk.fromHeight(), chunk.cuts().subList(0, count));
  }

  /** A whole one, at the height that its first cut names. */
  private static Optional<Chunk> chunkAt(FramedFile file, long offset) {
    try {
      List<byte[]> cuts = cutsAt(file, offset);
      return cuts.stream()
          .findFirst()
          .map(first -> new Chunk(WholeCut.fromBytes(first).cut().height(), cuts));
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }

  private static List<Place> placesIn(FramedFile file) {
    return Decoder.whole(
        file.directory(), in -> in.list(CHUNKS_MAX, it -> new Place(it.nat(), it.nat())));
  }

  private static List<byte[]> cutsAt(FramedFile file, long offset) {
    return Decoder.whole(
        Deflation.unpack(file.read(offset), 0),
        all -> all.list(CHUNK_CUTS_MAX, it -> it.bytes(Network.FRAME_BYTES_MAX)));
  }
}
