package tollgate.load.flood;

/** The kinds of hostile deployment. */
public enum Abuse {
  /** Random bytes. */
  JUNK,
  /** Well formed, in an honest user's name, with a signature that takes a full check to refuse. */
  BAD_SIGNATURE,
  /** Signed and funded, with a large proof that fails, mostly at its very end. */
  BAD_PROOF,
  /** Valid and paid for, with a large program that no validator has seen. */
  BLOATED,
  /** The same, from a purse that is empty. */
  UNFUNDED,
  /** A valid one that was sent before. */
  DUPLICATE,
  /** In turn, one that parks a long prepaid loop, and one of a few tokens that wakes it. */
  LONG_RUN
}
