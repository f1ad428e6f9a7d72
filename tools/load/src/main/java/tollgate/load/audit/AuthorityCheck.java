package tollgate.load.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Amount;
import tollgate.protocol.AssetFlow;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Guardians;
import tollgate.protocol.Intent;
import tollgate.protocol.LimitedKey;
import tollgate.protocol.Movements;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Role;
import tollgate.protocol.Seat;

/**
 * Follows each account whose keys change in the history, whoever sent the change. From the next cut
 * on, only its present keys sign for it, and a limited one stays within its allowances. It does not
 * use the ledger's own check.
 */
final class AuthorityCheck implements Check {
  private record Spending(Hash account, Owner key, Hash asset, long period) {}

  private record Proposal(Owners next, long timeMs) {}

  private final Map<Hash, Proposal> proposals = new HashMap<>();
  private final List<IntentWitness> witnesses;
  private final Findings findings;
  private final QueuedTimes queued = new QueuedTimes();
  private final Map<Hash, Owners> accounts = new HashMap<>();
  private final Map<Spending, Long> spent = new HashMap<>();

  AuthorityCheck(List<IntentWitness> witnesses, Findings findings) {
    this.witnesses = witnesses;
    this.findings = findings;
  }

  @Override
  public void onCut(Witness.Cut cut) {
    Map<Hash, Long> finalMs = new HashMap<>();
    cut.receipts().forEach(it -> finalMs.putIfAbsent(it.id(), queued.finalMsOf(it)));
    List<Receipt> accepted = cut.receipts().stream().filter(this::isOfInterest).toList();
    Map<Hash, Intent> intents = intentsOf(accepted, cut.height());
    List<Owners> changes = new ArrayList<>();
    List<Owners> proposed = new ArrayList<>();
    for (Receipt receipt : accepted) {
      Intent intent = intents.get(receipt.id());
      if (intent == null) {
        findings.couldNotCheck("who signed some deployments, which no validator still has");
        // It may have been a change, and then what is known is stale.
        if (receipt.program().equals(EmptyBlock.PROGRAM.hash())) {
          named(receipt).forEach(accounts::remove);
        }
        continue;
      }
      judge(
          intent,
          receipt,
          QueuedTimes.areKeptIn(cut)
              ? finalMs.getOrDefault(receipt.id(), receipt.timeMs())
              : receipt.timeMs());
      if (receipt.status() == Receipt.Status.EXECUTED) {
        intent.change().ifPresent(intent.role() == Role.GUARDIANS ? proposed::add : changes::add);
      }
    }
    proposed.forEach(
        it -> proposals.put(it.address(), new Proposal(it, accepted.getFirst().timeMs())));
    for (Owners next : changes) {
      proposals.remove(next.address());
      findings.checked("keyChanges", 1);
      Owners last = accounts.put(next.address(), next);
      if (last != null && next.version() != last.version() + 1) {
        findings.broke(
            Promise.AUTHORIZED,
            "account %s went from version %d to %d at %d"
                .formatted(next.address(), last.version(), next.version(), cut.height()));
      }
    }
  }

  /** A first receipt names the addresses of all its signers. */
  private boolean isOfInterest(Receipt receipt) {
    boolean mayBeChange = receipt.program().equals(EmptyBlock.PROGRAM.hash());
    return (mayBeChange || (!accounts.isEmpty() && named(receipt).anyMatch(accounts::containsKey)))
        && receipt.refusal() == null
        && !receipt.isQueued()
        && receipt.status() != Receipt.Status.FOLLOW_UP
        && !receipt.movements().debits().isEmpty();
  }

  private static Stream<Hash> named(Receipt receipt) {
    return Stream.concat(
            receipt.movements().debits().stream(), receipt.movements().credits().stream())
        .map(Amount::purse);
  }

  private Map<Hash, Intent> intentsOf(List<Receipt> receipts, long height) {
    Map<Hash, Intent> found = new HashMap<>();
    for (int i = 0; i < witnesses.size() && found.size() < receipts.size(); i++) {
      List<Hash> missing =
          receipts.stream().map(Receipt::id).filter(it -> !found.containsKey(it)).toList();
      try {
        witnesses.get(i).intents(missing, height).stream()
            .filter(it -> missing.contains(it.id()))
            .forEach(it -> found.put(it.id(), it));
      } catch (IOException _) {
        // The next may have them. If none has, that is reported.
      }
    }
    return found;
  }

