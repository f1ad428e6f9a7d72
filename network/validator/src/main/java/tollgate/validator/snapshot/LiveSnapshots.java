package tollgate.validator.snapshot;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import tollgate.codec.Bytes;
import tollgate.host.Loop;
import tollgate.state.store.SavedRoot;
import tollgate.validator.peers.Message;

/**
 * Views of the present, pinned when a peer asks. The peer then replays seconds, where an offered
 * snapshot would leave it up to a minute. All who are asked pin the first cut after the next mark
 * of a grid, so most pin the same one.
 */
final class LiveSnapshots {
  private static final long GRID_MS = 2_000;
  private static final long OFFERED_MICROS_MAX = 4_000_000;

  /** Enough for one at each mark until the oldest has been spilled. */
  private static final int IN_MEMORY_MAX = 6;

  /** Past this a view ends when it is due to spill. So readers cannot keep new ones from others. */
  private static final int SPILLED_MAX = 16;

  private final Loop loop;
  private final SavedSnapshots saved;
  private final AtomicBoolean isWanted = new AtomicBoolean();
  private final NavigableMap<Long, LiveSnapshot> byHeight = new TreeMap<>();

  LiveSnapshots(Loop loop, SavedSnapshots saved) {
    this.loop = loop;
    this.saved = saved;
  }

  /** Whether to pin the ledger at a cut. For the worker that runs cuts. */
  boolean takeWish(long previousTimeMs, long timeMs) {
    return timeMs / GRID_MS > previousTimeMs / GRID_MS && isWanted.getAndSet(false);
  }

  void want() {
    if (hasRoom()) {
      isWanted.set(true);
    }
  }

  void hold(Source source, SavedRoot root) {
    if (hasRoom() && !byHeight.containsKey(source.height())) {
      byHeight.put(source.height(), new LiveSnapshot(loop, saved, source, root));
    } else {
      source.view().close();
    }
  }

  /** The height to offer, or 0. One that is no longer the present is only served. */
  long offeredHeight() {
    Map.Entry<Long, LiveSnapshot> newest = byHeight.lastEntry();
    return newest == null || newest.getValue().ageMicros() > OFFERED_MICROS_MAX
        ? 0
        : newest.getKey();
  }

  /** What reads a piece on the bulk worker, if its height is held. */
  Optional<Supplier<Bytes>> reader(Message.PieceRequest request) {
    return Optional.ofNullable(byHeight.get(request.height())).map(held -> held.reader(request));
  }

  void tick() {
    byHeight.values().removeIf(LiveSnapshot::closeIfSpent);
    byHeight.values().stream()
        .filter(LiveSnapshot::isDueToSpill)
        .toList()
        .forEach(this::spillOrClose);
    saved.keepLogFrom(
        byHeight.values().stream()
            .mapToLong(LiveSnapshot::keepFromOffset)
            .reduce(Long.MAX_VALUE, Math::min));
  }

  private void spillOrClose(LiveSnapshot due) {
    if (byHeight.size() - inMemoryCount() < SPILLED_MAX) {
      due.spill();
    } else {
      due.close();
      byHeight.values().remove(due);
    }
  }

  private boolean hasRoom() {
    return inMemoryCount() < IN_MEMORY_MAX;
  }

  private long inMemoryCount() {
    return byHeight.values().stream().filter(LiveSnapshot::isInMemory).count();
  }
}
