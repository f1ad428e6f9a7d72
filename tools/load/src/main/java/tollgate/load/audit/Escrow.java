package tollgate.load.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.load.plan.Contracts;
import tollgate.load.workload.Example;
import tollgate.protocol.Amount;
import tollgate.protocol.Effects;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;

/** The money that went through one auction or lane, from the receipts of all who called it. */
final class Escrow {
  private static final Pattern LAST_WORD = Pattern.compile("\\(\"(sold|unsold|closed|returned)\"");
  private static final long OPEN = Long.MAX_VALUE;

  private final Contracts contracts;
  private final Hash opening;
  private final Optional<Hash> opener;
  private final long openedMs;
  private final long dueMs;
  private final int labels;
  private final Net money = new Net();
  private final List<Offer> offers = new ArrayList<>();
  private long closedAtHeight = OPEN;

  /** The first cut that was due or asked to close it. Where cuts are full, the close runs later. */
  private long endedAtHeight = OPEN;

  private long closedAtMs;
  private long held;
  private boolean wasAskedToClose;

  private record Offer(Amount amount, long height) {}

  /** {@code dueMs} is the time of its timer, or the largest if that is not known. */
  Escrow(Contracts contracts, Receipt opening, long dueMs) {
    this.opening = opening.id();
    this.opener = payerOf(opening);
    this.openedMs = opening.timeMs();
    this.dueMs = dueMs;
    this.labels = opening.effects().names().size();
    this.contracts = contracts;
  }

  /**
   * {@code finalMs} is the time of the deployment's first receipt, which may only have queued it.
   */
  void add(Receipt receipt, long finalMs, List<Amount> moneyDebits, List<Amount> moneyCredits) {
    Movements all = receipt.movements();
    held -= new Net().move(all.debits(), all.credits()).total() + all.burnt();
    money.move(moneyDebits, moneyCredits);
    if (!isEnding()) {
      if (endedAtHeight == OPEN
          && !offers.isEmpty()
          && offers.getLast().height() < receipt.height()) {
        // All of these came in time, so only the highest can still win.
        long best = highestOffer();
        offers.removeIf(offer -> offer.amount().tokens() < best);
      }
      boolean heldTheDeadline = finalMs < dueMs && !wasAskedToClose && !isClosed();
      long height = heldTheDeadline ? Math.min(receipt.height(), endedAtHeight) : receipt.height();
      moneyDebits.forEach(debit -> offers.add(new Offer(debit, height)));
    }
    boolean isClose = receipt.program().equals(Example.CLOSE.program(contracts).hash());
    wasAskedToClose |=
        isClose && (contracts == Contracts.PLAIN || receipt.status() == Receipt.Status.EXECUTED);
    Stream<String> said =
        contracts == Contracts.PLAIN
            ? receipt.effects().output().stream()
            : receipt.effects().events().stream().map(Effects.Event::value);
    if (said.anyMatch(line -> LAST_WORD.matcher(line).lookingAt())) {
      closedAtHeight = receipt.height();
      closedAtMs = receipt.timeMs();
    }
    // Another process may have sent the opening or the close, so these two go by receipts alone.
    boolean isSellersClose = isClose && payerOf(receipt).equals(opener);
    if (isClosed() || receipt.timeMs() >= dueMs || isSellersClose || isOfPlainTimer(receipt)) {
      endedAtHeight = Math.min(endedAtHeight, receipt.height());
    }
  }

  private boolean isOfPlainTimer(Receipt receipt) {
    return contracts == Contracts.PLAIN
        && receipt.id().equals(opening)
        && receipt.status() == Receipt.Status.FOLLOW_UP
        && receipt.reductions() > 0;
  }

  /** Only a run's first receipt shows it. */
  private static Optional<Hash> payerOf(Receipt receipt) {
    return receipt.movements().debits().stream().findFirst().map(Amount::purse);
  }

  long openedMs() {
    return openedMs;
  }

  /** {@code retire()} withdraws the names at once, but the line beside it may print cuts later. */
  boolean mayHaveRetired() {
    return contracts == Contracts.PLAIN ? endedAtHeight != OPEN : isClosed() || isEnding();
  }

  /** A service takes no call once it is asked to close, though its last word comes later. */
  private boolean isEnding() {
    return contracts == Contracts.SERVICES && wasAskedToClose;
  }

  boolean isClosed() {
    return closedAtHeight != OPEN;
  }

  boolean isLateAt(long timeMs) {
    return !isClosed() && (timeMs >= dueMs || endedAtHeight != OPEN);
  }

  boolean closedBefore(long timeMs) {
    return isClosed() && closedAtMs < timeMs;
  }

  /** All that its opening and its callers put in and did not get out: money, fuel and deposits. */
  long held() {
    return held;
  }

  boolean closedUnaskedBefore(long timeMs) {
    return closedBefore(timeMs) && !wasAskedToClose;
  }

  int labels() {
    return labels;
  }

  Net money() {
    return money;
  }

  /**
   * Whether the only lasting movement is from a rightful winner to the seller. A bid in the cut of
   * the close may have come before it or after, and equal bids in one cut may have come in any
   * order.
   */
  boolean paidRightfulWinner(Hash seller, long reserve) {
    return isBestBid(reserve, bid -> List.of(new Amount(seller, bid.tokens())));
  }

  /** Whether an auction that is still open holds its best bid, and has given back all others. */
  boolean holdsBestBid(long reserve) {
    return isBestBid(reserve, _ -> List.of());
  }

  /**
   * The same for one that opened before these receipts. It may have had a leader, who either still
   * leads or got back less than the best bid.
   */
  boolean holdsBestBidOrEarlier() {
    long best = highestOffer();
    return money.changes().isEmpty()
        || offers.stream()
            .map(Offer::amount)
            .filter(bid -> bid.tokens() == best)
            .anyMatch(
                bid -> {
                  Map<Hash, Long> rest = new HashMap<>(money.changes());
                  rest.merge(bid.purse(), best, (a, b) -> a + b == 0 ? null : a + b);
                  return rest.size() <= 1
                      && rest.values().stream().allMatch(it -> it > 0 && it < best);
                });
  }

  private long highestOffer() {
    return offers.stream().mapToLong(offer -> offer.amount().tokens()).max().orElse(0);
  }

  private boolean isBestBid(long reserve, Function<Amount, List<Amount>> credits) {
    Comparator<Offer> better =
        Comparator.comparingLong((Offer offer) -> offer.amount().tokens())
            .thenComparingLong(offer -> -offer.height());
    List<Offer> valid = offers.stream().filter(it -> it.amount().tokens() >= reserve).toList();
    Optional<Offer> bestInTime =
        valid.stream().filter(offer -> offer.height() < endedAtHeight).max(better);
    if (bestInTime.isEmpty() && money.changes().isEmpty()) {
      return true;
    }
    return valid.stream()
        .filter(offer -> offer.height() <= endedAtHeight)
        .filter(offer -> bestInTime.stream().allMatch(best -> better.compare(offer, best) >= 0))
        .map(Offer::amount)
        .map(bid -> new Net().move(List.of(bid), credits.apply(bid)))
        .anyMatch(money::equals);
  }
}
