package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Fingerprints;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Prefetch;
import tollgate.protocol.Window;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The ids that have been accepted or refused, for as long as a copy could still be judged. One that
 * was judged long before its window closes is a {@link tollgate.machine.KeptId} instead.
 *
 * <p>An id covers its window, so each id has one shelf: that of the time when its window closes. A
 * shelf is thrown away whole, and only once any copy of its ids would be dropped as stale. What a
 * cut adds to a shelf is one record, so an id costs the state root 32 bytes of hashing, not a path.
 */
public final class JudgedIds {
  static final long SHELF_MS = 4096;

  // More than a brief window and its grace can span.
  private static final int RING_SIZE = 256;

  private static final long BYTES_ALLOWED_MIN = 32 << 20;

  private final Store store;
  private final List<Shelf> shelves = new ArrayList<>();
  private final @Nullable Shelf[] byNumber = new Shelf[RING_SIZE];
  private long firstNeeded;

  /** Of the heap, after the last cut. */
  private long bytes;

  private static final class Shelf {
    final long number;
    final Fingerprints ids;
    final List<Long> recordHeights = new ArrayList<>();
    List<Hash> unsaved = new ArrayList<>();

    Shelf(long number, int expectedIds) {
      this.number = number;
      this.ids = new Fingerprints(expectedIds);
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
    firstNeeded = Math.floorDiv(timeMs - Window.GRACE_MS, SHELF_MS);
    for (Shelf shelf : shelves) {
      if (shelf.number < firstNeeded) {
        byNumber[slot(shelf.number)] = null;
        shelf.recordHeights.forEach(
            height -> store.remove(RecordKind.JUDGED_IDS, shelf.recordKey(height)));
      }
    }
    shelves.removeIf(shelf -> shelf.number < firstNeeded);
  }

  public boolean contains(Hash id, long untilMs) {
    Shelf shelf = byNumber[slot(untilMs / SHELF_MS)];
    return shelf != null && shelf.ids.has(id);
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
    return shelves.stream().mapToInt(shelf -> shelf.ids.size()).sum();
  }

  /** Whether they take more of the heap than the store's cache may. Validators differ in that. */
  boolean areTooMany() {
    return bytes > Math.max(BYTES_ALLOWED_MIN, store.cacheBytesMax());
  }

  public void endCut(long height) {
    bytes = 0;
    for (Shelf shelf : shelves) {
      bytes += shelf.ids.bytes();
      if (!shelf.unsaved.isEmpty()) {
        List<Hash> added = shelf.unsaved;
        Encoder out = new Encoder(32 + added.size() * Hash.BYTES).nat(shelf.number).nat(height);
        out.list(added, (id, next) -> next.hash(id));
        store.put(RecordKind.JUDGED_IDS, shelf.recordKey(height), out.toArray());
        shelf.recordHeights.add(height);
        shelf.unsaved = new ArrayList<>();
      }
    }
  }

  void restore(byte[] record) {
    Decoder in = new Decoder(record);
    Shelf shelf = shelf(in.nat());
    shelf.recordHeights.add(in.nat());
    in.list(in.remaining(), Decoder::hash).forEach(shelf.ids::add);
  }

  private Shelf shelf(long number) {
    Shelf shelf = byNumber[slot(number)];
    if (shelf == null) {
      // A steady load fills each about as much as the one before.
      Shelf before = byNumber[slot(number - 1)];
      shelf = new Shelf(number, before == null ? 0 : before.ids.size() / 8 * 9);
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
