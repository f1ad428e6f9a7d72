package tollgate.machine;

import tollgate.machine.primitive.Meter;
import tollgate.machine.state.State;

/** The work that the present task may still do. Whatever can stop half way asks here. */
final class Slice {
  private final Meter meter;
  private final State state;
  private long endTicks;
  private boolean mustAdvance;
  private boolean hasAdvanced;
  private boolean isCutShort;

  Slice(Meter meter, State state) {
    this.meter = meter;
    this.state = state;
  }

  /** The cut's work so far, with that of loading the state and storing it as it now stands. */
  long ticks() {
    return meter.ticks() + state.ticks();
  }

  /**
   * The same with what the disk costs more. Carried work is paced by this, while slices are not, so
   * that what fits a slice does so at any size.
   */
  long pacedTicks() {
    return ticks() + state.diskTicks();
  }

  /**
   * Begins a task.
   *
   * @param mustAdvance whether its first indivisible part may overrun, so that every task can end
   */
  void begin(long ticks, boolean mustAdvance) {
    this.endTicks = ticks() + ticks;
    this.mustAdvance = mustAdvance;
    this.hasAdvanced = false;
    this.isCutShort = false;
  }

  /** How much an indivisible part may take, if its own limit is so much. */
  long allowance(long ticksMax) {
    return mustAdvance ? ticksMax : Math.clamp(endTicks - ticks(), 0, ticksMax);
  }

  /** Whether a part that takes so much may begin. If not, the task is cut short. */
  boolean admits(long ticks) {
    isCutShort |= allowance(ticks) < ticks;
    return !isCutShort;
  }

  boolean hasRoom() {
    return admits(1);
  }

  /** Notes that a part has been done. */
  void advance() {
    mustAdvance = false;
    hasAdvanced = true;
  }

  boolean hasAdvanced() {
    return hasAdvanced;
  }

  void cutShort() {
    isCutShort = true;
  }

  boolean isCutShort() {
    return isCutShort;
  }
}
