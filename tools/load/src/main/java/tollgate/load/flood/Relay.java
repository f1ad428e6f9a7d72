package tollgate.load.flood;

import tollgate.protocol.Purse;

/**
 * One large balance that moves to a fresh purse every second, so that each can look rich for a
 * moment. It goes home at the end of each lap, and another user's begins the next.
 */
record Relay(Purse home, long tag, long beganMs) {
  static final long HOP_MS = 1_000;
  static final int HOPS = 20;

  private static final long TOKENS = 400_000_000;

  /** Each holder keeps this much, for the fuel and the next purse's deposit. */
  private static final long KEPT = 1_000;

  boolean isOverAt(long nowMs) {
    return hopAt(nowMs) >= HOPS;
  }

  int hopAt(long nowMs) {
    return (int) ((nowMs - beganMs) / HOP_MS);
  }

  Purse holder(int hop) {
    return hop % HOPS == 0
        ? home
        : new Purse(home.policy(), "relay " + Long.toHexString(tag + hop));
  }

  /** What a hop's holder passes on. */
  long tokens(int hop) {
    return TOKENS - KEPT * hop;
  }
}
