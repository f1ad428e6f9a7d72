package tollgate.load.audit;

import java.util.HashMap;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Receipt;
import tollgate.protocol.Supply;
import tollgate.protocol.TrialBalance;

/** Each checkpoint's supply adds up, and differs from the last by what the cut's receipts say. */
final class SupplyCheck implements Check {
  private final Findings findings;
  private final Map<Hash, Long> burntByRunning = new HashMap<>();
  private Supply before;

  SupplyCheck(Checkpoint base, Findings findings) {
    this.findings = findings;
    before = base.supply();
  }

  @Override
  public void onCut(Witness.Cut cut) {
    Supply after = cut.checkpoint().supply();
    Net moved = new Net();
    long burnt = 0;
    for (Receipt receipt : cut.receipts()) {
      moved.move(receipt.movements().debits(), receipt.movements().credits());
      burnt += receipt.movements().burnt();
      checkReductions(receipt);
      if (cut.checkpoint().rules() >= TrialBalance.FIRST_RULES) {
        TrialBalance.flawIn(receipt)
            .ifPresent(
                it ->
                    findings.broke(
                        Promise.ITEMS_ADD_UP, "a receipt of " + receipt.id() + " " + it));
      }
    }
    if (!after.isConserved()
        || after.genesis() != before.genesis()
        || after.purses() != before.purses() + moved.total()) {
      findings.broke(
          Promise.SUPPLY_CONSERVED,
          "height %d moves %d into purses, and goes from %s to %s"
              .formatted(cut.height(), moved.total(), before, after));
    }
    if (after.spent() != before.spent() + burnt) {
      findings.broke(
          Promise.SPENT_EQUALS_REDUCTIONS,
          "height %d spends %d on %d reductions"
              .formatted(cut.height(), after.spent() - before.spent(), burnt));
    }
    before = after;
  }

  /** A run's receipts count its reductions so far, and each burns those since the last. */
  private void checkReductions(Receipt receipt) {
    boolean isFollowUp = receipt.status() == Receipt.Status.FOLLOW_UP;
    Long earlier = isFollowUp ? null : burntByRunning.remove(receipt.id());
    if (earlier == null && receipt.hasEarlier()) {
      return; // The run began before the heights under audit.
    }
    long burnt = receipt.movements().burnt() + (earlier == null ? 0 : earlier);
    if (receipt.status() == Receipt.Status.RUNNING) {
      burntByRunning.put(receipt.id(), burnt);
    }
    if (burnt != receipt.reductions()) {
      findings.broke(
          Promise.SPENT_EQUALS_REDUCTIONS,
          "deployment %s burnt %d for %d reductions"
              .formatted(receipt.id(), burnt, receipt.reductions()));
    }
  }
}
