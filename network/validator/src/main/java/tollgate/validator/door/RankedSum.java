package tollgate.validator.door;

import java.util.List;
import java.util.stream.Stream;
import tollgate.validator.pace.DecayingSum;

/** Recent costs, of which a rank sees only those that are ranked as well or better. */
final class RankedSum {
  private final List<DecayingSum> byRank;

  RankedSum(long memoryMicros) {
    byRank = Stream.generate(() -> new DecayingSum(memoryMicros)).limit(Shares.RANKS).toList();
  }

  void add(int rank, long cost, long nowMicros) {
    byRank.get(rank).add(cost, nowMicros);
  }

  double upTo(int rank, long nowMicros) {
    double sum = 0;
    for (int better = 0; better <= rank; better++) {
      sum += byRank.get(better).get(nowMicros);
    }
    return sum;
  }
}
