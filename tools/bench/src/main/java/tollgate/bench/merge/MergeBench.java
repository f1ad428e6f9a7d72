package tollgate.bench.merge;

import static tollgate.bench.Stopwatch.msSince;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import tollgate.bench.merge.Market.Order;
import tollgate.codec.HashIndex;
import tollgate.merge.Merge;
import tollgate.merge.MergeOrder;
import tollgate.merge.Ruling;
import tollgate.merge.SequentialMerge;

/** Times merges of generated cuts against one store of purses, on the calling thread. */
public final class MergeBench {
  private static final int WARM_UPS = 3;
  private static final int RUNS = 7;
  private static final int WARM_UP_BLOCKS = 20;

  private final Market market;

  // Written so that no timed work can be optimized away.
  @SuppressWarnings("UnusedVariable")
  private volatile Object lastResult = 0;

  /**
   * What was measured, in milliseconds.
   *
   * @param ms the median run
   * @param tenthMs the median for a tenth of the blocks
   * @param rulings how many claims of one such cut met each fate
   */
  public record Report(
      int blocks,
      int perBlock,
      double ms,
      double worstMs,
      double tenthMs,
      double oracleMs,
      boolean agreesWithOracle,
      int touchedPurses,
      Map<String, Integer> rulings) {}

  public record GrowthPoint(int blocks, double mergeMs, double pairwiseMs, double reExecutingMs) {}

  public MergeBench(int purses, long seed) {
    market = new Market(purses, seed);
  }

  public Report run(int blocks, int perBlock) {
    time(WARM_UPS, Math.max(blocks, WARM_UP_BLOCKS), perBlock, this::merge);
    double[] whole = time(RUNS, blocks, perBlock, this::merge);
    double[] tenth = time(RUNS, Math.ceilDiv(blocks, 10), perBlock, this::merge);

    List<List<Order>> cut = market.newCut(blocks, perBlock);
    List<Ruling> rulings = merge(cut);
    long start = System.nanoTime();
    List<Ruling> expected = SequentialMerge.judge(order(cut), Market.NOW_MS, market);
    double oracleMs = msSince(start);
    return new Report(
        blocks,
        perBlock,
        whole[RUNS / 2],
        whole[RUNS - 1],
        tenth[RUNS / 2],
        oracleMs,
        rulings.equals(expected),
        touchedPurses(cut),
        tally(rulings));
  }

  /** The merge and both baselines, at a thirtieth of the blocks and up to all of them. */
  public List<GrowthPoint> growth(int blocks, int perBlock) {
    int[] sizes =
        IntStream.of(30, 15, 10, 5, 3, 2, 1).map(part -> Math.ceilDiv(blocks, part)).toArray();
    // The merge goes first, so that the baselines do not shape how the shared index is compiled.
    double[] mergeMs =
        Arrays.stream(sizes)
            .mapToDouble(size -> time(RUNS, size, perBlock, this::merge)[RUNS / 2])
            .toArray();
    time(WARM_UPS, WARM_UP_BLOCKS, perBlock, Baselines::pairwise);
    time(WARM_UPS, WARM_UP_BLOCKS, perBlock, this::reExecute);
    List<GrowthPoint> points = new ArrayList<>();
    for (int i = 0; i < sizes.length; i++) {
      points.add(
          new GrowthPoint(
              sizes[i],
              mergeMs[i],
              time(3, sizes[i], perBlock, Baselines::pairwise)[1],
              time(3, sizes[i], perBlock, this::reExecute)[1]));
    }
    return points;
  }

  private List<Ruling> merge(List<List<Order>> cut) {
    return Merge.judge(order(cut), Market.NOW_MS, market);
  }

  private long reExecute(List<List<Order>> cut) {
    return Baselines.reExecuting(cut, market);
  }

  /** The times of some runs, ascending. */
  private double[] time(
      int runs, int blocks, int perBlock, Function<List<List<Order>>, Object> work) {
    double[] ms = new double[runs];
    for (int run = 0; run < runs; run++) {
      List<List<Order>> cut = market.newCut(blocks, perBlock);
      // Otherwise the merge would be charged for collecting the generator's garbage.
      System.gc();
      long start = System.nanoTime();
      lastResult = work.apply(cut);
      ms[run] = msSince(start);
    }
    Arrays.sort(ms);
    return ms;
  }

  private static List<Order> order(List<List<Order>> cut) {
    return MergeOrder.of(List.of(), cut, 1);
  }

  private static int touchedPurses(List<List<Order>> cut) {
    HashIndex purses = new HashIndex(0);
    order(cut)
        .forEach(order -> order.demand().amounts().forEach(part -> purses.number(part.purse())));
    return purses.size();
  }

  private static Map<String, Integer> tally(List<Ruling> rulings) {
    Map<String, Integer> counts = new TreeMap<>();
    for (Ruling ruling : rulings) {
      String fate =
          switch (ruling) {
            case Ruling.Plain.ACCEPT -> "accepted";
            case Ruling.Plain.DELAY -> "delayed";
            case Ruling.Plain.DUPLICATE -> "duplicate";
            case Ruling.Plain.CROWDED_OUT -> "crowded-out";
            case Ruling.Refuse refuse -> refuse.refusal().code();
          };
      counts.merge(fate, 1, Integer::sum);
    }
    return counts;
  }
}
