package tollgate.node.link;

import java.util.ArrayDeque;
import java.util.Queue;
import tollgate.host.Loop;
import tollgate.validator.pace.TokenBucket;

/**
 * How many dials may be under way. TCP cannot tell that a thousand new connections crowd one
 * network or one core, so the window here grows with each prompt handshake and shrinks with each
 * late one.
 */
final class DialPace {
  static final int WINDOW_MIN = 4;
  static final int WINDOW_FIRST = 8;
  static final int WINDOW_MAX = 64;

  /**
   * Twice the three round trips of a handshake over the widest distance. An older dial goes on, but
   * outside the window, so that silent peers cannot hold up the rest.
   */
  static final long PROMPT_MICROS = 1_500_000;

  /** The pace after failures, to all peers together. A peer that comes back dials us itself. */
  static final int RETRIES_PER_SECOND = 20;

  /** A dial that works is a sign that a partition has healed, and lets more follow at once. */
  private static final int RETRIES_PER_SUCCESS = 4;

  private final Loop loop;
  private final TokenBucket retries;
  private final Queue<Long> startsMicros = new ArrayDeque<>();
  private int window = WINDOW_FIRST;

  DialPace(Loop loop) {
    this.loop = loop;
    retries = new TokenBucket(RETRIES_PER_SECOND, WINDOW_MAX, loop.nowMicros());
  }

  boolean hasRoom() {
    while (!startsMicros.isEmpty() && !isPrompt(startsMicros.element())) {
      startsMicros.remove();
    }
    return startsMicros.size() < window;
  }

  /** Whether a peer whose last dial failed may be dialed now. If so, that is counted. */
  boolean takeRetry() {
    return retries.trySpend(1, loop.nowMicros());
  }

  long microsToRetry() {
    return retries.waitMicros(1, loop.nowMicros());
  }

  /** Counts a dial, and returns the moment by which {@link #onEnded} knows it. */
  long onStarted() {
    long now = loop.nowMicros();
    startsMicros.add(now);
    return now;
  }

  /** A failure leaves the window alone, since a dead peer says nothing about crowding. */
  void onEnded(long startMicros, boolean isLinked) {
    startsMicros.remove(startMicros);
    if (isLinked) {
      window =
          Math.clamp(isPrompt(startMicros) ? window + 1 : window * 3 / 4, WINDOW_MIN, WINDOW_MAX);
      retries.spend(-RETRIES_PER_SUCCESS, loop.nowMicros());
    }
  }

  private boolean isPrompt(long startMicros) {
    return loop.nowMicros() - startMicros < PROMPT_MICROS;
  }
}
