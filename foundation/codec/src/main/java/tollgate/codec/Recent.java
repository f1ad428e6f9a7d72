package tollgate.codec;

import java.util.LinkedHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map that forgets its least recently used entries to stay under a weight. Any thread may use it.
 * Keys are comparable so that colliding ones cost a tree walk and not a list's.
 */
public final class Recent<K extends Comparable<K>, V> {
  private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final long weightMax;
  private final ToLongFunction<V> weigher;
  private long weight;

  public Recent(int entriesMax) {
    this(entriesMax, value -> 1);
  }

  public Recent(long weightMax, ToLongFunction<V> weigher) {
    this.weightMax = weightMax;
    this.weigher = weigher;
  }

  public synchronized @Nullable V get(K key) {
    return entries.get(key);
  }

  public synchronized V getOrAdd(K key, Supplier<V> fresh) {
    V value = entries.get(key);
    if (value == null) {
      value = fresh.get();
      put(key, value);
    }
    return value;
  }

  public synchronized @Nullable V remove(K key) {
    V value = entries.remove(key);
    weight -= value == null ? 0 : weigher.applyAsLong(value);
    return value;
  }

  public synchronized void put(K key, V value) {
    V replaced = entries.put(key, value);
    weight += weigher.applyAsLong(value) - (replaced == null ? 0 : weigher.applyAsLong(replaced));
    while (weight > weightMax) {
      weight -= weigher.applyAsLong(entries.pollFirstEntry().getValue());
    }
  }
}
