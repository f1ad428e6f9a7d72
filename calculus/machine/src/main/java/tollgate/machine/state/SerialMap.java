package tollgate.machine.state;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A hash map from serials in two flat arrays. A {@code HashMap} boxes the key of each look-up, and
 * gives the collector two more objects to copy for each entry.
 */
public final class SerialMap<V> {
  // Secret, so that no one can choose which serials to keep and make them collide. It reaches no
  // result.
  private static final long SALT = new SecureRandom().nextLong();
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int SLOTS_MIN = 4;

  private long[] serials = new long[SLOTS_MIN];
  private @Nullable Object[] values = new Object[SLOTS_MIN];
  private int size;

  public @Nullable V get(long serial) {
    return at(slotFor(serial));
  }

  public void put(long serial, V value) {
    int slot = slotFor(serial);
    size += values[slot] == null ? 1 : 0;
    serials[slot] = serial;
    values[slot] = value;
    if (size > values.length / 2) {
      resize(2 * values.length);
    }
  }

  public V getOrAdd(long serial, Supplier<V> first) {
    V value = get(serial);
    if (value == null) {
      value = first.get();
      put(serial, value);
    }
    return value;
  }

  public @Nullable V remove(long serial) {
    int slot = slotFor(serial);
    V removed = at(slot);
    if (removed != null) {
      closeGap(slot);
      size--;
    }
    return removed;
  }

  /** A copy in order of serial, since the order of the slots differs between validators. */
  public List<V> values() {
    long[] sorted = new long[size];
    for (int slot = 0, at = 0; at < size; slot++) {
      if (values[slot] != null) {
        sorted[at++] = serials[slot];
      }
    }
    Arrays.sort(sorted);
    List<V> all = new ArrayList<>(size);
    for (long serial : sorted) {
      all.add(Objects.requireNonNull(get(serial)));
    }
    return all;
  }

  @SuppressWarnings("unchecked") // Only put stores a value.
  private @Nullable V at(int slot) {
    return (V) values[slot];
  }

  /** The slot that holds a serial, or else the empty one that would. */
  private int slotFor(long serial) {
    int slot = homeOf(serial);
    while (values[slot] != null && serials[slot] != serial) {
      slot = (slot + 1) & (values.length - 1);
    }
    return slot;
  }

  private int homeOf(long serial) {
    long mixed = (serial ^ SALT) * GOLDEN_RATIO;
    return (int) (((mixed ^ (mixed >>> 32)) * GOLDEN_RATIO) >>> 32) & (values.length - 1);
  }

  /** Empties a slot, and moves back each later entry whose search would have passed over it. */
  private void closeGap(int emptied) {
    int mask = values.length - 1;
    int gap = emptied;
    for (int slot = (gap + 1) & mask; values[slot] != null; slot = (slot + 1) & mask) {
      if (((slot - homeOf(serials[slot])) & mask) >= ((slot - gap) & mask)) {
        serials[gap] = serials[slot];
        values[gap] = values[slot];
        gap = slot;
      }
    }
    values[gap] = null;
  }

  private void resize(int slots) {
    long[] oldSerials = serials;
    @Nullable Object[] oldValues = values;
    serials = new long[slots];
    values = new Object[slots];
    for (int old = 0; old < oldValues.length; old++) {
      if (oldValues[old] != null) {
        int slot = slotFor(oldSerials[old]);
        serials[slot] = oldSerials[old];
        values[slot] = oldValues[old];
      }
    }
  }
}
