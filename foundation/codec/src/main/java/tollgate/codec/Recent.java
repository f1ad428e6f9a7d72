package tollgate.codec;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map that forgets its least recently used entries to stay under a weight. A use only notes its
 * time, and the order is mended when something must go. So a use writes no reference, which the
 * collector would have to follow up.
 *
 * <p>Any thread may use it. Keys are comparable so that colliding ones cost a tree walk and not a
 * list's.
 */
public final class Recent<K extends Comparable<K>, V> {
  private static final class Kept<K, V> {
    final K key;
    final V value;
    long usedAt;
    long sortedAt;

    Kept(K key, V value, long now) {
      this.key = key;
      this.value = value;
      this.usedAt = now;
      this.sortedAt = now;
    }
  }

  private final Map<K, Kept<K, V>> entries = new HashMap<>();
  private final NavigableSet<Kept<K, V>> order =
      new TreeSet<>((one, other) -> Long.compare(one.sortedAt, other.sortedAt));
  private final long weightMax;
  private final ToLongFunction<V> weigher;
  private long weight;
  private long uses;

  public Recent(int entriesMax) {
    this(entriesMax, value -> 1);
  }

  public Recent(long weightMax, ToLongFunction<V> weigher) {
    this.weightMax = weightMax;
    this.weigher = weigher;
  }

  public synchronized @Nullable V get(K key) {
    Kept<K, V> kept = entries.get(key);
    if (kept == null) {
      return null;
    }
    kept.usedAt = ++uses;
    return kept.value;
  }

  public synchronized boolean isUnderHalfFull() {
    return weight < weightMax / 2;
  }

  public synchronized V getOrAdd(K key, Supplier<V> fresh) {
    V value = get(key);
    if (value == null) {
      value = fresh.get();
      put(key, value);
    }
    return value;
  }

  public synchronized @Nullable V remove(K key) {
    Kept<K, V> kept = entries.remove(key);
    if (kept == null) {
      return null;
    }
    order.remove(kept);
    weight -= weigher.applyAsLong(kept.value);
    return kept.value;
  }

  public synchronized void put(K key, V value) {
    remove(key);
    Kept<K, V> kept = new Kept<>(key, value, ++uses);
    entries.put(key, kept);
    order.add(kept);
    weight += weigher.applyAsLong(value);
    while (weight > weightMax) {
      Kept<K, V> first = order.removeFirst();
      if (first.usedAt == first.sortedAt) {
        entries.remove(first.key);
        weight -= weigher.applyAsLong(first.value);
      } else {
        first.sortedAt = first.usedAt;
        order.add(first);
      }
    }
  }
}
