package tollgate.runtime;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.runtime.storage.OrderedMap;

/**
 * The time that a service's turns see once strangers have held one up. It stops while that turn
 * waits, and then skips from each due time to the next until it has caught up. So the turns do what
 * they would have done, only later: a timer for {@code now()} and a period is not pushed past the
 * end.
 */
record HeldClock(OrderedMap state, long cutMs) {
  /** The time for a turn that fell due at some time. */
  long nowMs(long dueMs) {
    byte[] record = state.get(Layout.CLOCK_KEY);
    if (record == null) {
      return Math.max(dueMs, cutMs);
    }
    Decoder in = new Decoder(record);
    long shownMs = in.nat();
    long runMs = in.remaining() == 0 ? 0 : cutMs - in.nat();
    return Math.max(dueMs, shownMs + runMs);
  }

  void stopAt(long shownMs) {
    state.put(Layout.CLOCK_KEY, new Encoder().nat(shownMs).toArray());
  }

  /**
   * After a turn. It runs between cuts, or a timer that sets itself for now would never move it.
   */
  void goOnFrom(long shownMs) {
    if (isBehind()) {
      state.put(Layout.CLOCK_KEY, new Encoder().nat(shownMs).nat(cutMs).toArray());
    }
  }

  void dropIfCaughtUp(Deployed service) {
    if (isBehind() && (service.dueMs() > cutMs || state.get(Layout.WINDING_UP_KEY) != null)) {
      state.remove(Layout.CLOCK_KEY);
    }
  }

  private boolean isBehind() {
    return state.get(Layout.CLOCK_KEY) != null;
  }
}
