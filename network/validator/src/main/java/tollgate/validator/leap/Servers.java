package tollgate.validator.leap;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tollgate.host.Loop;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Whom to ask for a leap. One peer is asked for as long as its leaps reach the present. Otherwise
 * all take turns, which spreads a long way over many, and gives liars only their share.
 */
final class Servers {
  /** After so many failures in a row, it is likely that no one can serve us. */
  private static final int TRIES_MAX = 8;

  /** Only so many near ones go first, since a whole region may be coming back together. */
  private static final int NEAR_TURNS = 2;

  private static final long PAUSE_MICROS_MIN = 500_000;

  /** Fetches that fail may be taking a thin link from the cuts. */
  private static final long PAUSE_MICROS_MAX = 16_000_000;

  private static final long LIAR_REST_MICROS = 600_000_000;

  private final Loop loop;
  private final Peers peers;
  private final BitSet hadTurn = new BitSet();
  private final Map<Integer, Long> liedMicros = new HashMap<>();
  private Optional<Integer> proven = Optional.empty();
  private int failures;
  private long pauseMicros = PAUSE_MICROS_MIN;
  private long pausedUntilMicros = Long.MIN_VALUE;

  Servers(Loop loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
  }

  /** Whether all that were tried have failed, since the last that did not. */
  boolean haveFailed() {
    return pauseMicros > PAUSE_MICROS_MIN || usable().isEmpty();
  }

  Optional<Integer> next() {
    if (loop.nowMicros() < pausedUntilMicros) {
      return Optional.empty();
    }
    List<Integer> usable = usable();
    if (usable.stream().allMatch(hadTurn::get)) {
      hadTurn.clear();
    }
    List<Integer> inTurn = hadTurn.cardinality() < NEAR_TURNS ? usable : usable.reversed();
    Optional<Integer> next =
        proven
            .filter(usable::contains)
            .or(() -> inTurn.stream().filter(peer -> !hadTurn.get(peer)).findFirst());
    proven = Optional.empty();
    next.ifPresent(hadTurn::set);
    return next;
  }

  void onReachedPresent(int server) {
    proven = Optional.of(server);
  }

  /** The next time it is behind, it begins with the nearest again. */
  void onKeepingUp() {
    proven = Optional.empty();
    hadTurn.clear();
  }

  void forgetFailures() {
    failures = 0;
    pauseMicros = PAUSE_MICROS_MIN;
    pausedUntilMicros = Long.MIN_VALUE;
  }

  void onLie(int server) {
    liedMicros.put(server, loop.nowMicros());
  }

  void onFailure() {
    if (++failures >= Math.min(TRIES_MAX, usable().size())) {
      pause();
    }
  }

  void pause() {
    failures = 0;
    pausedUntilMicros = loop.nowMicros() + pauseMicros;
    pauseMicros = Math.min(PAUSE_MICROS_MAX, 2 * pauseMicros);
  }

  private List<Integer> usable() {
    liedMicros.values().removeIf(at -> loop.nowMicros() - at > LIAR_REST_MICROS);
    return peers.linked().stream()
        .filter(peer -> peers.answers(peer, Message.RouteRequest.KIND))
        .filter(peer -> !liedMicros.containsKey(peer))
        .toList();
  }
}
