package tollgate.sim.club;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.protocol.AssetFlow;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.sim.world.BrokenPromise;

/** Who has the club's coin and who is frozen, from the deals alone. Receipts must agree. */
final class CoinBook {
  private final Map<Hash, Deal> deals;
  private final Map<Hash, Long> balances = new HashMap<>();
  private final Set<Hash> frozenNext = new HashSet<>();
  private final Set<Hash> posted = new HashSet<>();

  // As the cut began, less what it has drawn.
  private Map<Hash, Long> drawable = new HashMap<>();
  private Set<Hash> frozen = Set.of();
  private long height;

  /** For one receipt, what it should have paid each purse less what it did. */
  private final Map<Hash, Long> unpaid = new HashMap<>();

  private long unissued;

  CoinBook(Map<Hash, Deal> deals) {
    this.deals = deals;
  }

  void enter(Receipt receipt) {
    if (receipt.height() > height) {
      height = receipt.height();
      drawable = new HashMap<>(balances);
      frozen = Set.copyOf(frozenNext);
    }
    Deal deal = deals.get(receipt.id());
    if (deal != null && !receipt.isQueued()) {
      switch (receipt.status()) {
        case REFUSED -> refuse(deal, receipt);
        case FOLLOW_UP -> deliver(deal, receipt);
        default -> run(deal, receipt);
      }
    }
    for (AssetFlow flow : receipt.movements().assets()) {
      flow.changes().forEach((purse, more) -> unpaid.merge(purse, -more, Long::sum));
      unissued -= flow.minted() - flow.burnt();
    }
    unpaid.values().removeIf(it -> it == 0);
    expect(unpaid.isEmpty() && unissued == 0, "moved wrongly", receipt);
  }

  void close() {
    BrokenPromise.unless(posted.isEmpty(), "the club's coin was never delivered: " + posted);
  }

  private void refuse(Deal deal, Receipt receipt) {
    if (receipt.refusal() instanceof Refusal.Frozen) {
      expect(deal.drawn() > 0 && frozen.contains(deal.wallet()), "was not frozen", receipt);
    } else if (receipt.refusal() instanceof Refusal.ShortOfAsset) {
      expect(deal.drawn() > drawable.getOrDefault(deal.wallet(), 0L), "was not short", receipt);
    }
  }

  private void deliver(Deal deal, Receipt receipt) {
    expect(posted.remove(receipt.id()), "was delivered twice", receipt);
    pay(isBarred(deal) ? deal.wallet() : deal.to(), deal.amount());
  }

  private void run(Deal deal, Receipt receipt) {
    expect(drawable.merge(deal.wallet(), -deal.drawn(), Long::sum) >= 0, "was overdrawn", receipt);
    expect(deal.drawn() == 0 || !frozen.contains(deal.wallet()), "left a frozen purse", receipt);
    boolean aborts =
        switch (deal.kind()) {
          case PAY -> isBarred(deal);
          case ISSUE -> deal.amount() % 5 == 0 || frozen.contains(deal.to());
          default -> false;
        };
    expect(aborts == (receipt.status() == Receipt.Status.FAULTED), "had a wrong outcome", receipt);
    if (aborts) {
      return;
    }
    pay(deal.wallet(), -deal.drawn());
    switch (deal.kind()) {
      case PAY -> pay(deal.to(), deal.amount());
      case POST -> posted.add(receipt.id());
      case REDEEM -> unissued -= deal.amount();
      case ISSUE -> {
        unissued += deal.amount();
        pay(deal.to(), deal.amount());
      }
      case FREEZE -> frozenNext.add(deal.to());
      case THAW -> frozenNext.remove(deal.to());
    }
  }

  private boolean isBarred(Deal deal) {
    return frozen.contains(deal.wallet()) || frozen.contains(deal.to());
  }

  private void pay(Hash purse, long coins) {
    balances.merge(purse, coins, Long::sum);
    unpaid.merge(purse, coins, Long::sum);
  }

  private static void expect(boolean holds, String otherwise, Receipt receipt) {
    BrokenPromise.unless(holds, "the club's coin " + otherwise + ": " + receipt.id());
  }
}
