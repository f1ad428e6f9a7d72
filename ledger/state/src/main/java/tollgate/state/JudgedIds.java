package tollgate.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Prefetch;
import tollgate.protocol.Window;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Scratch;
import tollgate.state.store.Store;

/**
 * The ids that have been accepted or refused, for as long as a copy could still be judged. One that
 * was judged long before its window closes is a {@link tollgate.machine.KeptId} instead.
 *
 * <p>An id covers its window, so each id has one shelf: that of the time when its window closes. A
 * shelf is thrown away whole, and only once any copy of its ids would be dropped as stale. What a
 * cut adds to a shelf is one record, so an id costs the state root 32 bytes of hashing, not a path.
 *
 * <p>Other validators' lanes can bring any number. Past a ceiling they are looked up on disk.
 */
public final class JudgedIds {
  static final long SHELF_MS = 4096;

  // More than a brief window and its grace can span.
  private static final int RING_SIZE = 256;

  private static final long BYTES_ALLOWED_MIN = 32 << 20;
  private static final long HEAP_BYTES_MIN = 4 << 20;

  /** A shelf that grows is in the heap twice, so none may take over this part of the ceiling. */
  private static final int SHELF_SHARE = 8;

  /** The filters of what is on disk may take this part of the ceiling besides. */
  private static final int FILTERS_SHARE = 4;

  private final Store store;
  private final List<Shelf> shelves = new ArrayList<>();
  private final @Nullable Shelf[] byNumber = new Shelf[RING_SIZE];
  private long firstNeeded;

  /** In the heap or on disk, after the last cut. */
  private long bytes;

  private static final class Shelf {
    final long number;
    final IdSet ids;
    final List<Long> recordHeights = new ArrayList<>();
    List<Hash> unsaved = new ArrayList<>();

    Shelf(long number, @Nullable Shelf before) {
      this.number = number;
      this.ids = new IdSet(before == null ? null : before.ids);
    }

    Hash recordKey(long height) {
      return new Hash(number, height, 0, 0);
    }
  }

  public JudgedIds(Store store) {
    this.store = store;
  }

  /** Forgets the ids that neither this cut nor a later one can judge. */
  public void beginCut(long timeMs) {
    forgetStale(timeMs, key -> store.remove(RecordKind.JUDGED_IDS, key));
  }

  /** Follows the store's leap from a height, which has put the records with these keys. */
  void onLeap(long fromHeight, long timeMs, List<Hash> keysPut) {
    forgetStale(timeMs, _ -> {});
    keysPut.stream()
        .filter(key -> key.w1() > fromHeight)
        .sorted()
        .forEach(key -> restore(Objects.requireNonNull(store.get(RecordKind.JUDGED_IDS, key))));
    bytes = sum(IdSet::bytes);
  }

  private void forgetStale(long timeMs, Consumer<Hash> onRecord) {
    firstNeeded = Math.floorDiv(timeMs - Window.GRACE_MS, SHELF_MS);
    for (Shelf shelf : shelves) {
      if (shelf.number < firstNeeded) {
        byNumber[slot(shelf.number)] = null;
        shelf.recordHeights.forEach(height -> onRecord.accept(shelf.recordKey(height)));
      }
    }
    shelves.removeIf(shelf -> shelf.number < firstNeeded);
    Scratch scratch = store.scratch();
    if (scratch != null) {
      scratch.deleteBefore(firstNeeded);
    }
  }

  public boolean contains(Hash id, long untilMs) {
    Shelf shelf = byNumber[slot(untilMs / SHELF_MS)];
    return shelf != null && shelf.ids.has(id);
  }

  /** True of all that it contains, and of few others. Any thread may ask. */
  boolean mayContain(Hash id, long untilMs) {
    Shelf shelf = byNumber[slot(untilMs / SHELF_MS)];
    return shelf != null && shelf.ids.mayHave(id);
  }

  public void prefetch(Hash id, long untilMs, Prefetch prefetch) {
    Shelf shelf = byNumber[slot(untilMs / SHELF_MS)];
    if (shelf != null) {
      shelf.ids.prefetch(id, prefetch);
    }
  }

  /** Looks on every shelf. */
  public boolean contains(Hash id) {
    return shelves.stream().anyMatch(shelf -> shelf.ids.has(id));
  }

  public void add(Hash id, long untilMs) {
    // After a long halt, a delayed deployment can be refused when its copies are already stale.
    if (untilMs / SHELF_MS >= firstNeeded) {
      Shelf shelf = shelf(untilMs / SHELF_MS);
      if (shelf.ids.add(id)) {
        shelf.unsaved.add(id);
      }
    }
  }

  int size() {
    return (int) sum(IdSet::size);
  }

  /** Whether they take more room than the store's cache may. Validators differ in that. */
  boolean areTooMany() {
    return bytes > Math.max(BYTES_ALLOWED_MIN, store.cacheBytesMax());
  }

  public void endCut(long height) {
    bytes = sum(IdSet::bytes);
    for (Shelf shelf : shelves) {

      if (!shelf.unsaved.isEmpty()) {
        List<Hash> added = shelf.unsaved;
        Encoder out = new Encoder(32 + added.size() * Hash.BYTES).nat(shelf.number).nat(height);
        out.list(added, (id, next) -> next.hash(id));
        store.put(RecordKind.JUDGED_IDS, shelf.recordKey(height), out.toArray());
        shelf.recordHeights.add(height);
        shelf.unsaved = new ArrayList<>();
      }
    }
    keepToCeiling();
  }

  void restore(byte[] record) {
    Decoder in = new Decoder(record);
    Shelf shelf = shelf(in.nat());
    shelf.recordHeights.add(in.nat());
    in.list(in.remaining(), Decoder::hash).forEach(shelf.ids::add);
    keepToCeiling();
  }

  /** The largest shelves go to disk first. */
  private void keepToCeiling() {
    Scratch scratch = store.scratch();
    long ceilingBytes = Math.max(HEAP_BYTES_MIN, store.cacheBytesMax());
    while (scratch != null && !shelves.isEmpty()) {
      Shelf largest =
          Collections.max(shelves, Comparator.comparingLong(it -> it.ids.newestBytes()));
      if (largest.ids.newestBytes() <= ceilingBytes / SHELF_SHARE
          && sum(IdSet::newestBytes) <= ceilingBytes) {
        return;
      }
      largest.ids.spill(
          scratch, largest.number, ceilingBytes / FILTERS_SHARE - sum(IdSet::indexBytes));
    }
  }

  private long sum(ToLongFunction<IdSet> measure) {
    return shelves.stream().mapToLong(shelf -> measure.applyAsLong(shelf.ids)).sum();
  }

  private Shelf shelf(long number) {
    Shelf shelf = byNumber[slot(number)];
    if (shelf == null) {
      // A steady load fills each about as much as the one before.
      Shelf before = byNumber[slot(number - 1)];
      shelf = new Shelf(number, before);
      byNumber[slot(number)] = shelf;
      shelves.add(shelf);
    }
    Invariant.check(shelf.number == number, "open windows fit the ring of shelves");
    return shelf;
  }

  private static int slot(long number) {
    return (int) number & (RING_SIZE - 1);
  }
}
