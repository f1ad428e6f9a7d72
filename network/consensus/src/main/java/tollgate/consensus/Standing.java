package tollgate.consensus;

/** How far a validator can be trusted to remember its own votes. */
public enum Standing {
  /** It has caught up past every view in which an earlier run of it could have voted. */
  READY,
  /** It has not, and knows of nothing wrong with its disk. */
  INTACT,
  /** It has not, and its disk was empty, damaged or shown to be old. */
  LOST
}
