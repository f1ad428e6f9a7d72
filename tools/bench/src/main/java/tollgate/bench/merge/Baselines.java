package tollgate.bench.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tollgate.bench.merge.Market.Order;
import tollgate.codec.HashIndex;
import tollgate.merge.Demand;

/**
 * The two merges that grow quadratically. Each does only the part that grows, with the same index
 * as the real merge, so these times are lower bounds.
 */
final class Baselines {
  private Baselines() {}

  /** Compares each block's purses with every other block's. Returns the overlaps found. */
  static long pairwise(List<List<Order>> cut) {
    List<HashIndex> earlierBlocks = new ArrayList<>();
    long overlaps = 0;
    for (List<Order> block : cut) {
      HashIndex purses = new HashIndex(2 * block.size());
      for (Order order : block) {
        for (int i = 0; i < order.demand().size(); i++) {
          purses.number(order.demand().purse(i));
        }
      }
      for (HashIndex other : earlierBlocks) {
        for (int i = 0; i < purses.size(); i++) {
          overlaps += other.has(purses.get(i)) ? 1 : 0;
        }
      }
      earlierBlocks.add(purses);
    }
    return overlaps;
  }

  /**
   * Adds one block at a time, and runs each candidate merge from the start to see who overdraws.
   * Running is only the debits here, and balances are read once. Returns the overdrafts found.
   */
  static long reExecuting(List<List<Order>> cut, Market market) {
    HashIndex purses = new HashIndex(cut.size() * cut.getFirst().size());
    long[] opening = new long[0];
    long overdrafts = 0;
    for (int merged = 1; merged <= cut.size(); merged++) {
      opening = withBlock(opening, cut.get(merged - 1), purses, market);
      long[] balances = opening.clone();
      for (List<Order> block : cut.subList(0, merged)) {
        for (Order order : block) {
          overdrafts += run(order.demand(), purses, balances) ? 0 : 1;
        }
      }
    }
    return overdrafts;
  }

  private static long[] withBlock(
      long[] known, List<Order> block, HashIndex purses, Market market) {
    block.forEach(order -> order.demand().amounts().forEach(part -> purses.number(part.purse())));
    long[] added = market.balances(purses.subList(known.length, purses.size()));
    long[] all = Arrays.copyOf(known, purses.size());
    System.arraycopy(added, 0, all, known.length, added.length);
    return all;
  }

  private static boolean run(Demand demand, HashIndex purses, long[] balances) {
    for (int done = 0; done < demand.size(); done++) {
      int purse = purses.number(demand.purse(done));
      if (balances[purse] < demand.tokens(done)) {
        for (int undone = 0; undone < done; undone++) {
          balances[purses.number(demand.purse(undone))] += demand.tokens(undone);
        }
        return false;
      }
      balances[purse] -= demand.tokens(done);
    }
    return true;
  }
}
