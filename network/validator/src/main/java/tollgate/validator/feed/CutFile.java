package tollgate.validator.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.host.Disk;
import tollgate.host.Network;
import tollgate.validator.files.Deflation;
import tollgate.validator.files.FileNames;
import tollgate.validator.files.FramedFile;

/**
 * The cuts of consecutive heights from the one in its name, in deflated chunks. It is sealed with
 * the list of those. Damage is thrown as {@link MalformedException}.
 */
final class CutFile implements AutoCloseable {
  static final FileNames NAMES = new FileNames("feed", 1);
  static final int CHUNK_CUTS_MAX = 1024;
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
      sealed.places.addAll(
          Decoder.whole(
              sealed.file.directory(),
              in -> in.list(CHUNKS_MAX, it -> new Place(it.nat(), it.nat()))));
      return sealed;
    } catch (MalformedException damage) {
      sealed.close();
      throw damage;
    }
  }

  /** Seals what a crash left unsealed, as far as it is whole. */
  static void salvage(Disk disk, long firstHeight) {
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
    torn.file.truncate(offset);
    if (torn.places.isEmpty()) {
      torn.file.delete();
    } else {
      torn.seal();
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
    byte[] plain = Encoder.bytesOf(out -> out.list(cuts, (it, to) -> to.bytes(it)));
    places.add(new Place(file.append(Deflation.pack(plain, deflation)), endHeight() + cuts.size()));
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
    return new Chunk(
        fromHeight,
        Decoder.whole(
            Deflation.unpack(file.read(offset), 0),
            all -> all.list(CHUNK_CUTS_MAX, it -> it.bytes(Network.FRAME_BYTES_MAX))));
  }
}
