package tollgate.machine;

import tollgate.machine.state.State;

/**
 * What one look through the state may load and decode. It stops after the term that passes this.
 */
final class ReadLimit {
  private static final long TICKS_MAX = 1 << 20;

  private final State state;
  private final long endTicks;

  ReadLimit(State state) {
    this.state = state;
    this.endTicks = state.ticks() + TICKS_MAX;
  }

  boolean allowsMore() {
    return state.ticks() < endTicks;
  }
}
