package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;

/** Which {@link Leg}s a receipt stores, and which it leaves to be read from its sums. */
public final class Legs {
  /** Past so many, and some for each purse, rules 6 leave out those of purses that did not move. */
  private static final int LEGS_MAX = 64;

  private static final int MORE_FOR_EACH_PURSE = 4;

  /** What can befall the same money any number of times in one cut. */
  private static final Set<Leg.Kind> REPEATABLE =
      Set.of(Leg.Kind.REHOME, Leg.Kind.MINT, Leg.Kind.BURN);

  private static final int FEW = 8;

  private Legs() {}

  /**
   * The receipt with any legs that it has and those of its work, added up and in order. It
   * {@linkplain Bystanders names} each purse whose held money they changed. It stays as it is if
   * its sums imply just those legs, as a transfer's do.
   */
  public static Receipt addTo(Receipt draft, List<Leg> ofWork) {
    List<Leg> all = withStored(new ArrayList<>(ofWork), draft);
    addUp(all);
    return storing(all, Bystanders.addTo(draft, all));
  }

  /** The same under rules 6, which take a payment's last home at its word, and leave legs out. */
  public static Receipt addSomeTo(Receipt receipt, List<Leg> ofWork) {
    NumberedPurses purses = receipt.movements().purses();
    List<Leg> legs = concerning(receipt, purses, ofWork);
    long turnover = 0;
    for (Leg leg : legs) {
      turnover += turnover < 0 ? 0 : Math.abs(leg.amount());
    }
    if (turnover < 0) {
      legs.removeIf(leg -> REPEATABLE.contains(leg.kind()));
    }
    addUp(withStored(legs, receipt));
    if (legs.size() > LEGS_MAX + MORE_FOR_EACH_PURSE * purses.size()) {
      legs.removeIf(leg -> !purses.has(leg.purse()) || !purses.has(leg.payee()));
    }
    return storing(legs, receipt);
  }

  private static List<Leg> concerning(Receipt receipt, NumberedPurses purses, List<Leg> ofWork) {
    List<Hash> assets = MovementNotes.idsOf(receipt.movements().assets());
    List<Leg> legs = new ArrayList<>(ofWork.size());
    for (Leg leg : ofWork) {
      if (assets.contains(leg.asset()) && (purses.has(leg.purse()) || purses.has(leg.payee()))) {
        legs.add(leg);
      }
    }
    return legs;
  }

  private static List<Leg> withStored(List<Leg> legs, Receipt receipt) {
    List<Leg> stored = receipt.movements().legs();
    if (stored != null) {
      legs.addAll(stored);
    }
    return legs;
  }

  private static Receipt storing(List<Leg> legs, Receipt receipt) {
    return receipt.movements().assets().isEmpty() && legs.equals(impliedBy(receipt))
        ? receipt
        : receipt.with(receipt.movements().withLegs(legs), receipt.effects());
  }

  /**
   * What the sums alone say: if nothing is left held, and one purse has paid all that the others
   * have gained. This is part of the format, since it stands for the legs that are not stored.
   */
  static @Nullable List<Leg> impliedBy(Receipt receipt) {
    Movements sums = receipt.movements();
    Charge charge = receipt.charge();
    if (sums.debits().isEmpty() && sums.credits().isEmpty()) {
      return List.of();
    }
    Hash payer = receipt.payer();
    if (payer == null || charge.held() > 0) {
      return null;
    }
    NumberedPurses purses = new NumberedPurses(sums.debits().size() + sums.credits().size());
    long[] gains = new long[sums.debits().size() + sums.credits().size()];
    addTo(gains, purses, sums.debits(), -1);
    addTo(gains, purses, sums.credits(), 1);
    gains[purses.find(payer)] += charge.spent();
    Hash giver = payer;
    long given = 0;
    long gained = 0;
    for (int purse = 0; purse < purses.size(); purse++) {
      if (gains[purse] >= 0) {
        gained += gains[purse];
      } else if (given > 0) {
        return null;
      } else {
        giver = purses.get(purse);
        given = -gains[purse];
      }
    }
    if (given != gained || given != charge.paid()) {
      return null;
    }
    List<Leg> legs = new ArrayList<>(2 + purses.size());
    if (charge.spent() > 0) {
      legs.add(new Leg(Leg.Kind.FUEL, payer, charge.spent()));
    }
    if (receipt.surcharge().deposit() > 0) {
      legs.add(new Leg(Leg.Kind.DEPOSIT_BACK, payer, receipt.surcharge().deposit()));
    }
    for (int purse = 0; purse < purses.size(); purse++) {
      if (gains[purse] > 0) {
        legs.add(
            new Leg(Leg.Kind.PAYMENT, Movements.TOKEN, giver, purses.get(purse), gains[purse]));
      }
    }
    sort(legs);
    return legs;
  }

  private static void addTo(long[] gains, NumberedPurses purses, List<Amount> amounts, int sign) {
    for (int i = 0; i < amounts.size(); i++) {
      gains[purses.number(amounts.get(i).purse())] += sign * amounts.get(i).tokens();
    }
  }

  /** Legs whose sum would overflow stay apart. */
  private static void addUp(List<Leg> legs) {
    sort(legs);
    int size = 0;
    for (int next = 0; next < legs.size(); ) {
      Leg sum = legs.get(next++);
      while (next < legs.size() && sum.addsUpWith(legs.get(next))) {
        sum = sum.plus(legs.get(next++).amount());
      }
      if (sum.amount() != 0) {
        legs.set(size++, sum);
      }
    }
    while (legs.size() > size) {
      legs.removeLast();
    }
  }

  /** Most receipts have two to four, and the library's sort takes longer to begin. */
  private static void sort(List<Leg> legs) {
    if (legs.size() > FEW) {
      legs.sort(Leg::compareParties);
      return;
    }
    for (int next = 1; next < legs.size(); next++) {
      for (int at = next; at > 0 && Leg.compareParties(legs.get(at - 1), legs.get(at)) > 0; at--) {
        legs.set(at, legs.set(at - 1, legs.get(at)));
      }
    }
  }
}
