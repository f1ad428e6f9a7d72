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
  public static final class Builder {
    private long[] words;
    private int end;

    public Builder(int expectedPurses) {
      words = new long[WORDS * expectedPurses];
    }

    public Builder add(Hash purse, long tokens) {
      int at = 0;
      while (at < end && !purse.isAt(words, at)) {
        at += WORDS;
      }
      if (at == end) {
        end += WORDS;
        words = end > words.length ? Arrays.copyOf(words, 2 * end) : words;
        purse.write(words, at);
      }
      words[at + 4] = saturatedSum(words[at + 4], tokens);
      return this;
    }

    public Builder addAll(List<Amount> amounts) {
      amounts.forEach(it -> add(it.purse(), it.tokens()));
      return this;
    }

    public Demand build() {
      return new Demand(end == words.length ? words : Arrays.copyOf(words, end));
    }
  }

  public static Demand of(List<Amount> amounts) {
    return new Builder(amounts.size()).addAll(amounts).build();
  }

  public static long saturatedSum(long a, long b) {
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

  /** Writes each part's purse, as four words, and its tokens, from a part's place on. */
  void copyTo(long[] purses, long[] tokens, int first) {
    for (int at = 0, part = first; at < words.length; at += WORDS, part++) {
      purses[4 * part] = words[at];
      purses[4 * part + 1] = words[at + 1];
      purses[4 * part + 2] = words[at + 2];
      purses[4 * part + 3] = words[at + 3];
      tokens[part] = words[at + 4];
    }
  }
}
