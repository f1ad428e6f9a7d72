package tollgate.load.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.record.Line;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;

/**
 * Follows each auction and lane through the receipts that name it, whoever sent them. Those that
 * the record opened must end on time and leave the money where it belongs.
 */
final class EscrowCheck implements Check {
  /** How long after its timer a program may still be running, since work can be carried over. */
  static final long OVERDUE_MS = 5_000;

  private final Subject subject;
  private final LateDeposits late;
  private final PaidLabels labels;
  private final Findings findings;
  private final Map<Name, Escrow> byName = new HashMap<>();
  private final ByDeployment<Escrow> byDeployment;
  private final ByDeployment<Boolean> refused;
  private final QueuedTimes queued = new QueuedTimes();

  /** Those that should have closed by the last cut of the audit proper, and had not. */
  private final List<Escrow> ending = new ArrayList<>();

  private long timeMs;

  EscrowCheck(Subject subject, LateDeposits late, PaidLabels labels, Findings findings) {
    this.labels = labels;
    this.late = late;
    this.subject = subject;
    this.findings = findings;
    byDeployment = new ByDeployment<>(subject);
    refused = new ByDeployment<>(subject);
  }

  boolean isOpen(Hash opening) {
    Escrow escrow = byDeployment.get(opening);
    return escrow != null && !escrow.isClosed();
  }

  /** A call that was final by the time that its import ran may have lost its place. */
  boolean ranBefore(Hash opening, long timeMs) {
    Escrow escrow = byDeployment.get(opening);
    return escrow != null && escrow.openedMs() < timeMs;
  }

  /** Whether a program ended before a cut, or was refused by then. */
  boolean isOver(Hash opening, Witness.Cut cut) {
    Escrow escrow = byDeployment.get(opening);
    return escrow != null
        ? escrow.mayHaveRetired()
        : refused.has(opening)
            || cut.receipts().stream().anyMatch(r -> r.id().equals(opening) && r.refusal() != null);
  }

  long countUnclosed() {
    return ending.stream().filter(it -> !it.isClosed()).count();
  }

  boolean isAnyEnding() {
    return ending.stream().anyMatch(it -> !it.isClosed() || it.held() != 0);
  }

  @Override
  public void onCut(Witness.Cut cut) {
    timeMs = cut.checkpoint().timeMs();
    for (Receipt receipt : cut.receipts()) {
      long finalMs = queued.finalMsOf(receipt);
      if (receipt.isQueued()) {
        continue;
      }
      if (receipt.refusal() != null) {
        refused.put(receipt.id(), true);
        continue;
      }
      Escrow escrow = escrowOf(receipt);
      if (escrow != null) {
        // What a follow-up collects was a stranger's gift, and goes to the heir's fuel purse.
        boolean isFollowUp = receipt.status() == Receipt.Status.FOLLOW_UP;
        boolean wasClosed = escrow.isClosed();
        escrow.add(
            receipt,
            finalMs,
            isFollowUp ? List.of() : subject.money(receipt.movements().debits()),
            subject.money(receipt.movements().credits()));
        labels.onEnded(escrow.isClosed() && !wasClosed ? escrow.labels() : 0);
      }
    }
  }

  @Override
  public void finish() {
    Set<Escrow> judgedOld = new HashSet<>();
    for (Line.Sent sent : subject.openingsAndOldBids()) {
      if (sent.planned().action() instanceof Action.OldBid) {
        judgeOld(sent, judgedOld);
      } else if (sent.planned().action() instanceof Action.Opening opening) {
        Escrow escrow = byDeployment.get(sent.id());
        if (escrow != null && escrow.isLateAt(timeMs)) {
          awaitEnd(subject.describe(sent.id()), opening, escrow);
        } else if (escrow != null) {
          String name = subject.describe(sent.id());
          boolean isOverdue = escrow.closedBefore(timeMs - OVERDUE_MS);
          // A service sends its stacks home after its last word, with its deposits.
          boolean isWindingUp = subject.usesServices() && escrow.isClosed() && escrow.held() != 0;
          late.judge(!isWindingUp, isOverdue, () -> judge(name, opening, escrow));
          if (escrow.isClosed()) {
            late.judge(escrow.held() == 0, isOverdue, () -> checkAllWentHome(name, escrow));
          }
        } else if (sent.answer() != null && !sent.answer().refused() && !refused.has(sent.id())) {
          findings.broke(Promise.RIGHT_WINNER, subject.describe(sent.id()) + " published nothing");
        }
      }
    }
  }

