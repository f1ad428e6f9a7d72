package tollgate.machine.state;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;

/** Decoded records, the least recently used first. What it holds changes no result. */
final class Cache {
  interface Item {
    /** About what it takes of the heap. It must not change while it is cached. */
    long heapBytes();
  }

  private final LinkedHashMap<Hash, Item> items = new LinkedHashMap<>(16, 0.75f, true);
  private final long bytesMax;
  private long bytes;

  Cache(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  @Nullable Item get(Hash key) {
    return items.get(key);
  }

  boolean has(Hash key) {
    return items.containsKey(key);
  }

  @Nullable Item take(Hash key) {
    Item item = items.remove(key);
    bytes -= item == null ? 0 : item.heapBytes();
    return item;
  }

  void put(Hash key, Item item) {
    Item old = items.put(key, item);
    bytes += item.heapBytes() - (old == null ? 0 : old.heapBytes());
  }

  void trim() {
    while (bytes > bytesMax) {
      bytes -= items.pollFirstEntry().getValue().heapBytes();
    }
  }
}
