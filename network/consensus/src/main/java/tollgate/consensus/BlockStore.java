package tollgate.consensus;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that are not yet final. Each lane has room for only so many, which paces its owner: it can
 * send more only as cuts take them.
 */
final class BlockStore {
  static final int LANE_BLOCKS_MAX = 256;

  private static final int LANE_BYTES_MIN = 2 * Block.PAYLOAD_BYTES_MAX;
  private static final int ALL_LANES_BYTES = 32 << 20;

  /** Beside what liars can put in their own lanes: six terms' worth of cuts that are voted for. */
  private static final int PROPOSED_BYTES_MAX = 80 << 20;

  private static final long LIFE_MICROS = 10_000_000;

  /** In a stall no leader has passed a block over, and sending it again would deepen the stall. */
  private static final int LIFE_CUTS = 20;

  static final class Held {
    private final Block block;
    private final long arrivedMicros;
    private final long arrivedHeight;
    private boolean isUnshared;

    private Held(Block block, long arrivedMicros, long arrivedHeight) {
      this.block = block;
      this.arrivedMicros = arrivedMicros;
      this.arrivedHeight = arrivedHeight;
    }

    Block block() {
      return block;
    }

    long arrivedMicros() {
      return arrivedMicros;
    }
  }

  private final Context context;
  private final Application application;
  private final HeldLane[] lanes;

  /** Those that are shunned, or whose place in their lane was taken. */
  private final Map<Block.Id, Held> placeless = new LinkedHashMap<>();

  private final NavigableMap<Long, Cut> promisedByView = new TreeMap<>();
  private long heldBytes;
  private long arrivals;
  private long sweptHeight;

  BlockStore(Context context, Application application) {
    this.context = context;
    this.application = application;
    lanes =
        Stream.generate(HeldLane::new).limit(context.committee().size()).toArray(HeldLane[]::new);
  }

  int laneBytesMax() {
    return Math.max(LANE_BYTES_MIN, ALL_LANES_BYTES / lanes.length);
  }

  /** How many blocks have arrived since the start, in all lanes. */
  long arrivals() {
    return arrivals;
  }

  @Nullable Block get(Block.Id id) {
    Held held = find(id);
    return held == null ? null : held.block;
  }

  private @Nullable Held find(Block.Id id) {
    Held held = id.lane() < lanes.length ? lanes[id.lane()].at(id.sequence()) : null;
    if (held != null && held.block.id().equals(id)) {
      return held;
    }
    return placeless.isEmpty() ? null : placeless.get(id);
  }

  /** The blocks, if we hold them all. */
  Optional<List<Block>> getAll(List<Block.Id> ids) {
    List<Block> blocks = new ArrayList<>(ids.size());
    for (Block.Id id : ids) {
      Block block = get(id);
      if (block == null) {
        return Optional.empty();
      }
      blocks.add(block);
    }
    return Optional.of(blocks);
  }

  /** A lane's blocks after a sequence number, in order. */
  List<Held> after(int lane, long sequence) {
    return lanes[lane].after(sequence);
  }

  /** Such a block is held only for a cut that names it, and has no place in its lane. */
  boolean shunsAny(List<Block> blocks) {
    for (Block block : blocks) {
      if (application.shuns(block)) {
        return true;
      }
    }
    return false;
  }

  /** Whether to take a block that no one asked for. */
  boolean hasRoomFor(Block block) {
    HeldLane lane = lanes[block.lane()];
    return lane.at(block.id().sequence()) == null
        && lane.size() < LANE_BLOCKS_MAX
        && lane.bytes + block.sizeBytes() <= laneBytesMax();
  }

  /** Whether to fetch blocks for cuts that may never be notarized. */
  boolean hasRoomForProposals() {
    return heldBytes < (long) laneBytesMax() * context.committee().faultsMax() + PROPOSED_BYTES_MAX;
  }

  /** Keeps a block whose signature holds. */
  void add(Block block) {
    if (find(block.id()) == null) {
      Held held = new Held(block, context.nowMicros(), sweptHeight);
      HeldLane lane = lanes[block.lane()];
      if (application.shuns(block) || !lane.add(held)) {
        placeless.put(block.id(), held);
      }
      lane.bytes += block.sizeBytes();
      heldBytes += block.sizeBytes();
      arrivals++;
      application.onBlock(block);
    }
  }

  /** Notes that a block that we hold has not been sent to everyone. */
  void markUnshared(Block block) {
    Held held = find(block.id());
    if (held != null) {
      held.isUnshared = true;
    }
  }

  /** Returns our copies of those that were unshared until now. */
  List<Block> markShared(List<Block> blocks) {
    List<Block> marked = new ArrayList<>(0);
    for (Block block : blocks) {
      Held held = find(block.id());
      if (held != null && held.isUnshared) {
        held.isUnshared = false;
        marked.add(held.block);
      }
    }
    return marked;
  }

  boolean cameBy(Block.Id id, long momentMicros) {
    Held held = find(id);
    return held != null && held.arrivedMicros <= momentMicros;
  }

  boolean isUnshared(Block block) {
    Held held = find(block.id());
    return held != null && held.isUnshared;
  }

  /**
   * A vote for a cut is a promise to hold its blocks until they are archived, however long that
   * takes. No one but its voters need have them.
   */
  void promise(Cut cut) {
    promisedByView.put(cut.view(), cut);
  }

  List<Cut> promised() {
    return List.copyOf(promisedByView.values());
  }

  /** Whether a cut that is not yet delivered was promised, so that we hold all its blocks. */
  boolean isPromised(Cut cut) {
    Cut promised = promisedByView.get(cut.view());
    return promised != null && promised.link().equals(cut.link());
  }

  /** Lets go of a block that is final. */
  void release(Block block) {
    Held held = find(block.id());
    if (held != null) {
      HeldLane lane = lanes[block.lane()];
      if (!lane.remove(held)) {
        placeless.remove(block.id());
      }
      lane.bytes -= block.sizeBytes();
      heldBytes -= block.sizeBytes();
    }
  }

  /** Drops the blocks that history has passed or no leader has taken, unless a cut names them. */
  void sweep(Anchor delivered, List<Cut> naming) {
    sweptHeight = delivered.height();
    promisedByView.headMap(delivered.cut().view(), true).clear();
    long bornMicros = context.nowMicros() - LIFE_MICROS;
    List<Held> all = new ArrayList<>(placeless.values());
    for (HeldLane lane : lanes) {
      all.addAll(lane.after(-1));
    }
    Map<Block.Id, Block> stale = new LinkedHashMap<>();
    for (Held held : all) {
      Block.Id id = held.block.id();
      if (id.sequence() <= delivered.sequences().of(id.lane())
          || (held.arrivedMicros < bornMicros && sweptHeight - held.arrivedHeight > LIFE_CUTS)) {
        stale.put(id, held.block);
      }
    }
    if (!stale.isEmpty()) {
      Stream.concat(promisedByView.values().stream(), naming.stream())
          .forEach(cut -> cut.blocks().forEach(stale::remove));
    }
    for (Block block : stale.values()) {
      release(block);
      application.onBlockDropped(block);
    }
  }
}
