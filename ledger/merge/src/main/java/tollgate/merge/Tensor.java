package tollgate.merge;

import java.util.Arrays;

/**
 * A cut's demands, added up for each purse. Purses become small numbers here, and each demand a run
 * of parts, so that the walk touches only flat arrays.
 */
final class Tensor {
  private final HashIndex purses;
  private final int[] firstParts;
  private int[] partPurses;
  private long[] partTokens;
  private int partCount;

  Tensor(int claimCount) {
    purses = new HashIndex(claimCount);
    firstParts = new int[claimCount + 1];
    partPurses = new int[2 * claimCount];
    partTokens = new long[2 * claimCount];
  }

  /** Gives the claim at this position, which follows the last one, no demand. */
  void skip(int position) {
    firstParts[position + 1] = partCount;
  }

  void add(int position, Demand demand) {
    if (partCount + demand.size() > partPurses.length) {
      partPurses = Arrays.copyOf(partPurses, 2 * (partCount + demand.size()));
      partTokens = Arrays.copyOf(partTokens, partPurses.length);
    }
    for (int i = 0; i < demand.size(); i++) {
      partPurses[partCount] = purses.number(demand.purse(i));
      partTokens[partCount++] = demand.tokens(i);
    }
    firstParts[position + 1] = partCount;
  }

  HashIndex purses() {
    return purses;
  }

  long[] totals() {
    long[] totals = new long[purses.size()];
    for (int part = 0; part < partCount; part++) {
      totals[partPurses[part]] = Demand.saturatedSum(totals[partPurses[part]], partTokens[part]);
    }
    return totals;
  }

  int firstPart(int position) {
    return firstParts[position];
  }

  int purse(int part) {
    return partPurses[part];
  }

  long tokens(int part) {
    return partTokens[part];
  }
}
