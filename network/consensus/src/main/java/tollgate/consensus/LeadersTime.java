package tollgate.consensus;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The time that counts against a leader, given the {@link Brake}. A leader chooses how dear its
 * cuts are, and so when the brake is on. So the brake must excuse only what it can cause.
 *
 * <ul>
 *   <li>It can keep a cut from being made or voted for. So deadlines for cuts and finalizations run
 *       on a clock that stands still while it is on, and is never set back.
 *   <li>It cannot change what a cut holds. A leader that has made a cut was free at that moment,
 *       and answers for the blocks that it left out and the time that it gave. Only the pauses
 *       since then are excused.
 * </ul>
 *
 * <p>A cut counts as made when it has both come and is within reach of our votes. An honest leader
 * makes none sooner, but for the journey of a certificate, and a liar gains nothing by sending cuts
 * ahead. So a censor is found out by the first final cut that was made after the usual wait.
 * However dear they are, the cuts under way add at most k + 1 before that wait, and as many after
 * it.
 *
 * <p>This decides only when we vote to skip or withhold a vote. The voting rules are safe whenever
 * those happen.
 */
final class LeadersTime {
  private static final int KEPT_VIEWS = 4 * Terms.NEAR_VIEWS;

  private final Context context;

  /** All pauses together, as they stood when each open view's cut was made. */
  private final NavigableMap<Long, Long> pausedMicrosByView = new TreeMap<>();

  private long endedPausesMicros;
  private long pausedAtFinalCutMicros;
  private long pauseStartMicros;
  private long reachedView;
  private boolean isPaused;

  LeadersTime(Context context) {
    this.context = context;
  }

  void onBrake(boolean isOn) {
    endedPausesMicros = pausedMicros();
    pauseStartMicros = context.nowMicros();
    isPaused = isOn;
  }

  boolean isPaused() {
    return isPaused;
  }

  /** The clock that stands still. */
  long nowMicros() {
    return context.nowMicros() - pausedMicros();
  }

  long microsSince(long momentMicros) {
    return nowMicros() - momentMicros;
  }

  void onProposal(long view) {
    pausedMicrosByView.put(view, pausedMicros());
    if (pausedMicrosByView.size() > KEPT_VIEWS) {
      pausedMicrosByView.pollFirstEntry();
    }
  }

  void onView(long currentView) {
    long reach = context.terms().reachOf(currentView);
    for (long view = Math.max(currentView, reachedView + 1); view <= reach; view++) {
      onProposal(view);
    }
    reachedView = reach;
  }

  void onFinalization(long view) {
    Map.Entry<Long, Long> made = pausedMicrosByView.floorEntry(view);
    pausedAtFinalCutMicros = made == null ? pausedAtFinalCutMicros : made.getValue();
    pausedMicrosByView.headMap(view, true).clear();
  }

  /** How long the brake has been on since the newest final cut was made. */
  long excusedMicros() {
    return pausedMicros() - pausedAtFinalCutMicros;
  }

  private long pausedMicros() {
    return endedPausesMicros + (isPaused ? context.microsSince(pauseStartMicros) : 0);
  }
}
