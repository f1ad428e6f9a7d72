package tollgate.validator.history;

import static java.lang.System.Logger.Level.WARNING;

import tollgate.host.Loop;

/**
 * Keeps history from filling the disk, without pruning what is promised. It grows freely until only
 * twice the reserve is left. Then it may grow by the spare space in an hour, which leaves some
 * however long a flood lasts. Growth past that pace is a debt, and the debt's share of the free
 * space says what must wait.
 */
public final class Ration {
  private static final System.Logger LOG = System.getLogger(Ration.class.getName());
  private static final double HOUR_SECONDS = 3600;

  /** For votes, cuts and the state. On a small disk it is an eighth of what history could have. */
  private static final long RESERVE_BYTES_MAX = 1L << 30;

  /** Empty cuts must go on, since history ages only by their time. */
  private static final double BYTES_PER_SECOND_MIN = 4096;

  private static final long WARNING_GAP_MICROS = 60_000_000;

  private final Loop loop;
  private long freeBytes = Long.MAX_VALUE;
  private long spareBytes = Long.MAX_VALUE;
  private double debtBytes;
  private long debtMicros;
  private long nextWarningMicros = Long.MIN_VALUE;

  Ration(Loop loop) {
    this.loop = loop;
    this.debtMicros = loop.nowMicros();
  }

  public boolean admitsDear() {
    return debt() <= freeBytes / 8.0;
  }

  /**
   * Refusing dear deployments stops neither other lanes, nor runs and timers that were accepted
   * before. Payments are admitted for as long as cuts are taken, or those would shut them out.
   */
  public boolean takesCuts() {
    return debt() <= Math.max(freeBytes / 2.0, 2.0 * spareBytes);
  }

  boolean mayFetchOld() {
    return hasSpareSpace() || admitsDear();
  }

  /** While it has, old heights are no debt, or a new disk would close its door. */
  boolean hasSpareSpace() {
    return spareBytes > 0;
  }

  /** Says how much new heights have added, less what was pruned, and what is left. */
  void onGrown(long grownBytes, long keptBytes, long nowFreeBytes) {
    long reserveBytes = Math.min(RESERVE_BYTES_MAX, nowFreeBytes / 8 + keptBytes / 8);
    long owedBytes = Math.min(grownBytes, Math.max(0, 2 * reserveBytes - nowFreeBytes));
    debtBytes = Math.max(0, debt() + owedBytes);
    freeBytes = nowFreeBytes;
    spareBytes = freeBytes - reserveBytes;
    if (!(admitsDear() && hasSpareSpace()) && loop.nowMicros() >= nextWarningMicros) {
      nextWarningMicros = loop.nowMicros() + WARNING_GAP_MICROS;
      LOG.log(
          WARNING,
          "the disk has only %d MiB free, so history is rationed. Make room"
              .formatted(freeBytes >> 20));
    }
  }

  private double debt() {
    double seconds = (loop.nowMicros() - debtMicros) / 1e6;
    debtMicros = loop.nowMicros();
    debtBytes -= seconds * Math.max(BYTES_PER_SECOND_MIN, spareBytes / HOUR_SECONDS);
    debtBytes = Math.max(0, debtBytes);
    return debtBytes;
  }
}
