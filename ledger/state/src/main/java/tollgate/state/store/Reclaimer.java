package tollgate.state.store;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Frees what the writer has replaced, as soon as no pin can see it.
 *
 * <p>Each pin ends a generation. A replaced thing waits on the newest pin that sees it. When that
 * pin goes, the thing moves to the pin before, or is freed if it was born after that one. So an old
 * pin keeps one version of each node, however many come and go in the meantime.
 */
final class Reclaimer {
  private static final long NO_PIN = -1;

  private final LongConsumer free;
  private final NavigableMap<Long, Waiting> pins = new TreeMap<>();
  private long generation;
  private long newestPin = NO_PIN;
  private Waiting waitingOnNewest = new Waiting();

  Reclaimer(LongConsumer free) {
    this.free = free;
  }

  /** The birth of whatever is made now. */
  long generation() {
    return generation;
  }

  boolean isPinned(long birth) {
    return birth <= newestPin;
  }

  void retire(long handle, long birth) {
    if (isPinned(birth)) {
      waitingOnNewest.add(handle, birth);
    } else {
      free.accept(handle);
    }
  }

  long pin() {
    newestPin = generation++;
    waitingOnNewest = new Waiting();
    pins.put(newestPin, waitingOnNewest);
    return newestPin;
  }

  void unpin(long pin) {
    Waiting released = pins.get(pin);
    if (released == null) {
      throw new IllegalStateException("pin " + pin + " is released twice");
    }
    pins.remove(pin);
    Map.Entry<Long, Waiting> older = pins.lowerEntry(pin);
    for (int i = 0; i < released.size; i++) {
      if (older != null && released.births[i] <= older.getKey()) {
        older.getValue().add(released.handles[i], released.births[i]);
      } else {
        free.accept(released.handles[i]);
      }
    }
    if (pin == newestPin) {
      newestPin = older == null ? NO_PIN : older.getKey();
      waitingOnNewest = older == null ? new Waiting() : older.getValue();
    }
  }

  private static final class Waiting {
    private long[] handles = new long[64];
    private long[] births = new long[64];
    private int size;

    void add(long handle, long birth) {
      if (size == handles.length) {
        handles = Arrays.copyOf(handles, 2 * size);
        births = Arrays.copyOf(births, 2 * size);
      }
      handles[size] = handle;
      births[size++] = birth;
    }
  }
}
