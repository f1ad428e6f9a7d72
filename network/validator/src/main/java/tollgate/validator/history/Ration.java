package tollgate.validator.history;

import static java.lang.System.Logger.Level.WARNING;

import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.validator.pace.DecayingSum;

/**
 * Keeps a validator from filling its disk, without pruning what is promised. Its files grow freely
 * until only twice the reserve is left. Then they may grow by the spare space in an hour, which
 * leaves some however long a flood lasts. Growth past that pace is a debt, and the debt's share of
 * the free space says what must wait. A debt reaches any share before that space is gone, so this
 * holds on a shared disk too. See journal/small-disks.md.
 */
public final class Ration {
  private static final System.Logger LOG = System.getLogger(Ration.class.getName());
  private static final double HOUR_SECONDS = 3600;
  private static final long RESERVE_BYTES_MAX = 1L << 30;

  /** Empty cuts must go on, since history ages only by their time. */
  private static final double BYTES_PER_SECOND_MIN = 4096;

  /** No less than a usual deployment adds to all files together. */
  private static final double ORDINARY_BYTES = 2048;

  private static final double BRAKING_SECONDS = 20;
  private static final long BURST_MICROS = 1_000_000;
  private static final long WARNING_GAP_MICROS = 60_000_000;

  /** What all our files take, history's part of that, and what the disk has left. */
  record Usage(long allBytes, long historyBytes, long freeBytes) {
    /** The other files are logs, which go on growing for a while after the door has closed. */
    long reserveBytes() {
      long logBytes = Math.max(0, allBytes - historyBytes);
      return Math.min(RESERVE_BYTES_MAX, freeBytes / 8 + historyBytes / 8 + logBytes / 4);
    }

    long spareBytes() {
      return freeBytes - reserveBytes();
    }

    long bytesToMark() {
      return Math.max(0, freeBytes - 2 * reserveBytes());
    }

    long bytesPastMark() {
      return Math.max(0, 2 * reserveBytes() - freeBytes);
    }

    double bytesPerSecond() {
      return Math.max(BYTES_PER_SECOND_MIN, spareBytes() / HOUR_SECONDS);
    }
  }

  private final Loop loop;
  private final DebtNote note;
  private final DecayingSum offeredBytes = new DecayingSum(2 * BURST_MICROS);

  /** What the last run owed, until this one has measured the disk. */
  private DebtNote.Debts inherited = DebtNote.Debts.NONE;

  private int doors = 1;

  /** So that what the first measurement finds is no growth. */
  private Usage usage = new Usage(Long.MAX_VALUE / 2, 0, Long.MAX_VALUE);

  private double allDebtBytes;

  /** History's growth lasts, so a log that is freed does not make up for it. */
  private double historyDebtBytes;

  private long debtMicros;
  private long nextOrdinaryMicros = Long.MIN_VALUE;
  private long nextWarningMicros = Long.MIN_VALUE;

  Ration(Host host) {
    this.loop = host.loop();
    this.note = new DebtNote(host);
    this.debtMicros = loop.nowMicros();
  }

  /** Returns whether the last run left debts. No cut is then taken before a measurement. */
  boolean open() {
    inherited = note.read();
    return isUnmeasured();
  }

  /** Says how many doors admit what this disk must keep. */
  public void shareAmong(int doorCount) {
    doors = doorCount;
  }

  /** Whether growth is a debt now, so that nothing should be kept that can be spared. */
  public boolean isShort() {
    return usage.bytesPastMark() > 0;
  }

  /** Anyone can ask for a hold of cuts, so it must end before a short disk costs old receipts. */
  public boolean isNearlyShort() {
    return usage.bytesToMark() <= usage.reserveBytes() / 4;
  }

  /** Whether it is so far from that, that old cuts which are fetched will not soon go again. */
  public boolean isRoomy() {
    return usage.bytesToMark() > usage.reserveBytes();
  }

  public boolean admitsDear() {
    return !isDeepInDebt() && admitsOrdinary();
  }

  /**
   * The door slows before the cuts do, since only cuts answer what was admitted, and free the logs.
   * It still admits its share of the pace, or a long run could shut out all payments.
   */
  public boolean admitsOrdinary() {
    return takesCuts() && loop.nowMicros() >= nextOrdinaryMicros;
  }

