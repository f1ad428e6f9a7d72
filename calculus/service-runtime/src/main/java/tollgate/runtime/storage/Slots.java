package tollgate.runtime.storage;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;

/**
 * The slots by their keys. Each holds its key and its link, so a look-up waits for memory twice,
 * where a {@link java.util.HashMap} waits four times, and the collector has fewer objects to copy.
 */
@SuppressWarnings("ReferenceEquality")
final class Slots {
  private @Nullable Slot[] chains = new Slot[64];
  private int size;

  @Nullable Slot get(Hash key) {
    return find(key, chains[placeOf(HashIndex.spread(key))]);
  }

  /** The same for each key, with the waits overlapped. */
  @Nullable Slot[] getAll(List<Hash> keys) {
    int[] places = new int[keys.size()];
    for (int i = 0; i < places.length; i++) {
      places[i] = placeOf(HashIndex.spread(keys.get(i)));
    }
    @Nullable Slot[] found = new Slot[places.length];
    for (int i = 0; i < places.length; i++) {
      found[i] = chains[places[i]];
    }
    for (int i = 0; i < places.length; i++) {
      found[i] = find(keys.get(i), found[i]);
    }
    return found;
  }

  /** No other may have its key. */
  void add(Slot slot) {
    if (++size > chains.length / 2) {
      @Nullable Slot[] old = chains;
      chains = new Slot[2 * old.length];
      for (Slot first : old) {
        for (Slot moved = first, next; moved != null; moved = next) {
          next = moved.next;
          link(moved);
        }
      }
    }
    link(slot);
  }

  void remove(Slot slot) {
    Slot before = Objects.requireNonNull(chains[placeOf(slot.spread)]);
    if (before == slot) {
      chains[placeOf(slot.spread)] = slot.next;
    } else {
      while (before.next != slot) {
        before = Objects.requireNonNull(before.next);
      }
      before.next = slot.next;
    }
    slot.next = null;
    size--;
  }

  private static @Nullable Slot find(Hash key, @Nullable Slot first) {
    Slot slot = first;
    while (slot != null && !slot.has(key)) {
      slot = slot.next;
    }
    return slot;
  }

  private void link(Slot slot) {
    slot.next = chains[placeOf(slot.spread)];
    chains[placeOf(slot.spread)] = slot;
  }

  private int placeOf(int spread) {
    return spread & (chains.length - 1);
  }
}
