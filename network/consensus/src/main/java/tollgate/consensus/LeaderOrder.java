package tollgate.consensus;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The order in which validators lead. Each has one term in a round, so liars get only their share.
 */
final class LeaderOrder {
  /** Steps of this share of a circle keep all recent stops far apart. */
  private static final double GOLDEN_SHARE = 0.382;

  private LeaderOrder() {}

  /**
   * No region follows itself, unless it holds over half. Neighbours in the file, who share machines
   * and are restarted together, are far apart.
   */
  static int[] spread(List<List<Integer>> listed) {
    List<List<Integer>> regions =
        listed.stream().sorted(Comparator.comparingInt(r -> -r.size())).toList();
    List<Deque<Integer>> waiting =
        IntStream.range(0, regions.size())
            .mapToObj(i -> scattered(regions.get(i), i * regions.get(i).size() / regions.size()))
            .toList();
    int[] order = new int[waiting.stream().mapToInt(Deque::size).sum()];
    int last = -1;
    for (int turn = 0; turn < order.length; turn++) {
      last = fullestBut(last, waiting);
      order[turn] = waiting.get(last).remove();
    }
    return order;
  }

  /**
   * The first of the fullest, so that the largest region, which begins a round, does not end it.
   */
  private static int fullestBut(int last, List<Deque<Integer>> waiting) {
    return IntStream.range(0, waiting.size())
        .filter(region -> region != last && !waiting.get(region).isEmpty())
        .boxed()
        .min(Comparator.comparingInt(region -> -waiting.get(region).size()))
        .orElse(last);
  }

  /** All the members from one on, in an order that keeps neighbours apart. */
  static Deque<Integer> scattered(List<Integer> members, int first) {
    int size = members.size();
    int stride = Math.max(1, (int) (GOLDEN_SHARE * size));
    while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(size)).equals(BigInteger.ONE)) {
      stride++;
    }
    Deque<Integer> scattered = new ArrayDeque<>();
    for (int i = 0; i < size; i++) {
      scattered.add(members.get((first + i * stride) % size));
    }
    return scattered;
  }
}