  private void awaitEnd(String name, Action.Opening opening, Escrow escrow) {
    ending.add(escrow);
    late.await(
        () -> {
          judge(name, opening, escrow);
          if (escrow.isClosed()) {
            checkAllWentHome(name, escrow);
          }
        });
  }

  private boolean holdsWhatItShould(Action.Opening opening, Escrow escrow) {
    return switch (opening) {
      case Action.OpenAuction auction -> escrow.holdsBestBid(auction.reserve());
      case Action.OpenEscrow it ->
          escrow.money().equals(new Net().move(subject.addressed(it.draws()), List.of()));
      case Action.OpenLane _ -> true;
    };
  }

  private void judgeOld(Line.Sent bid, Set<Escrow> judged) {
    Escrow auction = byDeployment.get(bid.id());
    if (auction != null && !auction.isClosed() && judged.add(auction)) {
      findings.checked("oldAuctions", 1);
      if (!auction.holdsBestBidOrEarlier()) {
        findings.broke(
            Promise.RIGHT_WINNER,
            "the auction of " + subject.describe(bid.id()) + " has moved " + auction.money());
      }
    }
  }

  private void checkAllWentHome(String name, Escrow escrow) {
    if (escrow.held() == 0) {
      findings.checked("depositsReturned", 1);
      return;
    }
    switch (labels.claim(escrow.held(), escrow.labels())) {
      case DUE -> findings.checked("labelsPaidFor", 1);
      case POSSIBLE ->
          findings.couldNotCheck(
              "whether the last unit of some deposits is due for a kept label, which depends on how many contracts had ended before the run");
      case IMPOSSIBLE ->
          findings.broke(
              Promise.BALANCES_MATCH,
              name + " closed and kept " + escrow.held() + " of its deposits and fuel");
    }
  }

  /** The first receipt with a name is its publisher's. A deployment's later ones go with it. */
  private @Nullable Escrow escrowOf(Receipt receipt) {
    Escrow escrow = byDeployment.get(receipt.id());
    if (escrow != null || receipt.effects().names().isEmpty()) {
      return escrow;
    }
    int known = byName.size();
    escrow =
        byName.computeIfAbsent(
            receipt.effects().names().getFirst(),
            _ ->
                new Escrow(
                    subject.run().header().plan().contractsOrPlain(),
                    receipt,
                    dueMsOf(receipt.id())));
    for (Name name : receipt.effects().names()) {
      byName.put(name, escrow);
    }
    labels.onPublished(byName.size() - known);
    byDeployment.put(receipt.id(), escrow);
    return escrow;
  }

  private long dueMsOf(Hash opening) {
    Line.Sent sent = subject.sent(opening);
    return sent != null && sent.planned().action() instanceof Action.Opening it
        ? subject.run().header().startMs() + it.closesAtMs()
        : Long.MAX_VALUE;
  }

  private void judge(String name, Action.Opening opening, Escrow escrow) {
    long dueMs = subject.run().header().startMs() + opening.closesAtMs();
    if (!escrow.isClosed()) {
      findings.checked("stillOpen", 1);
      if (timeMs > dueMs + OVERDUE_MS) {
        findings.broke(Promise.RIGHT_WINNER, name + " has not closed");
      } else if (!holdsWhatItShould(opening, escrow)) {
        findings.broke(Promise.RIGHT_WINNER, name + " is open, and has moved " + escrow.money());
      }
    } else if (escrow.closedUnaskedBefore(dueMs)) {
      findings.broke(Promise.RIGHT_WINNER, name + " closed early");
    } else if (opening instanceof Action.OpenAuction auction) {
      findings.checked("auctions", 1);
      if (!escrow.paidRightfulWinner(subject.address(auction.seller()), auction.reserve())) {
        findings.broke(
            Promise.RIGHT_WINNER, name + " did not go to its best bid: it moved " + escrow.money());
      }
    } else {
      findings.checked(opening instanceof Action.OpenLane ? "lanes" : "escrows", 1);
      if (opening instanceof Action.OpenLane
          ? escrow.money().total() != 0
          : !escrow.money().changes().isEmpty()) {
        findings.broke(
            Promise.BALANCES_MATCH, name + " closed with " + -escrow.money().total() + " unpaid");
      }
    }
  }
}
