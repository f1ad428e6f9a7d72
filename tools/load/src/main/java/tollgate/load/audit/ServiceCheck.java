package tollgate.load.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.load.plan.Action;
import tollgate.load.plan.Contracts;
import tollgate.load.record.Line;
import tollgate.load.workload.Example;
import tollgate.load.workload.Workload;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;

/**
 * Gives each call of the record's auctions and lanes to a {@link ServiceModel}, whoever sent it. A
 * call is atomic, and a cut's receipts are in the order of running, so it has one right outcome.
 * That a service ends at all, and keeps nothing, is for {@link EscrowCheck}.
 */
final class ServiceCheck implements Check {
  private final Subject subject;
  private final Findings findings;
  private final Map<Hash, Example> programs = new HashMap<>();
  private final Map<Name, Followed> byName = new HashMap<>();

  /** By the deployments that may yet have a follow-up. */
  private final Map<Hash, Followed> byDeployment = new HashMap<>();

  private final QueuedTimes queued = new QueuedTimes();

  private static final class Followed {
    final Hash opening;
    final ServiceModel model;
    long endMs;
    boolean isClosed;
    @Nullable Net owed;

    Followed(Hash opening, ServiceModel model, long endMs) {
      this.opening = opening;
      this.model = model;
      this.endMs = endMs;
    }
  }

  ServiceCheck(Subject subject, Findings findings) {
    this.subject = subject;
    this.findings = findings;
    Workload.PROGRAMS.forEach(it -> programs.put(it.program(Contracts.SERVICES).hash(), it));
  }

  @Override
  public void onCut(Witness.Cut cut) {
    for (Receipt receipt : cut.receipts()) {
      long finalMs = queued.finalMsOf(receipt);
      if (!receipt.isQueued() && receipt.refusal() == null) {
        Line.Sent sent = subject.sent(receipt.id());
        take(
            receipt,
            sent == null ? null : sent.planned().action(),
            finalMs,
            QueuedTimes.areKeptIn(cut) ? finalMs : receipt.timeMs());
      }
    }
  }

  private void take(Receipt receipt, @Nullable Action action, long finalMs, long nowMs) {
    boolean isFollowUp = receipt.status() == Receipt.Status.FOLLOW_UP;
    List<Name> names = receipt.effects().names();
    if (!isFollowUp && action instanceof Action.Opening opening) {
      open(receipt, opening);
      return;
    }
    if (action instanceof Action.OldBid && !names.isEmpty()) {
      byName.computeIfAbsent(
          names.getFirst(), _ -> new Followed(Hash.ZERO, new AuctionModel(), Long.MAX_VALUE));
    }
    Followed service =
        isFollowUp || names.isEmpty()
            ? byDeployment.get(receipt.id())
            : byName.get(names.getFirst());
    if (service == null) {
      return;
    }
    Example program = programs.get(receipt.program());
    if (!isFollowUp && program == null) {
      findings.couldNotCheck("each call of a service that some other program has called");
      byName.remove(names.getFirst());
      byDeployment.values().removeIf(service::equals);
      return;
    }
    var call =
        new ServiceModel.Call(
            receipt,
            nowMs,
            program,
            action,
            subject.money(receipt.movements().debits()),
            subject.money(receipt.movements().credits()));
    findings.checked(isFollowUp ? "serviceFollowUps" : "serviceCalls", 1);
    if (receipt.status() == Receipt.Status.FAULTED) {
      findings.checked("aborts", 1);
    }
    expect(isFollowUp ? allowsFollowUp(service, call) : allows(service, call, finalMs), receipt);
  }

  private void open(Receipt receipt, Action.Opening opening) {
    long endMs = subject.run().header().startMs() + opening.closesAtMs();
    ServiceModel model =
        switch (opening) {
          case Action.OpenAuction it ->
              new AuctionModel(subject.address(it.seller()), it.reserve());
          case Action.OpenLane _ -> new LaneModel(endMs, subject::address);
          case Action.OpenEscrow _ -> null;
        };
    expect(receipt.status() == Receipt.Status.EXECUTED, receipt);
    if (model != null) {
      Followed service = new Followed(receipt.id(), model, endMs);
      receipt.effects().names().forEach(name -> byName.put(name, service));
      byDeployment.put(receipt.id(), service);
    }
  }

  private boolean allows(Followed service, ServiceModel.Call call, long finalMs) {
    Receipt receipt = call.receipt();
    if (service.isClosed || finalMs >= service.endMs) {
      return call.faulted("no-contract", _ -> true);
    }
    if (call.program() == Example.CLOSE) {
      service.endMs = Math.min(service.endMs, call.nowMs());
      service.isClosed = true;
    } else if (call.program() == Example.BOARD_CLAIM_LOAD && call.paid().isEmpty()) {
      byDeployment.put(receipt.id(), service);
    }
    return service.model.allows(call);
  }

  /** An end may take several cuts, in which no one gets more than is owed. */
  private boolean allowsFollowUp(Followed service, ServiceModel.Call call) {
    Receipt receipt = call.receipt();
    if (!receipt.effects().faults().isEmpty()) {
      return false;
    }
    if (!receipt.id().equals(service.opening)) {
      return service.model.allowsTimer(call);
    }
    if (service.owed == null) {
      service.owed = new Net().move(List.of(), service.model.owedAtEnd());
    }
    Net left = service.owed.move(call.paid(), List.of());
    return receipt.timeMs() >= service.endMs
        && call.paid().stream().allMatch(paid -> left.of(paid.purse()) >= 0);
  }

  private void expect(boolean isRight, Receipt receipt) {
    if (!isRight) {
      findings.broke(
          Promise.RIGHT_OUTCOME,
          subject.describe(receipt.id()) + " did not do what its service should: " + receipt);
    }
  }
}
