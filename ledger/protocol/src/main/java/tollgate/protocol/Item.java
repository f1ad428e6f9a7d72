package tollgate.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;

/**
 * One line of a purse's books. A receipt's items for a purse and an asset add up to exactly the
 * change in that balance. They are net: fuel and deposit that came back unused are in none.
 *
 * <p>A positive {@code PAYMENT} is money that was another's when the receipt began, and has reached
 * the balance. No other item is, so those alone are deposits that an exchange may credit.
 *
 * @param asset {@link Movements#TOKEN}, or an asset's id
 * @param amount what it adds to the balance, or takes if it is negative. Never 0
 * @param counterparty of a payment or a rehome: whose money it was, or whose it became
 */
public record Item(Hash purse, Hash asset, Kind kind, long amount, @Nullable Hash counterparty) {
  public enum Kind {
    /** Burnt for steps. */
    FUEL,
    /** Held while something is kept in the ledger, or returned since that has gone. */
    DEPOSIT,
    /** Set aside for a service's later steps, or come free to be burnt or returned. */
    PREPAID,
    /** It changed hands, and reached the payee's balance. */
    PAYMENT,
    /** It got another home in a program, which may yet take it away again. */
    REHOME,
    MINT,
    BURN,
    /** It went into a contract, which holds it for this purse. */
    HOLD,
    /** It came out of a contract that had held it for this purse. */
    RELEASE,
    /** The rest of a receipt from before rules 6, whose sums do not say what they were for. */
    UNITEMISED
  }

  /** Asset by asset, the token first, and within that purse by purse. */
  static List<Item> of(Receipt receipt) {
    Hash payer = receipt.payer();
    if (payer != null && receipt.refusal() != null) {
      return List.of(
          new Item(payer, Movements.TOKEN, Kind.DEPOSIT, -receipt.charge().held(), null));
    }
    List<Leg> stored = receipt.movements().legs();
    List<Leg> legs = stored == null ? Legs.impliedBy(receipt) : stored;
    List<Item> items = new ArrayList<>();
    for (AssetFlow flow : receipt.movements().flows()) {
      Map<Hash, Page> pages = new LinkedHashMap<>();
      flow.changes().forEach((purse, sum) -> pages.put(purse, new Page(purse, flow.asset(), sum)));
      Page paying = payer != null && flow.asset().equals(Movements.TOKEN) ? pages.get(payer) : null;
      if (paying != null && legs == null) {
        paying.add(Kind.FUEL, -receipt.charge().spent(), null);
      } else if (paying != null) {
        paying.deposit = -receipt.surcharge().deposit();
      }
      for (Leg leg : legs == null ? List.<Leg>of() : legs) {
        if (leg.asset().equals(flow.asset())) {
          enter(leg, pages);
        }
      }
      pages.values().forEach(page -> items.addAll(page.close(legs != null)));
    }
    return items;
  }

  private static void enter(Leg leg, Map<Hash, Page> pages) {
    Page own = pages.get(leg.purse());
    if (own != null) {
      switch (leg.kind()) {
        case FUEL -> own.add(Kind.FUEL, -leg.amount(), null);
        case DEPOSIT_BACK -> own.deposit += leg.amount();
        case PAYMENT -> own.add(Kind.PAYMENT, -leg.amount(), leg.payee());
        case REHOME -> own.add(Kind.REHOME, -leg.amount(), leg.payee());
        case PREPAID -> own.add(Kind.PREPAID, -leg.amount(), null);
        case MINT -> own.add(Kind.MINT, leg.amount(), null);
        case BURN -> own.add(Kind.BURN, -leg.amount(), null);
      }
    }
    Page paid = leg.kind().hasPayee() ? pages.get(leg.payee()) : null;
    if (paid != null) {
      paid.add(
          leg.kind() == Leg.Kind.PAYMENT ? Kind.PAYMENT : Kind.REHOME, leg.amount(), leg.purse());
    }
  }

  /** The items of one balance. */
  private static final class Page {
    private final Hash purse;
    private final Hash asset;
    private final List<Item> items = new ArrayList<>(4);
    private final long change;
    private long deposit;

    Page(Hash purse, Hash asset, long change) {
      this.purse = purse;
      this.asset = asset;
      this.change = change;
    }

    void add(Kind kind, long amount, @Nullable Hash counterparty) {
      if (amount != 0) {
        items.add(new Item(purse, asset, kind, amount, counterparty));
      }
    }

    /** What no leg explains is still the purse's own, so it has entered or left a contract. */
    List<Item> close(boolean hasLegs) {
      add(Kind.DEPOSIT, deposit, null);
      long unexplained = change - items.stream().mapToLong(Item::amount).sum();
      Kind rest = unexplained < 0 ? Kind.HOLD : Kind.RELEASE;
      add(hasLegs ? rest : Kind.UNITEMISED, unexplained, null);
      return items;
    }
  }
}
