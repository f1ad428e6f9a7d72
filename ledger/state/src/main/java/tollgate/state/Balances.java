package tollgate.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.codec.Workers;
import tollgate.machine.Purses;
import tollgate.protocol.Amount;
import tollgate.protocol.Movements;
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
    for (int i = 0; i < found.length; i++) {
      found[i] = balances[numbers[i]];
    }
    return found;
  }

  /**
   * Ends the cut by making its receipts' movements. Debits and credits are added up apart: a purse
   * must cover all its debits from what it held before the cut. Returns those that were empty, and
   * are not now.
   */
  public List<Hash> move(List<Receipt> receipts) {
    int known = purses.size();
    Sums sums = new Sums();
    for (int from = 0; from < receipts.size(); from += Sums.RECEIPTS) {
      sums.add(receipts, from, Math.min(receipts.size(), from + Sums.RECEIPTS));
    }
    readFrom(known);
    Hash[] changed = new Hash[purses.size()];
    long[] before = new long[changed.length];
    long[] after = new long[changed.length];
    List<Hash> filled = new ArrayList<>();
    int count = 0;
    for (int purse = 0; purse < changed.length; purse++) {
      changed[count] = keys[purse];
      before[count] = balances[purse];
      after[count] = Store.moved(balances[purse], sums.debits(purse), sums.credits(purse));
      if (before[count] == 0 && after[count] > 0) {
        filled.add(purses.get(purse));
      }
      count += after[count] == before[count] ? 0 : 1;
    }
    store.setAllAt(
        Arrays.copyOf(changed, count),
        Arrays.copyOf(before, count),
        Arrays.copyOf(after, count),
        workers);
    return filled;
  }

  /** Takes receipts a batch at a time, so that the loads of their purses overlap. */
  private final class Sums {
    static final int RECEIPTS = 32;

    /** Each purse's debits, and then its credits. */
    private long[] sums = new long[2 * (purses.size() + purses.size() / 4)];

    // The amounts of a batch. Credits are negative.
    private long[] tokens = new long[4 * RECEIPTS];
    private long[] addresses = new long[4 * tokens.length];
    private int[] numbers = new int[tokens.length];
    private int count;

    void add(List<Receipt> receipts, int from, int to) {
      count = 0;
      for (int i = from; i < to; i++) {
        Movements movements = receipts.get(i).movements();
        collect(movements.debits(), 1);
        collect(movements.credits(), -1);
      }
      purses.numberAll(addresses, count, numbers, 0);
      if (2 * purses.size() > sums.length) {
        sums = Arrays.copyOf(sums, 3 * purses.size());
      }
      for (int i = 0; i < count; i++) {
        int at = 2 * numbers[i] + (tokens[i] < 0 ? 1 : 0);
        sums[at] = Math.addExact(sums[at], Math.abs(tokens[i]));
      }
    }

    long debits(int purse) {
      return sums[2 * purse];
    }

    long credits(int purse) {
      return sums[2 * purse + 1];
    }

    /** A purse that is only named need not be read. */
    private void collect(List<Amount> amounts, int sign) {
      if (count + amounts.size() > tokens.length) {
        tokens = Arrays.copyOf(tokens, 2 * (count + amounts.size()));
        addresses = Arrays.copyOf(addresses, 4 * tokens.length);
        numbers = new int[tokens.length];
      }
      for (int i = 0; i < amounts.size(); i++) {
        Amount amount = amounts.get(i);
        if (amount.tokens() > 0) {
          amount.purse().write(addresses, 4 * count);
          tokens[count++] = sign * amount.tokens();
        }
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
