package tollgate.runtime;

import tollgate.codec.Hash;

/**
 * One entry in a transaction's accounts. What they leave over is what it has burnt.
 *
 * @param service the one that holds the tokens, or else zeros
 */
record Movement(Kind kind, Hash purse, long tokens, Hash service) {
  enum Kind {
    /** From a balance, for a deployment's demand. */
    DEBIT,
    /** From the balance of a service that collects it. */
    COLLECTION,
    CREDIT,
    /**
     * For a {@link Letter}. The machine's books debit a purse for it, so the cut's books credit
     * that purse first. No receipt shows either.
     */
    FORWARD,
    /** A service holds so many more for a purse, or fewer if they are negative. */
    HOLD,
    /** The same for a deposit. */
    HOLD_DEPOSIT,
    /** The payer's deposit for a new purse. */
    OPENING
  }

  boolean isDebit() {
    return kind == Kind.DEBIT || kind == Kind.COLLECTION;
  }

  boolean isHold() {
    return kind == Kind.HOLD || kind == Kind.HOLD_DEPOSIT;
  }
}
