package tollgate.consensus;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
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
 * ahead. Its blocks are judged then, and need not be final. So however dear the cuts under way are,
 * a censor is found out by the first that it makes after the usual wait. Its time is judged by
 * final cuts, which can take k + 1 more.
 *
 * <p>This decides only when we vote to skip or withhold a vote. The voting rules are safe whenever
 * those happen.
 */
final class LeadersTime {
  private static final int KEPT_VIEWS = 4 * Terms.NEAR_VIEWS;

  private final Context context;

  /** When a cut was made, all pauses together as they stood then, and its size. */
  private record Made(long atMicros, long pausedMicros, long bytes) {}

  private final NavigableMap<Long, Made> madeByView = new TreeMap<>();

  private long endedPausesMicros;
  private long pausedAtFinalCutMicros;
  private long pauseStartMicros;
  private long reachedView;
  private long firstView;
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

  void onProposal(Cut cut) {
    madeByView.put(cut.view(), new Made(context.nowMicros(), pausedMicros(), cut.sizeBytes()));
    if (madeByView.size() > KEPT_VIEWS) {
      madeByView.pollFirstEntry();
    }
  }

  void onView(long currentView) {
    long reach = context.terms().reachOf(currentView);
    if (reach > reachedView) {
      madeByView
          .subMap(reachedView, false, reach, true)
          .replaceAll((_, early) -> new Made(context.nowMicros(), pausedMicros(), early.bytes));
    }
    reachedView = reach;
    firstView = context.terms().firstViewOf(context.terms().termOf(currentView));
  }

  void onFinalization(long view) {
    Map.Entry<Long, Made> made = madeByView.floorEntry(view);
    pausedAtFinalCutMicros = made == null ? pausedAtFinalCutMicros : made.getValue().pausedMicros;
  }

  /**
   * How long ago this term's leader began on the newest cuts that hold so many bytes, if it has.
   */
  OptionalLong microsSinceItOrdered(long bytes) {
    long leftBytes = bytes;
    for (Made made :
        madeByView.subMap(firstView, true, reachedView, true).descendingMap().values()) {
      leftBytes -= made.bytes;
      if (leftBytes <= 0) {
        return OptionalLong.of(context.microsSince(made.atMicros));
      }
    }
    return OptionalLong.empty();
  }

  /** How long the brake has been on since the newest final cut was made. */
  long excusedMicros() {
    return pausedMicros() - pausedAtFinalCutMicros;
  }

  /** The same since the newest cut was made, final or not. */
  long excusedSinceNewestMicros() {
    Map.Entry<Long, Made> newest = madeByView.floorEntry(reachedView);
    return newest == null
        ? excusedMicros()
        : Math.min(excusedMicros(), pausedMicros() - newest.getValue().pausedMicros);
  }

  private long pausedMicros() {
    return endedPausesMicros + (isPaused ? context.microsSince(pauseStartMicros) : 0);
  }
}
