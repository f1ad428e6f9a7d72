package tollgate.validator.leap;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tollgate.host.Loop;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Counts how many more members can fail before the rest must slow down. One with a slow core or
 * disk still votes, so only its own word shows it. That word is for operators, and nothing else
 * rests on it.
 */
public final class Spares {
  private static final long REPEAT_MICROS = 5_000_000;

  /** So one that keeps up only by a leap now and then is no spare in between. */
  private static final long MEMORY_MICROS = 3 * REPEAT_MICROS;

  private final Loop loop;
  private final Peers peers;
  private final Map<Integer, Long> trailedMicros = new HashMap<>();

  public Spares(Loop loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
  }

  public void tick(boolean isTooSlow) {
    long now = loop.nowMicros();
    trailedMicros.values().removeIf(at -> now - at > MEMORY_MICROS);
    Long saidMicros = trailedMicros.get(peers.self());
    if (isTooSlow
        && peers.isMember()
        && (saidMicros == null || now - saidMicros >= REPEAT_MICROS)) {
      onTrailing(peers.self());
      peers.linked().stream()
          .filter(peer -> peers.answers(peer, Message.Trailing.KIND))
          .forEach(peer -> peers.send(peer, new Message.Trailing()));
    }
  }

  public void onTrailing(int member) {
    trailedMicros.put(member, loop.nowMicros());
  }

  /** Beside those who do not vote. Below zero, the network is stalled or waits for slow ones. */
  public int count(Collection<Integer> out) {
    Set<Integer> lacking = new HashSet<>(out);
    lacking.addAll(trailedMicros.keySet());
    return peers.committee().size() - peers.committee().quorum() - lacking.size();
  }
}
