package tollgate.validator.snapshot;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Function;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Paces what we tell peers about our snapshots. All validators finish theirs together, and each
 * telling all at once would be a million frames among a thousand.
 */
final class Announcer {
  /** At ten ticks a second, a thousand peers hear before the next snapshot. */
  static final int TOLD_PER_TICK = 2;

  /** Peers are asked again after waits that double, up to this many rounds. */
  static final int ROUNDS_BETWEEN_ASKS_MAX = 16;

  private final Peers peers;
  private final Function<Boolean, Message> offers;
  private final SequencedSet<Integer> untold = new LinkedHashSet<>();
  private final BitSet asked = new BitSet();

  /** {@code offers} makes our offers as they are at the time, with or without asking. */
  Announcer(Peers peers, Function<Boolean, Message> offers) {
    this.peers = peers;
    this.offers = offers;
  }

  void tellAllInTurn() {
    untold.addAll(peers.linked());
  }

  void tick() {
    for (int i = 0; i < TOLD_PER_TICK && !untold.isEmpty(); i++) {
      peers.send(untold.removeFirst(), offers.apply(false));
    }
  }

  /**
   * Asks for peers' offers, all at once so that they pin the same live snapshot. Most rounds of a
   * long search ask only those whose links are new.
   *
   * @param round counts from 0 in each search
   */
  void ask(int round) {
    if (Integer.bitCount(round) <= 1 || round % ROUNDS_BETWEEN_ASKS_MAX == 0) {
      asked.clear();
    }
    for (int peer : peers.linked()) {
      if (!asked.get(peer)) {
        asked.set(peer);
        peers.send(peer, offers.apply(true));
      }
    }
  }
}
