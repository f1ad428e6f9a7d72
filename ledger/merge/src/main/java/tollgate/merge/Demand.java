package tollgate.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;

/** What a deployment takes from each purse, the payer first. It is flat, to be read in one go. */
public final class Demand {
  static final Demand NOTHING = new Demand(new long[0]);

  private static final int WORDS = 5;

  private final long[] words;

  private Demand(long[] words) {
    this.words = words;
  }

  /** Amounts on the same purse are added up, and stop at the largest number, which nothing fits. */
  public static Demand of(List<Amount> amounts) {
    Demand demand = new Demand(new long[WORDS * amounts.size()]);
    int size = 0;
    for (Amount amount : amounts) {
      int index = 0;
      while (index < size && !demand.purse(index).equals(amount.purse())) {
        index++;
      }
      size = Math.max(size, index + 1);
      demand.add(index, amount);
    }
    return size == amounts.size() ? demand : new Demand(Arrays.copyOf(demand.words, WORDS * size));
  }

  static long saturatedSum(long a, long b) {
    long sum = a + b;
    return sum < 0 ? Long.MAX_VALUE : sum;
  }

  public int size() {
    return words.length / WORDS;
  }

  public Hash purse(int index) {
    return Hash.read(words, WORDS * index);
  }

  public long tokens(int index) {
    return words[WORDS * index + 4];
  }

  public List<Amount> amounts() {
    List<Amount> amounts = new ArrayList<>(size());
    for (int i = 0; i < size(); i++) {
      amounts.add(new Amount(purse(i), tokens(i)));
    }
    return amounts;
  }

  long firstAndLastWords() {
    return words[0] + words[words.length - 1];
  }

  private void add(int index, Amount amount) {
    int at = WORDS * index;
    amount.purse().write(words, at);
    words[at + 4] = saturatedSum(words[at + 4], amount.tokens());
  }
}
