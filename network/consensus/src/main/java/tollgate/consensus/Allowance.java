package tollgate.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The blocks that one more cut may hold, given what is ordered before it and may not have run. The
 * ledger queues whatever a final cut has no time for, so this is what bounds that queue.
 *
 * <p>A block counts for its {@linkplain Application#costOf cost}, from its bytes up to {@value
 * #DEAREST} times that. So this also bounds the checking that a payment can find ahead of it.
 *
 * <p>A block fits if, with it, all lanes together owe at most the <i>pool</i>, or else its own lane
 * owes at most an even share of a pool. Blocks so add up to two pools at most. Whatever others owe,
 * and however that has grown in the ledger's queue, every lane has its share. A cut with no blocks
 * always fits, and each cut runs some of the queue, so this never stops the network.
 *
 * <p><b>Beside release 0.8.0,</b> which counts bytes. Its leader keeps to half of a voter's pool,
 * so we refuse its cut only if what is ordered costs over twice its bytes, and then only until that
 * has run. Its voter refuses ours only once the queue has outgrown two pools, when it would take no
 * block at all. Either costs a term, and no more: refusing only withholds a vote.
 *
 * <p><b>No block starves.</b> In a large committee a share is less than one block may be. So for
 * each cut a leader {@linkplain #favour favours} the block that has waited longest, of those whose
 * lanes owe nothing: for that one its pool is half as large again. Beyond its pool all others add
 * only their shares, so the queue runs down until the favoured block fits, and later blocks cannot
 * overtake it. That is still within a voter's pool, so the bound is untouched.
 *
 * <p><b>The bound.</b> A voter counts its own ledger's queue, and all blocks above the higher of
 * the heights that it has run and knows to be certified. That spares a slow voter from holding
 * anyone up, but it then misses what was queued in between. Take a notarized cut with blocks, and
 * let h be the certified height that its first honest voter knew. If that voter had run h, it
 * missed nothing, and the queue after the cut is at most two pools. If not, it counted at most two
 * pools of blocks above h. A quorum had run h by then, so some honest voter of the cut had. That
 * one counted at most two pools in the queue at h or later. So the queue is at most four pools,
 * beside what came from the ledger and not in blocks: programs from its table, and up to 48 ids for
 * each call.
 */
final class Allowance {
  /** A voter's, for each unit of {@link Application#capacity}. */
  static final long POOL_BYTES = 16 << 20;

  /** A leader keeps well within that, so that voters who have run more or less than it agree. */
  static final long LEADERS_POOL_BYTES = POOL_BYTES / 2;

  /** And a lane insists on less again, for the same reason. */
  static final long LANES_POOL_BYTES = POOL_BYTES / 4;

  static final int DEAREST = 6;

  private final long poolBytes;
  private final long shareBytes;
  private final ToLongFunction<Block> costs;
  private final Map<Integer, Long> owedByLane;

  /** Cuts that are not yet counted by lane and cost, which matters only as the pool fills. */
  private final List<Supplier<List<Block>>> unsplit = new ArrayList<>();

  private long unsplitBytes;
  private long owedBytes;
  private int favouredLane = -1;

  /**
   * @param costs as {@link Application#costOf}
   */
  Allowance(long poolBytes, int lanes, Map<Integer, Long> queued, ToLongFunction<Block> costs) {
    this.poolBytes = poolBytes;
    this.shareBytes = poolBytes / lanes;
    this.costs = costs;
    this.owedByLane = new HashMap<>(queued);
    for (long bytes : owedByLane.values()) {
      owedBytes += bytes;
    }
  }

  static Allowance none() {
    return new Allowance(0, 1, Map.of(), _ -> 0);
  }

  boolean owesNothing(int lane) {
    return owedBy(lane) == 0;
  }

  /** Only for a leader's allowance, and only for the lane's first block. */
  void favour(int lane) {
    favouredLane = lane;
  }

  void count(Cut cut, Supplier<List<Block>> blocks) {
    unsplit.add(blocks);
    unsplitBytes += cut.sizeBytes();
  }

  /** Whether so many more bytes fit, whoever's they are and whatever they cost. */
  boolean surelyFits(long bytes) {
    return owedBytes + DEAREST * (unsplitBytes + bytes) <= poolBytes;
  }

  /** Counts one more block if it fits, and says whether it did. */
  boolean take(Block block) {
    int lane = block.lane();
    long cost = costOf(block);
    long roomBytes = lane == favouredLane && owesNothing(lane) ? 3 * poolBytes / 2 : poolBytes;
    boolean fits = owedBy(lane) + cost <= shareBytes || owedBytes + cost <= roomBytes;
    if (fits) {
      add(block);
    }
    return fits;
  }

  private long owedBy(int lane) {
    if (!unsplit.isEmpty()) {
      unsplit.forEach(blocks -> blocks.get().forEach(this::add));
      unsplit.clear();
      unsplitBytes = 0;
    }
    return owedByLane.getOrDefault(lane, 0L);
  }

  private void add(Block block) {
    long cost = costOf(block);
    owedByLane.merge(block.lane(), cost, Long::sum);
    owedBytes += cost;
  }

  private long costOf(Block block) {
    return Math.clamp(costs.applyAsLong(block), block.sizeBytes(), DEAREST * block.sizeBytes());
  }
}
