package tollgate.validator;

import static java.lang.System.Logger.Level.WARNING;

import tollgate.host.Loop;

/**
 * Notices that a worker is stuck on the disk, by how long an empty job waits for it. The others'
 * certificates would keep the validator current meanwhile, though it neither votes nor saves.
 */
final class DiskWatch {
  private static final System.Logger LOG = System.getLogger(Validator.class.getName());
  private static final long PROBE_GAP_MICROS = 1_000_000;
  private static final long PROMPT_JOB_MICROS = 1_000_000;

  private final Loop loop;
  private final Loop.Worker worker;
  private final long patienceMicros;
  private long probedMicros;
  private boolean isProbing;
  private boolean isStuck;

  DiskWatch(Loop loop, Loop.Worker worker, long patienceMicros) {
    this.loop = loop;
    this.worker = worker;
    this.patienceMicros = patienceMicros;
    this.probedMicros = loop.nowMicros();
  }

  boolean isStuck() {
    return isStuck;
  }

  /** Whether the disk may have hung. No one can tell that from a slow one yet. */
  boolean isAwaited() {
    return loop.jobAgeMicros(worker) > PROMPT_JOB_MICROS;
  }

  void tick() {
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
