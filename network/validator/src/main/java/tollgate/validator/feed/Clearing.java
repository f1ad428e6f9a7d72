package tollgate.validator.feed;

import tollgate.host.Loop;
import tollgate.validator.history.History;
import tollgate.validator.history.Ration;

/**
 * Decides all that a node gives up to make room on its disk. It takes one step at a time, in the
 * order of {@link Step}, and measures the disk before each, so a shortage costs only what ends it.
 */
public final class Clearing {
  /** Some file systems show freed room only seconds later, and receipts may not come back. */
  private static final long RECEIPTS_GAP_MICROS = 1_000_000;

  /** Each includes those before it. */
  public enum Step {
    NOTHING,
    /** Anyone can ask for one. */
    HOLDS,
    /** The log's files, to which no more cuts are copied. */
    OLD_CUTS,
    /** The aged cuts that the ordering still holds. */
    RECENT_CUTS,
    /** This and the next are taken only while the disk is short, and not just nearly so. */
    OLDER_SNAPSHOT,
    /** Only those that are past the time for which they are promised. */
    OLD_RECEIPTS
  }

  private final Loop loop;
  private final KeptCuts kept;
  private final History history;
  private Step step = Step.NOTHING;
  private long receiptsMicros = Long.MIN_VALUE;
  private boolean isBusy;

  public Clearing(Loop loop, KeptCuts kept, History history) {
    this.loop = loop;
    this.kept = kept;
    this.history = history;
  }

  public boolean givesUp(Step what) {
    return step.compareTo(what) >= 0;
  }

  /** Call it often, each time after those who heed {@link #givesUp} have queued their deletions. */
  public void tick() {
    if (isBusy) {
      return;
    }
    if (history.ration().isNearlyShort()) {
      isBusy = true;
      history.measure(this::dropCuts);
    } else {
      step = Step.NOTHING;
    }
  }

  private void dropCuts() {
    if (!history.ration().isNearlyShort()) {
      rest(Step.NOTHING);
    } else if (!givesUp(Step.HOLDS)) {
      rest(Step.HOLDS);
    } else {
      loop.work(
          Loop.Worker.BULK,
          kept::dropOldest,
          hasMore -> history.measure(hasMore ? () -> rest(Step.OLD_CUTS) : this::goOn));
    }
  }

  private void goOn() {
    Ration ration = history.ration();
    if (!ration.isNearlyShort()) {
      rest(Step.NOTHING);
    } else if (!givesUp(Step.RECENT_CUTS) || !ration.isShort()) {
      rest(Step.RECENT_CUTS);
    } else if (!givesUp(Step.OLDER_SNAPSHOT) || loop.nowMicros() < receiptsMicros) {
      rest(Step.OLDER_SNAPSHOT);
    } else {
      receiptsMicros = loop.nowMicros() + RECEIPTS_GAP_MICROS;
      history.dropOldest(() -> rest(Step.OLD_RECEIPTS));
    }
  }

  private void rest(Step reached) {
    step = reached;
    isBusy = false;
  }
}
