package tollgate.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.host.Disk;
import tollgate.host.Log;

/**
 * Final cuts with their blocks, for replay after a restart and for peers that have fallen behind. A
 * jump leaves a hole, and what lies on either side of it is served and replayed alike, since it may
 * be the last copy. Each cut takes two records, so that it can be read without its blocks.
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
  private final NavigableMap<Long, Place> byHeight = new TreeMap<>();
  private final NavigableMap<Long, Place> byView = new TreeMap<>();

  /** The lowest height of each unbroken run. */
  private final NavigableSet<Long> runStarts = new TreeSet<>();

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

  /** Where the unbroken run begins that holds a height. */
  Optional<Long> startOfRunAt(long height) {
    return atHeight(height).map(_ -> runStarts.floor(height));
  }

  long newestHeight() {
    return byHeight.isEmpty() ? 0 : byHeight.lastKey();
  }

  long newestView() {
    return byView.isEmpty() ? 0 : byView.lastKey();
  }

  Optional<Place> atHeight(long height) {
    return Optional.ofNullable(byHeight.get(height));
  }

  Optional<Place> atView(long view) {
    return Optional.ofNullable(byView.get(view));
  }

  /** Whether a cut lies among the views of an unbroken run, and yet is not one of ours. */
  boolean excludes(Cut.Link cut) {
    Map.Entry<Long, Place> below = byView.floorEntry(cut.view());
    return below != null
        && (below.getKey() == cut.view()
            ? !below.getValue().link.equals(cut)
            : byHeight.containsKey(below.getValue().height + 1));
  }

  void append(FinalCut cut) {
    append(cut.cut(), cut.blocks());
  }

  void append(Cut cut, List<Block> blocks) {
    long cutPosition = log.append(Encoder.bytesOf(out -> cut.encode(out.u8(CUT))));
    long blocksPosition = Block.appendTo(log, new byte[] {BLOCKS}, blocks);
    index(new Place(cut.height(), cut.link(), cutPosition, blocksPosition));
  }

  /** Stops serving heights below one, and returns the job that frees their space. */
  Runnable forgetBelow(long height) {
    // The newest stays: it records how far finality had come on this disk.
    Map<Long, Place> older = byHeight.headMap(Math.min(height, newestHeight()));
    if (older.isEmpty()) {
      return () -> {};
    }
    older.clear();
    byView.headMap(byHeight.firstEntry().getValue().view()).clear();
    runStarts.headSet(byHeight.firstKey()).clear();
    runStarts.add(byHeight.firstKey());
    // What filled a hole lies later in the log than the cuts above it.
    long position = byHeight.values().stream().mapToLong(Place::cutPosition).min().orElseThrow();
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
        LongStream.rangeClosed(fromHeight, toHeight).mapToObj(this::atHeight).toList();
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
    return Optional.ofNullable(byHeight.higherKey(height));
  }

  private void index(Place place) {
    byHeight.put(place.height, place);
    byView.put(place.view(), place);
    runStarts.remove(place.height + 1);
    if (!byHeight.containsKey(place.height - 1)) {
      runStarts.add(place.height);
    }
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
