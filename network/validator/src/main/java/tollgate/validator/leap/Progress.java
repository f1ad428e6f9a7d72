package tollgate.validator.leap;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import tollgate.host.Loop;

/**
 * How far we are behind the quorum, in time: for how long we have known of a certified height that
 * we have yet to reach. A slow network, a dear cut or a long link makes no one late by this.
 */
public final class Progress {
  /** A backlog that can be run in this time is run, since a leap leaves receipts to fetch. */
  static final long OVERDUE_MICROS = 1_500_000;

  /** Cuts that wait no longer than this are no queue. */
  public static final long LEVEL_MICROS = 200_000;

  /** One that trails serves again once it is so close. */
  private static final long CLOSE_MICROS = 600_000;

  /** If it keeps leaping, it must first go this long without, since a leap brings anyone close. */
  private static final long TRIAL_MICROS = 2_000_000;

  /** And it may have lost only this part of that time, or it is merely falling behind slowly. */
  private static final int TRIAL_PER_LOSS = 6;

  /** Cold code gets quick only by running, so for this long it tries again after every leap. */
  private static final long WARMING_MICROS = 40_000_000;

  /**
   * Later it only leaps between two trials, for this part of the time that it has trailed since.
   * That leaves its core to votes, and fewer scraps of history.
   */
  private static final int TRAILED_PER_REST = 4;

  private static final long REST_MICROS_MAX = 20_000_000;

  private final Loop loop;

  /** The greatest certified height that we knew of, from each time on. */
  private final NavigableMap<Long, Long> heightByMicros = new TreeMap<>();

  private long leaptMicros;
  private long trailingSinceMicros;
  private long restUntilMicros;
  private boolean isTrailing;
  private boolean isOnTrial;
  private boolean keepsLeaping;
  private long landedMicros = Long.MIN_VALUE;

  /** How long its last landing took to save, or has taken. It is 0 again once it has caught up. */
  private long saveMicros;

  private OptionalLong savingSinceMicros = OptionalLong.empty();

  public Progress(Loop loop) {
    this.loop = loop;
  }

  /** Whether it has asked to leap, and has yet to show that it can keep up by running cuts. */
  public boolean isTrailing() {
    return isTrailing;
  }

  public void tick(long networkHeight, long executedHeight) {
    long now = loop.nowMicros();
    heightByMicros.put(now, networkHeight);
    timeSave();
    Long needed = heightByMicros.floorKey(now - OVERDUE_MICROS - saveMicros);
    if (needed != null) {
      heightByMicros.headMap(needed).clear();
    }
    long closeMicros =
        keepsLeaping ? Math.min(CLOSE_MICROS, (now - leaptMicros) / TRIAL_PER_LOSS) : CLOSE_MICROS;
    isTrailing &=
        savingSinceMicros.isPresent()
            || executedHeight < heightKnownFor(closeMicros)
            || now - leaptMicros <= (keepsLeaping ? TRIAL_MICROS : 0);
    saveMicros = isTrailing ? saveMicros : 0;
  }

  /** Says whether later cuts wait for a landing to be saved. */
  public void setSaving(boolean isSaving) {
    timeSave();
    savingSinceMicros =
        isSaving
            ? OptionalLong.of(savingSinceMicros.orElse(loop.nowMicros()))
            : OptionalLong.empty();
  }

  private void timeSave() {
    savingSinceMicros.ifPresent(since -> saveMicros = loop.nowMicros() - since);
  }

  /** Whether another leap would take as long to save as it gains. In a stall no time is lost so. */
  boolean isBehindForItsSave(long height) {
    return saveMicros > 0 && !isStalled() && height >= heightKnownFor(OVERDUE_MICROS + saveMicros);
  }

  /** Whether it is level with the quorum, so that work which can wait holds no one up. */
  public boolean isLevel(long executedHeight) {
    return !isTrailing && executedHeight >= heightKnownFor(LEVEL_MICROS);
  }

  /** Whether one who is at this height should leap. */
  public boolean isOverdue(long height) {
    return height < heightKnownFor(OVERDUE_MICROS);
  }

  /** Never at the newest certified height: the next certificate may need our result. */
  boolean shouldRest(long height) {
    return isTrailing && !isOnTrial && height < networkHeight();
  }

  /** Whether certificates have stopped coming, so that the next may need our result. */
  public boolean isStalled() {
    return heightKnownFor(OVERDUE_MICROS) == networkHeight();
  }

  boolean hasLeaptLately() {
    return loop.nowMicros() - WARMING_MICROS < landedMicros;
  }

  long networkHeight() {
    return heightKnownFor(0);
  }

  void onAsked() {
    leaptMicros = loop.nowMicros();
    if (!isTrailing) {
      isTrailing = true;
      isOnTrial = true;
      trailingSinceMicros = leaptMicros;
    }
  }

  void onLanded() {
    onAsked();
    long now = loop.nowMicros();
    // Leaps in a row are one way, with no trial between.
    keepsLeaping = hasLeaptLately() && (keepsLeaping || now - CLOSE_MICROS > landedMicros);
    landedMicros = now;
    if (isOnTrial) {
      long trailedMicros = Math.max(0, now - trailingSinceMicros - WARMING_MICROS);
      restUntilMicros = now + Math.min(REST_MICROS_MAX, trailedMicros / TRAILED_PER_REST);
    }
    // Only a leap leaves it near enough for a trial.
    isOnTrial = restUntilMicros - now < OVERDUE_MICROS;
  }

  private long heightKnownFor(long micros) {
    Map.Entry<Long, Long> then = heightByMicros.floorEntry(loop.nowMicros() - micros);
    return then == null ? 0 : then.getValue();
  }
}
