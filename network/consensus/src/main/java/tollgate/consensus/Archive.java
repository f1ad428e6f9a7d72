package tollgate.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.host.Disk;
import tollgate.host.Log;

/**
 * An unbroken run of final cuts with their blocks, for replay after a restart and for peers that
 * have fallen behind. Each takes two records, so that a cut can be read without its blocks.
 */
final class Archive {
  private static final long SEGMENT_BYTES = 8 << 20;
  private static final int CUT = 1;
  private static final int BLOCKS = 2;

  /** Where a height lies. Any thread may read from it. */
  record Place(long height, Cut.Link link, long cutPosition, long blocksPosition) {
    long view() {
      return link.view();
    }
  }

  private final Log log;
  private final List<Place> places = new ArrayList<>();

  /** What came before a jump to a snapshot, by height. Only followers are served from it. */
  private final NavigableMap<Long, Place> earlier = new TreeMap<>();

  Archive(Disk disk, Runnable onDamage) {
    List<Place> headless = new ArrayList<>(1);
    log =
        Log.open(
            disk,
            "cuts",
            SEGMENT_BYTES,
            (position, record) -> {
              if (record[0] == CUT) {
                Cut cut = decodeCut(record);
                headless.clear();
                headless.add(new Place(cut.height(), cut.link(), position, 0));
              } else if (!headless.isEmpty()) {
                Place cut = headless.removeFirst();
                index(new Place(cut.height, cut.link, cut.cutPosition, position));
              }
            },
            onDamage);
  }

  /** The lowest height held, or {@link Long#MAX_VALUE} if there is none. */
  long lowestHeight() {
    return places.isEmpty() ? Long.MAX_VALUE : places.getFirst().height;
  }

  long newestView() {
    return places.isEmpty() ? 0 : places.getLast().view();
  }

  Optional<Place> atHeight(long height) {
    return places.isEmpty() || height < lowestHeight() || height > places.getLast().height
        ? Optional.empty()
        : Optional.of(places.get((int) (height - lowestHeight())));
  }

  Optional<Place> atView(long view) {
    int index =
        Collections.binarySearch(
            places,
            new Place(0, new Cut.Link(view, Hash.ZERO), 0, 0),
            Comparator.comparingLong(Place::view));
    return index < 0 ? Optional.empty() : Optional.of(places.get(index));
  }

  /** Whether a cut lies among the views that we hold, and yet is not one of ours. */
  boolean excludes(Cut.Link cut) {
    return !places.isEmpty()
        && places.getFirst().view() <= cut.view()
        && cut.view() <= newestView()
        && atView(cut.view()).filter(place -> place.link.equals(cut)).isEmpty();
  }

  void append(FinalCut cut) {
    long cutPosition = log.append(cut.cut().encode(new Encoder().u8(CUT)).toArray());
    long blocksPosition =
        log.append(Encoder.bytesOf(out -> out.u8(BLOCKS).list(cut.blocks(), Block::encode)));
    index(new Place(cut.cut().height(), cut.cut().link(), cutPosition, blocksPosition));
  }

  /** Stops serving heights below one, and returns the job that frees their space. */
  Runnable forgetBelow(long height) {
    if (height <= (earlier.isEmpty() ? lowestHeight() : earlier.firstKey())) {
      return () -> {};
    }
    earlier.headMap(height).clear();
    // The newest stays: it records how far finality had come on this disk.
    places.subList(0, Math.clamp(height - lowestHeight(), 0, places.size() - 1)).clear();
    long position =
        (earlier.isEmpty() ? places.getFirst() : earlier.firstEntry().getValue()).cutPosition;
    return () -> log.dropBefore(position);
  }

  /** Any thread may call this. */
  void sync() {
    log.sync();
  }

  void close() {
    log.close();
  }

  /**
   * Any thread may call this.
   *
   * @throws MalformedException if the place has been freed meanwhile
   */
  Cut readCut(Place place) {
    return decodeCut(log.read(place.cutPosition));
  }

  /** As {@link #readCut}. */
  List<Block> readBlocks(Place place) {
    return Decoder.whole(
        log.read(place.blocksPosition),
        in -> {
          in.version(BLOCKS, "an archived block list");
          return in.list(Cut.BLOCKS_MAX, Block::decode);
        });
  }

  /** See {@link Ordering#readCuts}. */
  Supplier<List<byte[]>> readWhole(long fromHeight, long toHeight) {
    List<Optional<Place>> places =
        LongStream.rangeClosed(fromHeight, toHeight)
            .mapToObj(height -> atHeight(height).or(() -> Optional.ofNullable(earlier.get(height))))
            .toList();
    Function<Place, byte[]> read =
        place -> new WholeCut(readCut(place), readBlocks(place)).toBytes();
    return () -> {
      try {
        return WholeCut.batch(
            fromHeight, toHeight, height -> places.get((int) (height - fromHeight)).map(read));
      } catch (MalformedException prunedMeanwhile) {
        return List.of();
      }
    };
  }

  /** See {@link Ordering#keptAbove}. */
  Optional<Long> keptAbove(long height) {
    return Optional.ofNullable(earlier.higherKey(height))
        .or(() -> atHeight(Math.max(height + 1, lowestHeight())).map(Place::height));
  }

  /** A jump to a snapshot breaks the run. */
  private void index(Place place) {
    if (!places.isEmpty() && place.height != places.getLast().height + 1) {
      places.forEach(it -> earlier.put(it.height, it));
      earlier.tailMap(place.height).clear();
      places.clear();
    }
    places.add(place);
  }

  private static Cut decodeCut(byte[] record) {
    return Decoder.whole(
        record,
        in -> {
          in.version(CUT, "an archived cut");
          return Cut.decode(in);
        });
  }
}
