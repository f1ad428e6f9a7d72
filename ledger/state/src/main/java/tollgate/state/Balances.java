package tollgate.state;

import java.util.Arrays;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.codec.Workers;
import tollgate.machine.Purses;
import tollgate.protocol.Amount;
import tollgate.protocol.Receipt;
import tollgate.protocol.StateTree;
import tollgate.state.store.Store;

/**
 * The purses of one cut. Pricing, the merge and the machine all ask about the same few, so each is
 * hashed to its key once, read once and written once.
 */
public final class Balances implements Purses {
  private static final int PURSES_FOR_EACH_DEPLOYMENT = 3;

  private final Store store;
  private final Workers workers;
  private final HashIndex purses;

  // By each purse's number.
  private Hash[] keys;
  private long[] balances;

  public Balances(Store store, Workers workers, int deployments) {
    int expected = PURSES_FOR_EACH_DEPLOYMENT * deployments;
    this.store = store;
    this.workers = workers;
    this.purses = new HashIndex(expected);
    this.keys = new Hash[expected];
    this.balances = new long[expected];
  }

  @Override
  public long balance(Hash address) {
    int known = purses.size();
    int purse = purses.number(address);
    readFrom(known);
    return balances[purse];
  }

  @Override
  public void prefetch(List<Hash> addresses) {
    int known = purses.size();
    purses.numberAll(addresses);
    readFrom(known);
  }

  long[] of(List<Hash> addresses) {
    int known = purses.size();
    int[] numbers = purses.numberAll(addresses);
    readFrom(known);
    long[] found = new long[numbers.length];
    Arrays.setAll(found, i -> balances[numbers[i]]);
    return found;
  }

  /**
   * Ends the cut by making its receipts' movements. Debits and credits are added up apart: a purse
   * must cover all its debits from what it held before the cut.
   */
  public void move(List<Receipt> receipts) {
    int known = purses.size();
    int countMax = known;
    for (Receipt receipt : receipts) {
      countMax += receipt.movements().debits().size() + receipt.movements().credits().size();
    }
    long[] debits = new long[countMax];
    long[] credits = new long[countMax];
    for (Receipt receipt : receipts) {
      addUp(receipt.movements().debits(), debits);
      addUp(receipt.movements().credits(), credits);
    }
    readFrom(known);
    Hash[] changed = new Hash[purses.size()];
    long[] before = new long[changed.length];
    long[] after = new long[changed.length];
    int count = 0;
    for (int purse = 0; purse < changed.length; purse++) {
      changed[count] = keys[purse];
      before[count] = balances[purse];
      after[count] = Store.moved(balances[purse], debits[purse], credits[purse]);
      count += after[count] == before[count] ? 0 : 1;
    }
    store.setAllAt(
        Arrays.copyOf(changed, count),
        Arrays.copyOf(before, count),
        Arrays.copyOf(after, count),
        workers);
  }

  /** A purse that is only named need not be read. */
  private void addUp(List<Amount> amounts, long[] sums) {
    for (int i = 0; i < amounts.size(); i++) {
      Amount amount = amounts.get(i);
      if (amount.tokens() > 0) {
        int purse = purses.number(amount.purse());
        sums[purse] = Math.addExact(sums[purse], amount.tokens());
      }
    }
  }

  private void readFrom(int first) {
    if (first < purses.size()) {
      findKeysFrom(first);
      long[] read = store.balancesAt(Arrays.copyOfRange(keys, first, purses.size()), workers);
      System.arraycopy(read, 0, balances, first, read.length);
    }
  }

  private void findKeysFrom(int first) {
    if (purses.size() > keys.length) {
      keys = Arrays.copyOf(keys, 2 * purses.size());
      balances = Arrays.copyOf(balances, keys.length);
    }
    workers.forEachSmall(
        purses.size() - first, i -> keys[first + i] = StateTree.purseKey(purses.get(first + i)));
  }
}
