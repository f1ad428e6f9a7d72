package tollgate.load.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.record.Line;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;

/** A recorded deployment draws what it was signed for, and a plain payment delivers all of it. */
final class PaymentCheck implements Check {
  /** A run that was carried has ended, and its program's deposit is to follow. */
  private record Owed(Line.Sent sent, Net moved, Net due, long sinceMs) {}

  private final Subject subject;
  private final LateDeposits late;
  private final Findings findings;
  private final Map<Hash, Net> movedSoFar = new HashMap<>();
  private final Map<Hash, Owed> owed = new HashMap<>();
  private long timeMs;

  PaymentCheck(Subject subject, LateDeposits late, Findings findings) {
    this.late = late;
    this.subject = subject;
    this.findings = findings;
  }

  /**
   * What the merge must reserve for a deployment: its draws, and its bound and deposit from the
   * payer.
   */
  static Net demand(Subject subject, Line.Sent sent, Receipt receipt) {
    return new Net()
        .move(List.of(), subject.addressed(sent.planned().action().draws()))
        .add(subject.payer(sent), receipt.bound() + receipt.surcharge().deposit());
  }

  /**
   * A plain payment keeps nothing, but for the purse that it may open. Of those that the workload
   * pays, only a company's is ever empty. An atomic block always puts up the room for that.
   */
  static boolean mayKeep(Subject subject, Line.Sent sent) {
    Action action = sent.planned().action();
    return subject.usesServices()
        || !(action instanceof Action.Payment)
        || action instanceof Action.Payout
        || subject.paysCompany(action);
  }

  @Override
  public void onCut(Witness.Cut cut) {
    timeMs = cut.checkpoint().timeMs();
    for (Receipt receipt : cut.outcomes()) {
      boolean ran = receipt.refusal() == null && receipt.status() != Receipt.Status.FOLLOW_UP;
      Line.Sent sent = subject.sent(receipt.id());
      Owed owing = owed.get(receipt.id());
      if (ran && sent != null) {
        follow(sent, receipt);
      } else if (owing != null) {
        owing.moved().move(receipt.movements().debits(), receipt.movements().credits());
      }
    }
  }

  @Override
  public void finish() {
    for (Owed it : owed.values()) {
      late.judge(
          it.moved().equals(it.due()),
          it.sinceMs() < timeMs - EscrowCheck.OVERDUE_MS,
          () -> judge(it.sent(), it.moved(), it.due()));
    }
  }

  private void follow(Line.Sent sent, Receipt receipt) {
    List<Amount> debits = receipt.movements().debits();
    boolean wasCarried = movedSoFar.containsKey(sent.id());
    if (!wasCarried) {
      Net debited = new Net().move(List.of(), debits);
      expect(sent, "was debited", debited, demand(subject, sent, receipt));
      if (receipt.surcharge().deposit() > 0) {
        findings.checked("deposits", 1);
        if (!mayKeep(subject, sent)) {
          findings.broke(
              Promise.BALANCES_MATCH, subject.describe(sent.id()) + " was charged for room");
        }
      }
    }
    Net moved = movedSoFar.computeIfAbsent(sent.id(), _ -> new Net());
    moved.move(debits, receipt.movements().credits());
    if (receipt.status().isFinal()) {
      movedSoFar.remove(sent.id());
      if (sent.planned().action() instanceof Action.Payment payment) {
        Net due = new Net().add(subject.payer(sent), -receipt.reductions());
        if (subject.paysCompany(payment)) {
          due.add(
              subject.payer(sent),
              -Math.min(receipt.charge().held(), receipt.surcharge().deposit()));
        }
        due.move(subject.addressed(payment.draws()), subject.addressed(payment.deposits()));
        if (wasCarried && receipt.charge().held() > 0) {
          owed.put(sent.id(), new Owed(sent, moved, due, receipt.timeMs()));
        } else {
          judge(sent, moved, due);
        }
      }
    }
  }

  private void judge(Line.Sent sent, Net moved, Net due) {
    expect(sent, "moved", moved, due);
    findings.checked("payments", 1);
  }

  private void expect(Line.Sent sent, String verb, Net found, Net due) {
    if (!found.equals(due)) {
      findings.broke(
          Promise.BALANCES_MATCH,
          "%s %s %s, not %s".formatted(subject.describe(sent.id()), verb, found, due));
    }
  }
}
