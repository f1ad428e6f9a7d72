package tollgate.merge;

import java.util.Arrays;
import tollgate.codec.HashIndex;

/**
 * A cut's demands, added up for each purse. Purses become small numbers here, and each demand a run
 * of parts, so that the walk touches only flat arrays.
 */
final class Tensor {
  private final HashIndex purses;
  private final int[] firstParts;
  private int[] partPurses;
  private long[] partTokens;

  // The parts of one batch of demands.
  private long[] batchPurses = {};
  private long[] batchTokens = {};

  private int claimCount;
  private int partCount;

  Tensor(int claimsMax) {
    purses = new HashIndex(2 * claimsMax);
    firstParts = new int[claimsMax + 1];
    partPurses = new int[2 * claimsMax];
    partTokens = new long[2 * claimsMax];
  }

  /** Takes the demands of the next claims in order. */
  void addAll(Demand[] demands) {
    int first = partCount;
    for (Demand demand : demands) {
      partCount += demand.size();
      firstParts[++claimCount] = partCount;
    }
    if (partCount > partPurses.length) {
      partPurses = Arrays.copyOf(partPurses, 2 * partCount);
      partTokens = Arrays.copyOf(partTokens, 2 * partCount);
    }
    int count = partCount - first;
    if (count > batchTokens.length) {
      batchTokens = new long[count + count / 4];
      batchPurses = new long[4 * batchTokens.length];
    }
    int part = 0;
    for (Demand demand : demands) {
      demand.copyTo(batchPurses, batchTokens, part);
      part += demand.size();
    }
    System.arraycopy(batchTokens, 0, partTokens, first, count);
    purses.numberAll(batchPurses, count, partPurses, first);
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
