package tollgate.rules3.machine.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;

/** Objects filed under keys, by identity and in no particular order. Most keys have one or two. */
final class Groups<K, V> {
  private final Map<K, Set<V>> groups = new HashMap<>();

  Set<V> of(K key) {
    return groups.getOrDefault(key, Set.of());
  }

  void add(K key, V member) {
    groups
        .computeIfAbsent(key, _ -> Collections.newSetFromMap(new IdentityHashMap<>(2)))
        .add(member);
  }

  void remove(K key, V member) {
    Set<V> group = groups.get(key);
    if (group != null && group.remove(member) && group.isEmpty()) {
      groups.remove(key);
    }
  }
}
