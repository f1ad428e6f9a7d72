package tollgate.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;

/**
 * Finds the payments that only bring a purse its own money. A program may give a stack any home, so
 * a payment's last home proves nothing. What counts is who has lost and who has gained by the
 * rehomings before it in the receipt. Engines list payments of money that was never rehomed first.
 */
final class OwnMoney {
  /** A purse, in a set of those between whom money was rehomed. */
  private static final class Party {
    private Party parent = this;
    private long gained;
    private long lost;

    Party root() {
      Party root = this;
      while (!root.parent.equals(root)) {
        root.parent = root.parent.parent;
        root = root.parent;
      }
      return root;
    }
  }

  private final Map<Account, Party> parties = new HashMap<>();

  private OwnMoney() {}

  /** The same legs, but that such a payment is a rehoming which has been undone. */
  static List<Leg> unmask(List<Leg> legs) {
    if (legs.stream().noneMatch(leg -> leg.kind() == Leg.Kind.REHOME)) {
      return legs;
    }
    OwnMoney money = new OwnMoney();
    List<Leg> unmasked = new ArrayList<>(legs.size());
    for (Leg leg : legs) {
      if (leg.kind() == Leg.Kind.REHOME) {
        money.rehome(leg);
      }
      long own = leg.kind() == Leg.Kind.PAYMENT ? money.takeOwnPartOf(leg) : 0;
      unmasked.add(leg.plus(-own));
      if (own > 0) {
        unmasked.add(new Leg(Leg.Kind.REHOME, leg.asset(), leg.payee(), leg.purse(), -own));
      }
    }
    return unmasked;
  }

  private void rehome(Leg leg) {
    Party from = party(leg, leg.purse());
    Party to = party(leg, leg.payee());
    from.lost = sum(from.lost, leg.amount());
    to.gained = sum(to.gained, leg.amount());
    from.root().parent = to.root();
  }

  private long takeOwnPartOf(Leg payment) {
    Party giver = party(payment, payment.purse());
    Party payee = party(payment, payment.payee());
    if (!giver.root().equals(payee.root())) {
      return 0;
    }
    long own = Math.max(0, Math.min(payment.amount(), Math.min(giver.gained, payee.lost)));
    giver.gained -= own;
    payee.lost -= own;
    return own;
  }

  /** The same money can go round any number of times. */
  private static long sum(long soFar, long more) {
    return more > 0 && soFar > Long.MAX_VALUE - more ? Long.MAX_VALUE : soFar + more;
  }

  private Party party(Leg leg, Hash purse) {
    return parties.computeIfAbsent(new Account(leg.asset(), purse), _ -> new Party());
  }
}
