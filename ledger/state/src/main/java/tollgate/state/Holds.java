package tollgate.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.Checkpoint;
import tollgate.state.store.DamagedStateException;
import tollgate.state.store.Store;

/**
 * Past heights that are kept for those who read in pages. No result of a cut depends on them.
 *
 * <p>Only a <i>mark</i> is held: the first cut in each half second of the cuts' own time. So
 * validators that are asked together hold the same heights without talking, readers share them, and
 * no number of readers makes the store copy a page more than twice a second.
 */
public final class Holds {
  public static final long IDLE_MS_MAX = 60_000;
  static final long AGE_MS_MAX = 600_000;
  static final long GRID_MS = 500;
  static final int HELD_MAX = 256;

  /** Another validator may be asked just after the first of these, and so name the second. */
  private static final int MARKS_PER_WISH = 2;

  /** So many keep their checked programs between reads. */
  private static final int AWAKE_MAX = 2;

  private record Hold(HeldHeight state, long usedMs) {
    boolean isSpentAt(long timeMs) {
      return timeMs - usedMs > IDLE_MS_MAX || timeMs - state.checkpoint().timeMs() > AGE_MS_MAX;
    }
  }

  private record Mark(Checkpoint checkpoint, GatedRules rules) {}

  private final Store store;

  /** In the order of their last use. */
  private final SequencedMap<Long, Hold> byHeight = new LinkedHashMap<>();

  private final SequencedMap<Long, HeldHeight> awake = new LinkedHashMap<>();
  private final Set<Long> heights = ConcurrentHashMap.newKeySet();

  /** The last cut, if it is a mark. */
  private @Nullable Mark present;

  private int marksWanted;
  private long timeMs;

  Holds(Store store) {
    this.store = store;
  }

  /** Holds the next marks, and the present height if it is one. */
  public void want() {
    marksWanted = MARKS_PER_WISH;
    holdPresent();
  }

  /** Any thread may ask. */
  public boolean has(long height) {
    return heights.contains(height);
  }

  /** Empty if that height is not held. */
  public <T> Optional<T> read(long height, Function<Contracts, T> query) {
    if (present != null && present.checkpoint.height() == height) {
      holdPresent();
    }
    Hold hold = byHeight.get(height);
    if (hold == null) {
      return Optional.empty();
    }
    byHeight.putLast(height, new Hold(hold.state, timeMs));
    awake.putLast(height, hold.state);
    if (awake.size() > AWAKE_MAX) {
      awake.pollFirstEntry().getValue().rest();
    }
    try {
      return Optional.of(query.apply(hold.state));
    } catch (DamagedStateException freed) {
      // Holds keep no part of the log from being freed. The ledger finds real damage by itself.
      release(height);
      return Optional.empty();
    } catch (RuntimeException halfWay) {
      hold.state.rest();
      throw halfWay;
    }
  }

  void onCut(Checkpoint previous, Checkpoint next, Rules rules) {
    timeMs = next.timeMs();
    present =
        timeMs / GRID_MS > previous.timeMs() / GRID_MS && rules instanceof GatedRules gated
            ? new Mark(next, gated)
            : null;
    if (present != null && marksWanted > 0) {
      marksWanted--;
      holdPresent();
    }
    if (!byHeight.isEmpty()) {
      trim();
    }
  }

  private void holdPresent() {
    if (present != null && heights.add(present.checkpoint.height())) {
      HeldHeight state = new HeldHeight(present.checkpoint, present.rules, store.viewOfRecords());
      byHeight.put(present.checkpoint.height(), new Hold(state, timeMs));
    }
  }

  private void trim() {
    List.copyOf(byHeight.entrySet()).stream()
        .filter(it -> it.getValue().isSpentAt(timeMs))
        .forEach(it -> release(it.getKey()));
    while (!byHeight.isEmpty()
        && (byHeight.size() > HELD_MAX || store.viewedRecordBytes() > store.cacheBytesMax() / 4)) {
      release(leastWanted());
    }
  }

  /** Those that are being read go last, so newcomers cannot keep a long read from its end. */
  private long leastWanted() {
    return byHeight.keySet().stream()
        .filter(height -> !awake.containsKey(height))
        .findFirst()
        .orElse(byHeight.firstEntry().getKey());
  }

  private void release(long height) {
    heights.remove(height);
    awake.remove(height);
    Optional.ofNullable(byHeight.remove(height)).ifPresent(it -> it.state.close());
  }
}
