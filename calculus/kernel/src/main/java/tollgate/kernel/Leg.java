package tollgate.kernel;

import tollgate.codec.Hash;

/**
 * Something that befell a purse's money, in its balance or in a stack whose home it is. A receipt's
 * debits and credits are sums, and its legs say what they were for.
 *
 * @param asset zero for the network's own token
 * @param payee of a kind that {@linkplain Kind#hasPayee has one}. Any other has the purse again
 * @param amount negative if it goes the other way
 */
public record Leg(Kind kind, Hash asset, Hash purse, Hash payee, long amount) {
  public enum Kind {
    /** Burnt for steps. */
    FUEL,
    /** A deposit came home, whether unused or freed. */
    DEPOSIT_BACK,
    /** It sorts before the payments that hand it out. */
    MINT,
    /** Paid into another's balance, from where no program can take it back. */
    PAYMENT,
    BURN,
    /** Given another home, and still at a program's disposal. */
    REHOME,
    /** Set aside for a service's later steps. */
    PREPAID;

    public boolean hasPayee() {
      return this == PAYMENT || this == REHOME;
    }
  }

  /** One of the network's token that concerns a single purse. */
  public Leg(Kind kind, Hash purse, long tokens) {
    this(kind, Hash.ZERO, purse, purse, tokens);
  }

  /** Orders legs by all but their amounts, so that those which add up compare as equal. */
  public static int compareParties(Leg a, Leg b) {
    int order = a.kind.compareTo(b.kind);
    order = order != 0 ? order : a.asset.compareTo(b.asset);
    order = order != 0 ? order : a.purse.compareTo(b.purse);
    return order != 0 ? order : a.payee.compareTo(b.payee);
  }

  /** Whether one leg can stand for both. */
  public boolean addsUpWith(Leg other) {
    long sum = amount + other.amount;
    return compareParties(this, other) == 0 && ((amount ^ sum) & (other.amount ^ sum)) >= 0;
  }

  public Leg plus(long more) {
    return new Leg(kind, asset, purse, payee, amount + more);
  }
}
