package tollgate.state;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.EncodedReceipts;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Supply;
import tollgate.state.store.Store;

/** A cut that has run, and has yet to be hashed. The next cut changes nothing in it. */
record RunCut(
    Store store,
    Workers workers,
    CheckedCut cut,
    List<Receipt> receipts,
    List<Dropped> dropped,
    Hash pairings,
    Totals totals,
    boolean hasCarriedWork,
    long workTicks,
    QueueLoad queue) {

  /** Since the genesis, of the machine and the services together. */
  record Totals(long purses, long held, long spent, long reductions) {}

  /** Hashes its receipts, and puts its writes in the tree. */
  Applied seal(Checkpoint previous) {
    EncodedReceipts encoded = new EncodedReceipts(receipts, workers);
    ReceiptTree tree = encoded.tree(previous.receiptsRoot(), workers);
    Checkpoint checkpoint =
        new Checkpoint(
            cut.height(),
            previous.hash(),
            cut.hash(),
            cut.timeMs(),
            store.seal(workers),
            tree.root(),
            previous.receiptCount() + receipts.size(),
            pairings,
            checkedSupply(previous.supply()));
    return new Applied(checkpoint, encoded, tree, dropped, hasCarriedWork, workTicks, queue);
  }

  private Supply checkedSupply(Supply before) {
    Supply supply = new Supply(before.genesis(), totals.purses, totals.held, totals.spent);
    Invariant.check(supply.isConserved(), "genesis supply = purses + held + spent");
    Invariant.check(supply.spent() == totals.reductions, "tokens spent = reductions");
    long burnt = 0;
    for (Receipt receipt : receipts) {
      burnt += receipt.movements().burnt();
    }
    Invariant.check(burnt == supply.spent() - before.spent(), "receipts show all that was spent");
    return supply;
  }
}
