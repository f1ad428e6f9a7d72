package tollgate.load.audit;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.record.Answer;
import tollgate.load.record.Line;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;

/** Each deployment is judged once, as its sender was told, and is not taken back for room. */
final class VerdictCheck implements Check {
  private final Subject subject;
  private final Balances balances;
  private final Findings findings;
  private final Set<Hash> running = new HashSet<>();
  private final ByDeployment<Boolean> ended;

  VerdictCheck(Subject subject, Balances balances, Findings findings) {
    this.balances = balances;
    this.subject = subject;
    this.findings = findings;
    ended = new ByDeployment<>(subject);
  }

  @Override
  public void onCut(Witness.Cut cut) {
    for (Receipt receipt : cut.receipts()) {
      Hash id = receipt.id();
      if (receipt.isQueued()) {
        if (running.contains(id) || ended.has(id)) {
          findings.broke(
              Promise.JUDGED_ONCE, subject.describe(id) + " is queued again at " + cut.height());
        }
        continue;
      }
      boolean isJudgement = charges(receipt) || receipt.refusal() != null;
      boolean isRun = receipt.status() != Receipt.Status.FOLLOW_UP;
      if ((isJudgement && running.contains(id)) || ((isJudgement || isRun) && ended.has(id))) {
        findings.broke(
            Promise.JUDGED_ONCE, subject.describe(id) + " is judged again at " + cut.height());
      }
      if (subject.sent(id) != null && foundNoRoom(receipt)) {
        findings.broke(Promise.NEVER_ABORTS, subject.describe(id) + " faulted for room");
      }
      if (receipt.status() == Receipt.Status.RUNNING) {
        running.add(id);
      } else if (receipt.status().isFinal()) {
        running.remove(id);
        ended.put(id, true);
        compareWithRecord(receipt);
      }
    }
  }

  @Override
  public void finish() {
    for (Line.Sent sent : subject.answeredAt(place -> !ended.hasPlace(place))) {
      Answer answer = sent.answer();
      if (answer != null && !ended.has(sent.id())) {
        findings.broke(
            Promise.SAVED,
            "%s was certified at height %d, and is not in the history"
                .formatted(subject.describe(sent.id()), answer.height()));
      }
    }
  }

  /** A follow-up may collect what was paid to a service, but never takes from a user's purse. */
  private boolean charges(Receipt receipt) {
    List<Amount> debits = receipt.movements().debits();
    Line.Sent sent = subject.sent(receipt.id());
    boolean mayCollect =
        receipt.status() == Receipt.Status.FOLLOW_UP
            && (sent == null
                || (subject.usesServices() && sent.planned().action() instanceof Action.Opening));
    return mayCollect
        ? debits.stream().anyMatch(it -> balances.of(it.purse()).isPresent())
        : !debits.isEmpty();
  }

  private static boolean foundNoRoom(Receipt receipt) {
    return receipt.effects().faults().stream().anyMatch(fault -> fault.code().equals("no-room"));
  }

  private void compareWithRecord(Receipt receipt) {
    Line.Sent sent = subject.sent(receipt.id());
    if (sent == null) {
      return;
    }
    Answer answer = sent.answer();
    if (answer != null) {
      findings.checked("answers", 1);
      if (answer.isShort()) {
        findings.checked("shortAnswers", 1);
      }
      if (!answer.isOf(receipt)) {
        findings.broke(
            Promise.SAVED,
            "%s was answered with %s, but the history has %s"
                .formatted(subject.describe(sent.id()), answer, receipt));
      }
    } else if (receipt.refusal() == null) {
      findings.checked("ranUnanswered", 1);
      if (Line.Sent.EXPIRED.equals(sent.unserved())) {
        findings.broke(
            Promise.JUDGED_ONCE, subject.describe(sent.id()) + " was called expired, and ran");
      }
    }
  }
}
