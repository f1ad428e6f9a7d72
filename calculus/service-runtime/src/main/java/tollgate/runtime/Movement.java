package tollgate.runtime;

import tollgate.codec.Hash;

/** One entry in a transaction's accounts. What they leave over is what it has burnt. */
sealed interface Movement {
  Hash purse();

  long tokens();

  /** From a balance: a deployment's demand, or what a service has collected. */
  record Debit(Hash purse, long tokens, boolean isCollected) implements Movement {}

  record Credit(Hash purse, long tokens) implements Movement {}

  /**
   * For a {@link Letter}. The machine's books debit a purse for it, so the cut's books credit that
   * purse first. No receipt shows either.
   */
  record Forward(Hash purse, long tokens) implements Movement {}

  /** A service holds so many more for a purse, or fewer if they are negative. */
  record Hold(Hash purse, long tokens, Hash service, boolean isDeposit) implements Movement {}

  /** The payer's deposit for a new purse. */
  record Open(Hash purse, long tokens) implements Movement {}
}
