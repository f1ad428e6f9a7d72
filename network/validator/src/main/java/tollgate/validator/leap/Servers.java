package tollgate.validator.leap;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import tollgate.host.Loop;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Whom to ask for a leap, and how long to wait. A peer is asked again for as long as its leaps are
 * quick. Otherwise those of our own region take turns, which gives liars only their share. A far
 * one takes many long round trips to bring a leap, so it is asked only when near ones have failed.
 */
final class Servers {
  /** After so many failures in a row, it is likely that no one can serve us. */
  private static final int TRIES_MAX = 8;

  /**
   * Only so many near ones are tried in a row, since a whole region may be coming back together.
   */
  private static final int NEAR_TURNS = 2;

  /**
   * A server must bring 8 MB a second, or as little as 2 once others have been too slow for that.
   */
  private static final long MICROS_PER_SLICE_MIN = 55_000;

  private static final long MICROS_PER_SLICE_MAX = 220_000;

  private static final long PAUSE_MICROS_MIN = 500_000;

  /** Fetches that fail may be taking a thin link from the cuts. */
  private static final long PAUSE_MICROS_MAX = 16_000_000;

  private static final long LIAR_REST_MICROS = 600_000_000;

  private static final int NO_ONE = -1;

  private final Loop loop;
  private final Peers peers;
  private final BitSet hadTurn = new BitSet();
  private final Map<Integer, Long> liedMicros = new HashMap<>();
  private final BitSet quick = new BitSet();
  private long microsPerSlice = MICROS_PER_SLICE_MIN;
  private int lastSlow = NO_ONE;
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

  long microsPerSlice() {
    return microsPerSlice;
  }

  /** Whether fetches have been late, which may be our own link's fault. */
  boolean seemSlow() {
    return microsPerSlice > MICROS_PER_SLICE_MIN;
  }

  Optional<Integer> next(IntPredicate isBusy) {
    if (loop.nowMicros() < pausedUntilMicros) {
      return Optional.empty();
    }
    List<Integer> free = new ArrayList<>(usable());
    if (free.size() > 1) {
      free.removeIf(peer -> peer == lastSlow);
    }
    free.removeIf(isBusy::test);
    boolean wantsNear = failures < NEAR_TURNS;
    Optional<Integer> next =
        free.stream()
            .filter(quick::get)
            .min(Comparator.comparing(peer -> !peers.isNear(peer)))
            .or(
                () ->
                    nextInTurn(free.stream().filter(it -> wantsNear && peers.isNear(it)).toList()))
            .or(() -> nextInTurn(free.reversed()));
    next.ifPresent(quick::clear);
    return next;
  }

  private Optional<Integer> nextInTurn(List<Integer> some) {
    if (some.stream().allMatch(hadTurn::get)) {
      some.forEach(hadTurn::clear);
    }
    Optional<Integer> next = some.stream().filter(peer -> !hadTurn.get(peer)).findFirst();
    next.ifPresent(hadTurn::set);
    return next;
  }

  void giveTurnBack(int server) {
    hadTurn.clear(server);
  }

  /** One that was not quick is not asked twice running, even if no other is near. */
  void onLanded(int server, boolean wasQuick) {
    quick.set(server, wasQuick);
    lastSlow = wasQuick ? NO_ONE : server;
  }

  void onLate() {
    microsPerSlice = Math.min(MICROS_PER_SLICE_MAX, 2 * microsPerSlice);
  }

  /** The next time it is behind, it begins with the nearest again. */
  void onKeepingUp() {
    quick.clear();
    hadTurn.clear();
    lastSlow = NO_ONE;
    microsPerSlice = MICROS_PER_SLICE_MIN;
  }

  void forgetFailures() {
    failures = 0;
    pauseMicros = PAUSE_MICROS_MIN;
    pausedUntilMicros = Long.MIN_VALUE;
  }

  void onLie(int server) {
    quick.clear(server);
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
