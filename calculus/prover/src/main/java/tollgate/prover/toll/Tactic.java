package tollgate.prover.toll;

/** Ways to a bound that are tried only if a program has none without them. */
public enum Tactic {
  /** Gives loops countdowns, and their starts formulas: see {@code tollgate.prover.turns}. */
  COUNTDOWNS,
  /** Lets a loop's toll depend on the product of two sizes, for a loop inside a loop. */
  PRODUCTS,
  /**
   * Reserves for a collection in a contract's state at the limit on its length. No caller knows how
   * long it is, and what a call does not use goes home.
   */
  STATE_AT_ITS_LIMIT,
  /**
   * Counts an answer as part of the cycle that waits for it. Its toll may then depend on its size,
   * and the guards of the contract that answers may bound the cycle.
   */
  ANSWERS
}
