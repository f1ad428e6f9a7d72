package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.merge.HashIndex;
import tollgate.protocol.Window;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/**
 * The ids that have been accepted or refused, for as long as a copy could still be judged.
 *
 * <p>An id covers its window, so each id has one shelf: that of the time when its window closes. A
 * shelf is thrown away whole, and only once any copy of its ids would be dropped as stale. What a
 * cut adds to a shelf is one record, so an id costs the state root 32 bytes of hashing, not a path.
 */
public final class JudgedIds {
  static final long SHELF_MS = 4096;

  private final Store store;
  // Few, and never iterated in a way that reaches a result.
  private final Map<Long, Shelf> shelves = new HashMap<>();
  private final List<Shelf> changed = new ArrayList<>();

  private static final class Shelf {
    final long number;
    final HashIndex ids = new HashIndex(16);
    final List<Long> recordHeights = new ArrayList<>();
    int savedCount;

    Shelf(long number) {
      this.number = number;
    }

    Hash recordKey(long height) {
      return new Hash(number, height, 0, 0);
    }
  }

  public JudgedIds(Store store) {
    this.store = store;
  }

  public boolean contains(Hash id, long untilMs) {
    Shelf shelf = shelves.get(untilMs / SHELF_MS);
    return shelf != null && shelf.ids.has(id);
  }

  /** Looks on every shelf. */
  boolean contains(Hash id) {
    for (Shelf shelf : shelves.values()) {
      if (shelf.ids.has(id)) {
        return true;
      }
    }
    return false;
  }

  public void add(Hash id, long untilMs) {
    Shelf shelf = shelves.computeIfAbsent(untilMs / SHELF_MS, Shelf::new);
    if (shelf.savedCount == shelf.ids.size()) {
      changed.add(shelf);
    }
    shelf.ids.number(id);
  }

  int size() {
    return shelves.values().stream().mapToInt(shelf -> shelf.ids.size()).sum();
  }

  /** Writes down this cut's ids, and forgets those that no later cut can judge. */
  public void endCut(long height, long timeMs) {
    for (Shelf shelf : changed) {
      List<Hash> added = shelf.ids.subList(shelf.savedCount, shelf.ids.size());
      Encoder out = new Encoder(32 + added.size() * Hash.BYTES).nat(shelf.number).nat(height);
      out.list(added, (id, next) -> next.hash(id));
      store.put(RecordKind.JUDGED_IDS, shelf.recordKey(height), out.toArray());
      shelf.recordHeights.add(height);
      shelf.savedCount = shelf.ids.size();
    }
    long firstNeeded = Math.floorDiv(timeMs - Window.GRACE_MS, SHELF_MS);
    for (Shelf shelf : List.copyOf(shelves.values())) {
      if (shelf.number < firstNeeded) {
        forget(shelf);
      }
    }
    changed.clear();
  }

  void restore(byte[] record) {
    Decoder in = new Decoder(record);
    Shelf shelf = shelves.computeIfAbsent(in.nat(), Shelf::new);
    shelf.recordHeights.add(in.nat());
    in.list(in.remaining(), Decoder::hash).forEach(shelf.ids::number);
    shelf.savedCount = shelf.ids.size();
  }

  private void forget(Shelf shelf) {
    shelves.remove(shelf.number);
    shelf.recordHeights.forEach(
        height -> store.remove(RecordKind.JUDGED_IDS, shelf.recordKey(height)));
  }
}
