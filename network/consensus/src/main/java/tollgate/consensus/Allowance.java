package tollgate.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The blocks that one more cut may hold, given what is ordered before it and may not have run. The
 * ledger queues whatever a final cut has no time for, so this is what bounds that queue.
 *
 * <p>A block fits if, with it, all lanes together owe at most the <i>pool</i>, or else its own lane
 * owes at most an even share of a pool and all together at most two. So liars who fill the pool
 * leave every other lane its share. A cut with no blocks always fits, and each cut runs some of the
 * queue, so this never stops the network.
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
  /** For each unit of {@link Application#capacity}. */
  static final long POOL_BYTES = 16 << 20;

  private final long poolBytes;
  private final long shareBytes;
  private final long ceilingBytes;
  private final Map<Integer, Long> owedByLane;

  /** Cuts that are not yet counted by lane, which matters only once the pool is full. */
  private final List<Cut> unsplit = new ArrayList<>();

  private long owedBytes;
  private int favouredLane = -1;

  private Allowance(long poolBytes, long ceilingBytes, int lanes, Map<Integer, Long> queued) {
    this.poolBytes = poolBytes;
    this.shareBytes = poolBytes / lanes;
    this.ceilingBytes = ceilingBytes;
    this.owedByLane = new HashMap<>(queued);
    this.owedBytes = queued.values().stream().mapToLong(it -> it).sum();
  }

  static Allowance ofVoter(int capacity, int lanes, Map<Integer, Long> queued) {
    return new Allowance(POOL_BYTES * capacity, 2 * POOL_BYTES * capacity, lanes, queued);
  }

  /** A leader keeps well within that, so that voters who have run more or less than it agree. */
  static Allowance ofLeader(int capacity, int lanes, Map<Integer, Long> queued) {
    return new Allowance(POOL_BYTES * capacity / 2, 7 * POOL_BYTES * capacity / 4, lanes, queued);
  }

  /** And a lane insists on less again, for the same reason. */
  static Allowance ofLane(int capacity, int lanes, Map<Integer, Long> queued) {
    return new Allowance(POOL_BYTES * capacity / 4, 3 * POOL_BYTES * capacity / 2, lanes, queued);
  }

  static Allowance none() {
    return new Allowance(0, 0, 1, Map.of());
  }

  boolean owesNothing(int lane) {
    return owedBy(lane) == 0;
  }

  /** Only for a leader's allowance, and only for the lane's first block. */
  void favour(int lane) {
    favouredLane = lane;
  }

  void count(Cut cut) {
    unsplit.add(cut);
    owedBytes += cut.sizeBytes();
  }

  /** Whether so many more bytes fit, whoever's they are. */
  boolean fitsPool(long bytes) {
    return owedBytes + bytes <= poolBytes;
  }

  /** Counts so many more bytes if they fit, and says whether they did. */
  boolean take(int lane, long bytes) {
    boolean isInShare = owedBy(lane) + bytes <= shareBytes;
    long roomBytes = lane == favouredLane && owesNothing(lane) ? 3 * poolBytes / 2 : poolBytes;
    boolean fits = owedBytes + bytes <= (isInShare ? ceilingBytes : roomBytes);
    if (fits) {
      owedByLane.merge(lane, bytes, Long::sum);
      owedBytes += bytes;
    }
    return fits;
  }

  private long owedBy(int lane) {
    for (Cut cut : unsplit) {
      cut.blocks().forEach(id -> owedByLane.merge(id.lane(), (long) id.sizeBytes(), Long::sum));
    }
    unsplit.clear();
    return owedByLane.getOrDefault(lane, 0L);
  }
}