  /** The door spreads what it may yet add over some seconds, so that its rate falls evenly. */
  public void onAdmitted() {
    double creditBytes = Math.max(0, usage.bytesToMark() + usage.freeBytes / 6.0 - debt());
    double gapSeconds =
        doors * ORDINARY_BYTES / (usage.bytesPerSecond() + creditBytes / BRAKING_SECONDS);
    long earliestMicros = loop.nowMicros() - (creditBytes > 0 ? BURST_MICROS : 0);
    nextOrdinaryMicros = Math.max(nextOrdinaryMicros, earliestMicros) + (long) (1e6 * gapSeconds);
  }

  /**
   * Whether all that can wait must, even a new base of the state. All who share a disk must stop at
   * about the same free space, or the last would shrink it until the others' debts stop the cuts.
   */
  public boolean isCramped() {
    return !hasSpareSpace() && isDeepInDebt();
  }

  /**
   * Our door stops neither other lanes, nor runs and timers that were accepted before. Logs stop
   * the cuts only as a last resort.
   */
  public boolean takesCuts() {
    return !isUnmeasured()
        && debt() <= 4.0 * usage.freeBytes
        && historyDebtBytes <= Math.max(usage.freeBytes / 2.0, 2.0 * usage.spareBytes());
  }

  /**
   * The same for a frame of so many bytes. A backlog comes faster than the disk is measured, so one
   * that is deep in debt takes nothing while more comes in seconds than {@link #bytesAtOnce}.
   */
  public boolean takesFrame(int bytes) {
    if (!isDeepInDebt()) {
      return takesCuts();
    }
    offeredBytes.add(bytes, loop.nowMicros());
    return takesCuts() && offeredBytes.get(loop.nowMicros()) <= bytesAtOnce();
  }

  /** How much of blocks or changes there is room for. Each byte is written to several files. */
  public long bytesAtOnce() {
    return usage.freeBytes / 8;
  }

  boolean mayFetchOld() {
    return !isCramped();
  }

  /** While it has, old heights are no debt, or a new disk would close its door. */
  boolean hasSpareSpace() {
    return usage.spareBytes() > 0;
  }

  /**
   * @param grownBytes what a job has added to history, less what it pruned
   * @param isRationed whether that can be a debt
   */
  void onMeasured(Usage now, long grownBytes, boolean isRationed) {
    long excusedBytes = isRationed ? 0 : Math.max(0, grownBytes);
    allDebtBytes += Math.min(now.allBytes - usage.allBytes - excusedBytes, now.bytesPastMark());
    historyDebtBytes += Math.min(grownBytes - excusedBytes, now.bytesPastMark());
    usage = now;
    allDebtBytes = Math.max(0, allDebtBytes) + inherited.allBytes();
    historyDebtBytes = Math.max(0, historyDebtBytes) + inherited.historyBytes();
    inherited = DebtNote.Debts.NONE;
    note.keep(new DebtNote.Debts((long) allDebtBytes, (long) historyDebtBytes), now.freeBytes / 64);
    if ((isDeepInDebt() || !hasSpareSpace()) && loop.nowMicros() >= nextWarningMicros) {
      nextWarningMicros = loop.nowMicros() + WARNING_GAP_MICROS;
      LOG.log(
          WARNING,
          "the disk has only %d MiB free, so deployments are rationed. Make room"
              .formatted(usage.freeBytes >> 20));
    }
  }

  boolean isDeepInDebt() {
    return debt() > usage.freeBytes / 8.0;
  }

  private boolean isUnmeasured() {
    return !inherited.equals(DebtNote.Debts.NONE);
  }

  /** Brings both debts up to date, and returns the greater. */
  private double debt() {
    double paidBytes = (loop.nowMicros() - debtMicros) / 1e6 * usage.bytesPerSecond();
    debtMicros = loop.nowMicros();
    allDebtBytes = Math.max(0, allDebtBytes - paidBytes);
    historyDebtBytes = Math.max(0, historyDebtBytes - paidBytes);
    return Math.max(allDebtBytes, historyDebtBytes);
  }
}
