package tollgate.kernel;

import tollgate.codec.Hash;

/**
 * Something that befell a purse's money, in its balance or in a stack whose home it is. A receipt's
 * debits and credits are sums, and its legs say what they were for.
 *
 * @param asset zero for the network's own token
 * @param payee of a payment. Any other kind has the purse here again
 */
public record Leg(Kind kind, Hash asset, Hash purse, Hash payee, long amount) {
  public enum Kind {
    /** Burnt for steps. */
    FUEL,
    /** A deposit came home, whether unused or freed. */
    DEPOSIT_BACK,
    /** Paid into another's balance, or given another home. */
    PAYMENT,
    MINT,
    BURN
  }

  /** One of the network's token that concerns a single purse. */
  public Leg(Kind kind, Hash purse, long tokens) {
    this(kind, Hash.ZERO, purse, purse, tokens);
  }

  public static Leg payment(Hash asset, Hash payer, Hash payee, long amount) {
    return new Leg(Kind.PAYMENT, asset, payer, payee, amount);
  }

  /** Orders legs by all but their amounts, so that those which add up compare as equal. */
  public static int compareParties(Leg a, Leg b) {
    int order = a.kind.compareTo(b.kind);
    order = order != 0 ? order : a.asset.compareTo(b.asset);
    order = order != 0 ? order : a.purse.compareTo(b.purse);
    return order != 0 ? order : a.payee.compareTo(b.payee);
  }

  public Leg plus(long more) {
    return new Leg(kind, asset, purse, payee, amount + more);
  }
}
