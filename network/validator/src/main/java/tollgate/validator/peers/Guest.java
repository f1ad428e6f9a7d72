package tollgate.validator.peers;

/** One who is served and is no peer. Each kind has budgets that the other cannot use up. */
public enum Guest {
  STRANGER,
  /** A follower that the operator has listed. */
  LISTED
}
