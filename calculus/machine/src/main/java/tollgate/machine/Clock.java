package tollgate.machine;

import tollgate.machine.edition.Gate;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;

/**
 * The time of plain contracts. It is the cut's, unless calls of earlier cuts have yet to get their
 * slices. It then stays at the oldest one's time, and goes through the times of later cuts as their
 * calls start. So each call and timer sees what it would have seen with no wait, and nothing that
 * has run has seen a later time.
 */
public final class Clock {
  /** Waiting changes no outcome: see {@code tollgate.state.Lineup}. */
  public static final Gate KEEPS_ORDER = Gate.since(9);

  private final State state;
  private final long cutMs;

  /** As {@link Elsewhere#earliestMs}. */
  private final long earliestMs;

  private long nowMs;
  private long firstSerial;

  Clock(State state, long cutMs, long earliestMs) {
    this.earliestMs = earliestMs;
    this.state = state;
    this.cutMs = cutMs;
    this.nowMs = state.edition().has(KEEPS_ORDER) ? state.clockMs() : cutMs;
    this.firstSerial = nowMs > 0 && nowMs < cutMs ? state.clockSerial() : state.nextSerial();
  }

  long nowMs() {
    return nowMs;
  }

  /** One that meets no other learns nothing from them, so it has a clock of its own. */
  long nowMsOf(Run run) {
    if (run.isIsolated()) {
      return run.standing().isPrompt() ? run.timeMs() : cutMs;
    }
    return Math.max(Math.max(nowMs, earliestMs), run.timeMs());
  }

  /** Whatever has a lower serial was there before the present time. */
  long firstSerial() {
    return firstSerial;
  }

  /** Whether going on to a time would pass a timer that has yet to fire. */
  boolean hasTimerBefore(long timeMs) {
    return timeMs > nowMs && state.space().timetable().nextDueMs().orElse(Long.MAX_VALUE) <= timeMs;
  }

  void advanceTo(long timeMs) {
    if (timeMs > nowMs) {
      nowMs = timeMs;
      firstSerial = state.nextSerial();
    }
  }

  /** A cut that leaves nothing to do stores no time, and so an idle one changes no record. */
  void store() {
    if (state.edition().has(KEEPS_ORDER)) {
      boolean isNeeded =
          nowMs < cutMs
              || state.agenda().tasks() > 0
              || state.space().timetable().nextDueMs().orElse(Long.MAX_VALUE) <= cutMs;
      state.setClock(isNeeded ? nowMs : 0, firstSerial);
    }
  }
}
