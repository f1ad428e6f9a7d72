package tollgate.validator;

import static java.lang.System.Logger.Level.WARNING;

import tollgate.host.Loop;
import tollgate.validator.pace.DecayingSum;

/**
 * Notices that a worker is stuck on the disk, by how long an empty job waits for it. The others'
 * certificates would keep the validator current meanwhile, though it neither votes nor saves.
 */
final class DiskWatch {
  private static final System.Logger LOG = System.getLogger(Validator.class.getName());
  private static final long PROBE_GAP_MICROS = 1_000_000;
  private static final long PROMPT_JOB_MICROS = 1_000_000;

  /** A sync that takes longer holds up a vote for several cuts' time. */
  private static final long BRISK_JOB_MICROS = 250_000;

  private static final long MEMORY_MICROS = 5_000_000;

  private final DecayingSum overdueMicros = new DecayingSum(MEMORY_MICROS);
  private final Loop loop;
  private final Loop.Worker worker;
  private final long patienceMicros;
  private long probedMicros;
  private long tickedMicros;
  private boolean isProbing;
  private boolean isStuck;

  DiskWatch(Loop loop, Loop.Worker worker, long patienceMicros) {
    this.loop = loop;
    this.worker = worker;
    this.patienceMicros = patienceMicros;
    this.probedMicros = loop.nowMicros();
    this.tickedMicros = probedMicros;
  }

  boolean isStuck() {
    return isStuck;
  }

  /** Whether the disk may have hung. No one can tell that from a slow one yet. */
  boolean isAwaited() {
    return loop.jobAgeMicros(worker) > PROMPT_JOB_MICROS;
  }

  /**
   * Whether its jobs have lately been overdue for a third of the time. One slow job is not that.
   */
  boolean isSlow() {
    return overdueMicros.get(loop.nowMicros()) > MEMORY_MICROS / 3.0;
  }

  void tick() {
    long overdue = loop.jobAgeMicros(worker) - BRISK_JOB_MICROS;
    // A pause of the whole process says nothing of the disk.
    long stepMicros = Math.min(loop.nowMicros() - tickedMicros, BRISK_JOB_MICROS);
    overdueMicros.add(overdue > 0 ? stepMicros : 0, loop.nowMicros());
    tickedMicros = loop.nowMicros();
    long waitedMicros = loop.nowMicros() - probedMicros;
    if (isProbing && !isStuck && waitedMicros > patienceMicros) {
      isStuck = true;
      LOG.log(WARNING, "the disk has not answered for " + waitedMicros / 1_000_000 + " s");
    } else if (!isProbing && waitedMicros >= PROBE_GAP_MICROS) {
      isProbing = true;
      probedMicros = loop.nowMicros();
      loop.work(worker, () -> {}, this::onAnswered);
    }
  }

  private void onAnswered() {
    isProbing = false;
    isStuck = false;
  }
}
