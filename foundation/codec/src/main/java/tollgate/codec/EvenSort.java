package tollgate.codec;

import java.util.Arrays;

/**
 * Sorts numbers that are spread evenly, as the starts of hashes are, by dealing them into about as
 * many bins. That takes a fraction of what comparing them does. Crowded bins are left to the
 * library, so no choice of numbers makes it much slower than that.
 */
public final class EvenSort {
  private static final int FEW = 24;

  private EvenSort() {}

  /** Sorts the first so many, as {@link Arrays#sort} would. */
  public static void sort(long[] numbers, int count) {
    if (count <= FEW) {
      Arrays.sort(numbers, 0, count);
      return;
    }
    long[] given = Arrays.copyOf(numbers, count);
    long least = given[0];
    long most = given[0];
    for (long number : given) {
      least = Math.min(least, number);
      most = Math.max(most, number);
    }
    int shift = Math.max(0, bitsOf(most - least) - bitsOf(count));
    int[] starts = new int[1 + (int) ((most - least) >>> shift)];
    for (long number : given) {
      starts[(int) ((number - least) >>> shift)]++;
    }
    for (int bin = 1; bin < starts.length; bin++) {
      starts[bin] += starts[bin - 1];
    }
    for (int i = count - 1; i >= 0; i--) {
      numbers[--starts[(int) ((given[i] - least) >>> shift)]] = given[i];
    }
    for (int bin = starts.length - 1, end = count; bin >= 0; end = starts[bin--]) {
      if (end - starts[bin] > FEW) {
        Arrays.sort(numbers, starts[bin], end);
      }
    }
    sortNearby(numbers, count);
  }

  private static void sortNearby(long[] numbers, int count) {
    for (int next = 1; next < count; next++) {
      long number = numbers[next];
      int at = next;
      for (; at > 0 && numbers[at - 1] > number; at--) {
        numbers[at] = numbers[at - 1];
      }
      numbers[at] = number;
    }
  }

  private static int bitsOf(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }
}
