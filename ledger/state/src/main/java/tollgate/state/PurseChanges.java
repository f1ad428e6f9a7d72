package tollgate.state;

import java.util.List;
import tollgate.merge.HashIndex;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;
import tollgate.state.store.Store;

/**
 * A cut's movements added up, so that each purse is written once. Debits and credits stay apart: a
 * purse must cover all its debits from what it held before the cut.
 */
public final class PurseChanges {
  private final HashIndex purses;
  private final long[] debits;
  private final long[] credits;

  public PurseChanges(List<Receipt> receipts) {
    int amounts = 0;
    for (Receipt receipt : receipts) {
      amounts += receipt.movements().debits().size() + receipt.movements().credits().size();
    }
    purses = new HashIndex(amounts);
    debits = new long[amounts];
    credits = new long[amounts];
    for (Receipt receipt : receipts) {
      add(receipt.movements().debits(), debits);
      add(receipt.movements().credits(), credits);
    }
  }

  public void writeTo(Store store) {
    store.moveAll(purses, debits, credits);
  }

  private void add(List<Amount> amounts, long[] sums) {
    for (Amount amount : amounts) {
      int purse = purses.number(amount.purse());
      sums[purse] = Math.addExact(sums[purse], amount.tokens());
    }
  }
}
