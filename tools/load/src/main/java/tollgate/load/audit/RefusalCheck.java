package tollgate.load.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.record.Line;
import tollgate.load.workload.Workload;
import tollgate.protocol.Amount;
import tollgate.protocol.Import;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Surcharge;

/**
 * Each refusal of a recorded deployment is justified by the history, whatever figures it quotes. It
 * must see a cut before {@link Balances}, {@link Hindsight} and {@link EscrowCheck} do.
 */
final class RefusalCheck implements Check {
  private final Subject subject;
  private final Balances balances;
  private final Hindsight hindsight;
  private final EscrowCheck escrows;
  private final Findings findings;
  private final QueuedTimes queued = new QueuedTimes();

  /** By their openings, when the closes were final that the present cut has run. */
  private final Map<Long, Long> closedMs = new HashMap<>();

  RefusalCheck(
      Subject subject,
      Balances balances,
      Hindsight hindsight,
      EscrowCheck escrows,
      Findings findings) {
    this.subject = subject;
    this.balances = balances;
    this.hindsight = hindsight;
    this.escrows = escrows;
    this.findings = findings;
  }

  @Override
  public void onCut(Witness.Cut cut) {
    closedMs.clear();
    for (Receipt receipt : cut.receipts()) {
      Refusal refusal = receipt.refusal();
      Line.Sent sent = subject.sent(receipt.id());
      long finalMs = queued.finalMsOf(receipt);
      if (sent != null
          && sent.planned().action() instanceof Action.Close(long opening)
          && receipt.status() == Receipt.Status.EXECUTED) {
        closedMs.merge(opening, finalMs, Math::min);
      }
      if (refusal != null && sent != null) {
        findings.checked("refusals", 1);
        if (movesAnything(receipt.movements())) {
          complain(sent, cut.height(), "and was charged", refusal);
        } else if (!isTrue(refusal, sent, receipt, cut, finalMs)
            && !followsTheEnd(receipt, sent, finalMs)) {
          complain(sent, cut.height(), "without cause", refusal);
        }
      }
    }
  }

  /** A credit of 0 only names a purse. */
  private static boolean movesAnything(Movements moved) {
    List<Amount> credits = moved.credits();
    return !moved.equals(new Movements(List.of(), credits, 0))
        || credits.stream().anyMatch(it -> it.tokens() != 0);
  }

  private boolean isTrue(
      Refusal refusal, Line.Sent sent, Receipt receipt, Witness.Cut cut, long finalMs) {
    long height = cut.height();
    Runnable ifFalse = () -> complain(sent, height, "without cause", refusal);
    Net demand = PaymentCheck.demand(subject, sent, receipt);
    long sentAtMs = subject.run().header().startMs() + sent.planned().atMs();
    return switch (refusal) {
      // One that fits the balance by itself may be delayed, but not refused.
      case Refusal.ShortOfFunds it -> exceeds(demand, it.purse(), 0, ifFalse);
      case Refusal.QueueFull(Hash purse) -> exceeds(demand, purse, debited(purse, cut), ifFalse);
      // One that was queued can no longer expire.
      case Refusal.Expired _ -> finalMs > Workload.window(sentAtMs).untilMs();
      case Refusal.ImportRetired it -> escrows.isOver(it.wanted().pin(), cut);
      case Refusal.ImportMissing it ->
          !escrows.isOpen(it.wanted().pin()) && !(sent.planned().action() instanceof Action.OldBid);
      case Refusal.NoRoom _ -> {
        findings.checked("refusedForRoom", 1);
        findings.couldNotCheck("that the validators had no room, which receipts do not show");
        // Only what could keep something is refused room.
        Surcharge quoted = receipt.surcharge();
        yield quoted.fee() > 0 || (quoted.deposit() > 0 && PaymentCheck.mayKeep(subject, sent));
      }
      // Every program of the workload was proved against the others' source.
      case Refusal.TypeConflict _ -> false;
      // And none of them draws an asset.
      case Refusal.ShortOfAsset _, Refusal.Frozen _ -> false;
    };
  }

  /**
   * A service refuses calls from the moment of its end, before any receipt tells of that, and from
   * that of a queued close which this cut has run. A call counts from when it was final.
   */
  private boolean followsTheEnd(Receipt receipt, Line.Sent sent, long finalMs) {
    return receipt.refusal() instanceof Refusal.ImportRetired(Import wanted)
        && subject.usesServices()
        && sent.planned().action() instanceof Action.Call call
        && (subject.latestEndMs(call)
                <= (escrows.ranBefore(wanted.pin(), finalMs) ? finalMs : receipt.timeMs())
            || closedMs.getOrDefault(call.opening(), Long.MAX_VALUE) < finalMs);
  }

  /** For a purse that is not followed the answer comes later, and is true until then. */
  private boolean exceeds(Net demand, Hash purse, long taken, Runnable ifFalseLater) {
    long wanted = demand.of(purse);
    LongPredicate exceeds = balance -> wanted > balance - taken;
    OptionalLong balance = balances.of(purse);
    if (wanted > 0 && balance.isEmpty()) {
      hindsight.ask(
          purse,
          held -> {
            if (!exceeds.test(held)) {
              ifFalseLater.run();
            }
          });
    }
    return wanted > 0 && balance.stream().allMatch(exceeds);
  }

  private static long debited(Hash purse, Witness.Cut cut) {
    Net debited = new Net();
    cut.receipts().forEach(receipt -> debited.move(List.of(), receipt.movements().debits()));
    return debited.of(purse);
  }

  private void complain(Line.Sent sent, long height, String how, Refusal refusal) {
    findings.broke(
        Promise.REFUSAL_JUSTIFIED,
        "%s was refused at height %d %s: %s"
            .formatted(subject.describe(sent.id()), height, how, refusal.message()));
  }
}
