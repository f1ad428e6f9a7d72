package tollgate.protocol;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tollgate.codec.Hash;

/** Books that are kept from items alone, to be held against the ledger. */
public final class TrialBalance {
  /** Earlier rules leave out the items of a purse whose balance does not move. */
  public static final int FIRST_RULES = 7;

  /** What the items so far say is held for a purse. */
  public record Held(Hash asset, Hash purse, long deposited, long prepaid, long inContracts) {
    public long total() {
      return deposited + prepaid + inContracts;
    }

    private Held plus(Held more) {
      return new Held(
          asset,
          purse,
          deposited + more.deposited,
          prepaid + more.prepaid,
          inContracts + more.inContracts);
    }
  }

  private final Map<Account, Held> held = new LinkedHashMap<>();
  private final Map<Hash, Long> supplies = new LinkedHashMap<>();

  /** How a receipt's items contradict each other or its sums, if they do. */
  public static Optional<String> flawIn(Receipt receipt) {
    Map<Account, Long> credited = new HashMap<>();
    Map<Hash, Long> issued = new HashMap<>();
    Map<Hash, Long> handedOver = new HashMap<>();
    for (AssetFlow flow : receipt.movements().flows()) {
      flow.credits()
          .forEach(it -> credited.put(new Account(flow.asset(), it.purse()), it.tokens()));
      issued.put(flow.asset(), flow.minted() - flow.burnt());
    }
    for (Item item : receipt.items()) {
      switch (item.kind()) {
        case FUEL, MINT, BURN -> issued.merge(item.asset(), -item.amount(), Long::sum);
        case PAYMENT, REHOME -> handedOver.merge(item.asset(), item.amount(), Long::sum);
        case DEPOSIT, PREPAID, HOLD, RELEASE -> {}
        case UNITEMISED -> {
          return Optional.of("leaves a sum unexplained");
        }
      }
      if (item.kind() == Item.Kind.PAYMENT && item.amount() > 0) {
        long left =
            credited.merge(new Account(item.asset(), item.purse()), -item.amount(), Long::sum);
        if (left < 0 || item.purse().equals(item.counterparty())) {
          return Optional.of("shows a payment that no one else made to that balance");
        }
      }
    }
    if (!receipt.status().isFinal() || receipt.hasEarlier()) {
      // Fuel of very many homes may be put down to them in a later cut of its run.
      issued.remove(Movements.TOKEN);
    }
    if (issued.values().stream().anyMatch(it -> it != 0)) {
      return Optional.of("mints or burns other than its items say");
    }
    return handedOver.values().stream().anyMatch(it -> it != 0)
        ? Optional.of("shows only one side of a payment or a rehoming")
        : Optional.empty();
  }

  public void enter(Receipt receipt) {
    for (Item item : receipt.items()) {
      switch (item.kind()) {
        case DEPOSIT -> hold(item, -item.amount(), 0, 0);
        case PREPAID -> hold(item, 0, -item.amount(), 0);
        case HOLD, RELEASE -> hold(item, 0, 0, -item.amount());
        case MINT, BURN -> supplies.merge(item.asset(), item.amount(), Long::sum);
        case FUEL, PAYMENT, REHOME, UNITEMISED -> hold(item, 0, 0, 0);
      }
    }
  }

  /** It is what the ledger holds whenever no work is carried over. */
  public List<Held> held() {
    return List.copyOf(held.values());
  }

  /** Mints less burns, by asset. */
  public Map<Hash, Long> supplies() {
    return new LinkedHashMap<>(supplies);
  }

  private void hold(Item item, long deposited, long prepaid, long inContracts) {
    held.merge(
        new Account(item.asset(), item.purse()),
        new Held(item.asset(), item.purse(), deposited, prepaid, inContracts),
        Held::plus);
  }
}
