package tollgate.load.plan;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A Zipf distribution over 0 to size - 1, in which the seed decides who is popular. */
public final class Skew {
  private final double[] weightUpToRank;
  private final int[] itemOfRank;

  public Skew(int size, double exponent, RandomGenerator random) {
    weightUpToRank = new double[size];
    itemOfRank = new int[size];
    double total = 0;
    for (int rank = 0; rank < size; rank++) {
      // StrictMath gives the same bits on every machine, and all must derive the same plan.
      total += StrictMath.pow(rank + 1, -exponent);
      weightUpToRank[rank] = total;
      int other = random.nextInt(rank + 1);
      itemOfRank[rank] = itemOfRank[other];
      itemOfRank[other] = rank;
    }
  }

  public int draw(RandomGenerator random) {
    double point = random.nextDouble() * weightUpToRank[weightUpToRank.length - 1];
    int found = Arrays.binarySearch(weightUpToRank, point);
    return itemOfRank[found >= 0 ? found : -found - 1];
  }
}
