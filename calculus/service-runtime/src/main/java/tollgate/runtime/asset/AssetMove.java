package tollgate.runtime.asset;

import tollgate.codec.Hash;

/** One thing that a transaction does to one purse's account. */
public record AssetMove(Kind kind, Hash asset, Hash purse, long amount) {
  public enum Kind {
    /** From the balance: a draw, or what a service has collected. */
    DEBIT,
    CREDIT,
    /** Services hold so much more for the purse, or less if it is negative. */
    HOLD,
    /** So much is minted with the purse as its home, or burnt if it is negative. */
    ISSUE,
    /** The amount is 1 to freeze, and -1 to thaw. */
    FREEZE
  }
}