  private void judge(Intent intent, Receipt receipt, long ownMs) {
    findings.checked("authorities", 1);
    for (int i = 0; i < intent.signers().size(); i++) {
      PublicKey name = intent.signers().get(i);
      List<Owner> approvers = intent.approversOf(i);
      boolean holds =
          switch (i == 0 ? intent.role() : Role.OWNERS) {
            case OWNERS -> areEnough(name, approvers);
            case LIMITED -> staysWithinLimits(intent, receipt, ownMs);
            case GUARDIANS, SUCCESSORS -> mayRecover(intent, receipt.timeMs());
          };
      if (!holds || !areCurrent(name, approvers, intent.clauses().seats())) {
        findings.broke(
            Promise.AUTHORIZED,
            "deployment %s ran at %d, beyond what its keys could do for %s"
                .formatted(receipt.id(), receipt.height(), Purse.of(name).address()));
      }
    }
  }

  private boolean mayRecover(Intent intent, long timeMs) {
    Owners next = intent.change().orElseThrow();
    Owners owners = accounts.get(next.address());
    if (owners == null || owners.guardians().isEmpty()) {
      return owners == null;
    }
    Guardians guardians = owners.guardians().get();
    if (intent.role() == Role.GUARDIANS) {
      return intent.approversOf(0).stream()
              .filter(it -> guardians.keys().contains(it.key()))
              .count()
          >= guardians.threshold();
    }
    Proposal proposal = proposals.get(next.address());
    return proposal != null
        && proposal.next().equals(next)
        && timeMs - proposal.timeMs() >= guardians.delayMs();
  }

  private boolean areEnough(PublicKey name, List<Owner> approvers) {
    Owners owners = accounts.get(Purse.of(name).address());
    return owners == null
        || (owners.keys().containsAll(approvers) && approvers.size() >= owners.threshold());
  }

  /** Whether each approver has signed as its own account asks. */
  private boolean areCurrent(PublicKey name, List<Owner> approvers, List<Seat> seats) {
    for (Owner approver : approvers.stream().filter(it -> !it.key().equals(name)).toList()) {
      int at = seats.stream().map(Seat::name).toList().indexOf(approver.key());
      List<Owner> behind =
          at < 0 ? List.of(new Owner(approver.key(), 0)) : seats.get(at).approvers();
      if (!areEnough(approver.key(), behind)
          || !areCurrent(approver.key(), behind, seats.subList(at + 1, seats.size()))) {
        return false;
      }
    }
    return true;
  }

  /** It counts what a receipt shows to have left the account, which the ledger counts at least. */
  private boolean staysWithinLimits(Intent intent, Receipt receipt, long ownMs) {
    Owners owners = accounts.get(Purse.of(intent.signers().getFirst()).address());
    if (owners == null) {
      return true;
    }
    Owner holder = intent.approversOf(0).getFirst();
    LimitedKey key =
        owners.limited().stream().filter(it -> it.holder().equals(holder)).findAny().orElse(null);
    if (key == null || ownMs > key.limits().untilMs()) {
      return false;
    }
    boolean paysFuel = intent.purses().getFirst().policy().keys().contains(owners.name());
    Map<Hash, Long> used =
        new HashMap<>(
            Map.of(
                Movements.TOKEN,
                receipt.charge().paid() + (paysFuel ? receipt.charge().spent() : 0)));
    for (AssetFlow flow :
        receipt.status() == Receipt.Status.EXECUTED
            ? receipt.movements().assets()
            : List.<AssetFlow>of()) {
      used.put(
          flow.asset(),
          flow.debits().stream()
              .filter(
                  it ->
                      intent.purses().stream()
                          .anyMatch(purse -> purse.address().equals(it.purse())))
              .mapToLong(Amount::tokens)
              .sum());
    }
    long period = receipt.timeMs() / key.limits().periodMs();
    used.replaceAll(
        (asset, amount) ->
            spent.merge(new Spending(owners.address(), holder, asset, period), amount, Long::sum));
    return used.entrySet().stream()
        .allMatch(it -> it.getValue() <= key.limits().allowanceOf(it.getKey()));
  }
}
