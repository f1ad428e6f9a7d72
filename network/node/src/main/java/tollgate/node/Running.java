package tollgate.node;

import tollgate.validator.Phase;

/** A node that runs in this process, of this release or of the {@link Bridge}. */
interface Running {
  record Progress(Phase phase, long executedHeight) {}

  /** Any thread may ask. */
  Progress progress();

  /** For the end of the process: stops serving, and lets the validator put its files in order. */
  void stop() throws InterruptedException;
}
