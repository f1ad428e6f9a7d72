package tollgate.validator.feed;

/** How much of its time a node can give to old cuts. */
public enum Pace {
  /** It is behind, still fetches receipts, or has cuts waiting to run. */
  NOT_NOW,

  /** It is busy, so it fetches what it lacks, but does not read through what it has. */
  SPARINGLY,

  FREELY
}
