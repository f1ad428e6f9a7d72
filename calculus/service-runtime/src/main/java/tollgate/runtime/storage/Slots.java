package tollgate.runtime.storage;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;

/**
 * The slots by their keys, in open addressing. The keys' spreads lie apart, so that a look-up loads
 * no slot but its own, and growing or removing loads none.
 */
@SuppressWarnings("ReferenceEquality")
final class Slots {
  /** 0 where there is no slot. */
  private int[] spreads = new int[64];

  private @Nullable Slot[] slots = new Slot[64];
  private int size;

  static int spreadOf(Hash key) {
    return HashIndex.spread(key) | Integer.MIN_VALUE;
  }

  @Nullable Slot get(Hash key) {
    int spread = spreadOf(key);
    for (int at = seek(spread, spread); spreads[at] != 0; at = seek(spread, at + 1)) {
      Slot slot = Objects.requireNonNull(slots[at]);
      if (slot.has(key)) {
        return slot;
      }
    }
    return null;
  }

  /** The same for each key, with the waits overlapped. */
  @Nullable Slot[] getAll(List<Hash> keys) {
    int[] places = new int[keys.size()];
    for (int i = 0; i < places.length; i++) {
      places[i] = spreadOf(keys.get(i));
    }
    @Nullable Slot[] found = new Slot[places.length];
    for (int i = 0; i < places.length; i++) {
      found[i] = slots[seek(places[i], places[i])];
    }
    for (int i = 0; i < places.length; i++) {
      Slot likely = found[i];
      if (likely != null && !likely.has(keys.get(i))) {
        found[i] = get(keys.get(i));
      }
    }
    return found;
  }

  /** No other may have its key. */
  void add(Slot slot) {
    if (++size > slots.length / 2) {
      int[] oldSpreads = spreads;
      @Nullable Slot[] old = slots;
      spreads = new int[2 * old.length];
      slots = new Slot[spreads.length];
      for (int at = 0; at < old.length; at++) {
        if (oldSpreads[at] != 0) {
          place(oldSpreads[at], old[at]);
        }
      }
    }
    place(slot.spread, slot);
  }

  /** Moves back each later one whose search would have passed over the gap. */
  void remove(Slot slot) {
    int gap = seek(slot.spread, slot.spread);
    while (slots[gap] != slot) {
      gap = seek(slot.spread, gap + 1);
    }
    int mask = slots.length - 1;
    for (int at = (gap + 1) & mask; spreads[at] != 0; at = (at + 1) & mask) {
      if (((at - spreads[at]) & mask) >= ((at - gap) & mask)) {
        spreads[gap] = spreads[at];
        slots[gap] = slots[at];
        gap = at;
      }
    }
    spreads[gap] = 0;
    slots[gap] = null;
    size--;
  }

  private void place(int spread, @Nullable Slot slot) {
    int at = seek(0, spread);
    spreads[at] = spread;
    slots[at] = slot;
  }

  /** The first place from one on that has this spread, or is empty. */
  private int seek(int spread, int from) {
    int mask = spreads.length - 1;
    int at = from & mask;
    while (spreads[at] != spread && spreads[at] != 0) {
      at = (at + 1) & mask;
    }
    return at;
  }
}
