package tollgate.state;

import java.util.HashMap;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.protocol.Intent;

/** The {@link BareIds} of the deployments in one queue, where those are not their own ids. */
final class WaitingTwins {
  private final Map<Hash, Hash> byId = new HashMap<>();
  private final Map<Hash, Integer> counts = new HashMap<>();

  boolean has(Hash bareId) {
    return counts.containsKey(bareId);
  }

  /** It passes over one that it has already. */
  void add(Hash id, Intent intent) {
    if (intent.concernsOwners() && intent.change().isEmpty() && !byId.containsKey(id)) {
      Hash bare = intent.bareId();
      byId.put(id, bare);
      counts.merge(bare, 1, Integer::sum);
    }
  }

  void remove(Hash id) {
    Hash bare = byId.remove(id);
    if (bare != null) {
      counts.computeIfPresent(bare, (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
