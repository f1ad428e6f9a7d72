package tollgate.validator.execution;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;

/** Who has lately endorsed which payloads. Safety rests on this count, and on nothing else here. */
final class Endorsers {
  /** For each peer, so that a liar can push out only its own. It is over a second of blocks. */
  static final int REMEMBERED_MAX = 1024;

  private final int needed;
  private final Map<Hash, BitSet> byPayload = new HashMap<>();
  private final List<Queue<Hash>> byPeer;

  Endorsers(Committee committee) {
    this.needed = Math.max(committee.size() / 3 + 1, 2 * committee.quorum() - committee.size());
    this.byPeer = Stream.<Queue<Hash>>generate(ArrayDeque::new).limit(committee.size()).toList();
  }

  /** More than a third, and no fewer than it would take to fork history. One of them is honest. */
  int needed() {
    return needed;
  }

  void add(int peer, Hash payload) {
    if (has(peer, payload)) {
      return;
    }
    byPayload.computeIfAbsent(payload, _ -> new BitSet()).set(peer);
    Queue<Hash> said = byPeer.get(peer);
    said.add(payload);
    if (said.size() > REMEMBERED_MAX) {
      byPayload.computeIfPresent(
          said.remove(),
          (_, peers) -> {
            peers.clear(peer);
            return peers.isEmpty() ? null : peers;
          });
    }
  }

  boolean has(int peer, Hash payload) {
    BitSet peers = byPayload.get(payload);
    return peers != null && peers.get(peer);
  }

  boolean areEnoughFor(Hash payload) {
    BitSet peers = byPayload.get(payload);
    return peers != null && peers.cardinality() >= needed;
  }
}
