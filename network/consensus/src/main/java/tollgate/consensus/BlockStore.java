package tollgate.consensus;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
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

  record Held(Block block, long arrivedMicros, long arrivedHeight) {}

  private static final class Lane {
    final NavigableMap<Long, Held> bySequence = new TreeMap<>();
    long bytes;
  }

  private final Context context;
  private final Application application;
  private final List<Lane> lanes;
  private final Map<Block.Id, Held> byId = new LinkedHashMap<>();
  private final NavigableMap<Long, Cut> promisedByView = new TreeMap<>();
  private final Set<Block.Id> unshared = new HashSet<>();
  private long heldBytes;
  private long arrivals;
  private long sweptHeight;

  BlockStore(Context context, Application application) {
    this.context = context;
    this.application = application;
    lanes = Stream.generate(Lane::new).limit(context.committee().size()).toList();
  }

  int laneBytesMax() {
    return Math.max(LANE_BYTES_MIN, ALL_LANES_BYTES / lanes.size());
  }

  /** How many blocks have arrived since the start, in all lanes. */
  long arrivals() {
    return arrivals;
  }

  @Nullable Block get(Block.Id id) {
    Held held = byId.get(id);
    return held == null ? null : held.block;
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
  Collection<Held> after(int lane, long sequence) {
    NavigableMap<Long, Held> held = lanes.get(lane).bySequence;
    return held.isEmpty() ? List.of() : held.tailMap(sequence, false).values();
  }

  /** Such a block is held only for a cut that names it, and has no place in its lane. */
  boolean isShunned(Block block) {
    return application.shuns(block);
  }

  /** Whether to take a block that no one asked for. */
  boolean hasRoomFor(Block block) {
    Lane lane = lanes.get(block.lane());
    return !lane.bySequence.containsKey(block.id().sequence())
        && lane.bySequence.size() < LANE_BLOCKS_MAX
        && lane.bytes + block.sizeBytes() <= laneBytesMax();
  }

  /** Whether to fetch blocks for cuts that may never be notarized. */
  boolean hasRoomForProposals() {
    return heldBytes < (long) laneBytesMax() * context.committee().faultsMax() + PROPOSED_BYTES_MAX;
  }

  /** Keeps a block whose signature holds. */
  void add(Block block) {
    Held held = new Held(block, context.nowMicros(), sweptHeight);
    if (byId.putIfAbsent(block.id(), held) == null) {
      Lane lane = lanes.get(block.lane());
      if (!isShunned(block)) {
        lane.bySequence.putIfAbsent(block.id().sequence(), held);
      }
      lane.bytes += block.sizeBytes();
      heldBytes += block.sizeBytes();
      arrivals++;
      application.onBlock(block);
    }
  }

  /** Notes that a block that we hold has not been sent to everyone. */
  void markUnshared(Block block) {
    unshared.add(block.id());
  }

  /** Returns our copies of those that were unshared until now. */
  List<Block> markShared(List<Block> blocks) {
    if (unshared.isEmpty()) {
      return List.of();
    }
    return blocks.stream()
        .map(Block::id)
        .filter(unshared::remove)
        .map(this::get)
        .filter(Objects::nonNull)
        .toList();
  }

  boolean isUnshared(Block block) {
    return unshared.contains(block.id());
  }

  /**
   * A vote for a cut is a promise to hold its blocks until they are archived, however long that
   * takes. No one but its voters need have them.
   */
  void promise(Cut cut) {
    promisedByView.put(cut.view(), cut);
  }

  /** Whether a cut that is not yet delivered was promised, so that we hold all its blocks. */
  boolean isPromised(Cut cut) {
    Cut promised = promisedByView.get(cut.view());
    return promised != null && promised.link().equals(cut.link());
  }

  /** Lets go of a block that is final. */
  void release(Block block) {
    Held held = byId.remove(block.id());
    if (held != null) {
      Lane lane = lanes.get(block.lane());
      lane.bySequence.remove(block.id().sequence(), held);
      lane.bytes -= block.sizeBytes();
      heldBytes -= block.sizeBytes();
      unshared.remove(block.id());
    }
  }

  /** Drops the blocks that history has passed or no leader has taken, unless a cut names them. */
  void sweep(Anchor delivered, Stream<Cut> naming) {
    sweptHeight = delivered.height();
    promisedByView.headMap(delivered.cut().view(), true).clear();
    Set<Block.Id> named =
        Stream.concat(promisedByView.values().stream(), naming)
            .map(Cut::blocks)
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    for (Held held : List.copyOf(byId.values())) {
      Block.Id id = held.block.id();
      if (!named.contains(id)
          && (id.sequence() <= delivered.sequences().of(id.lane())
              || (context.microsSince(held.arrivedMicros) > LIFE_MICROS
                  && sweptHeight - held.arrivedHeight > LIFE_CUTS))) {
        release(held.block);
        application.onBlockDropped(held.block);
      }
    }
  }
}
