package tollgate.merge;

import tollgate.codec.Hash;

/** All that the merge knows of a deployment. */
public interface Claim {
  Hash id();

  Demand demand();

  /** The last cut time at which it may be accepted. */
  long untilMs();

  /** How many cuts have delayed it so far. */
  long cutsWaited();

  /** The room that it would take in the queue of delayed claims. */
  int sizeBytes();
}
