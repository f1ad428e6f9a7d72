package tollgate.runtime;

import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.runtime.storage.NodeVisits;

/**
 * What the rows and accounts that a cut uses count in its work, beyond the price list.
 *
 * <p>A routine declares each row as if it lay in a leaf of its own. Most of that is for loading and
 * storing the leaf, which a cut does once. So the cut counts that part by leaves.
 *
 * <p>On a large ledger a leaf or an account may also be a wait for the disk. That is bounded by the
 * second: a cut that comes late may read what the cuts that it stands for could have.
 */
final class StorageMeter {
  /** Before, each row counted as declared, and a slower pace of cuts meant fewer reads a second. */
  private static final Gate COUNTS_LEAVES = Gate.since(8);

  /** The part of a row's price that is for its leaf. */
  private static final int LEAF_TICKS = 800;

  /** Reading and writing an asset's record, an account, or a purse's list of accounts. */
  private static final int ASSET_RECORD_TICKS = 600;

  /** What each of those and each leaf costs more on a disk. */
  private static final int DISK_TICKS = 3_000;

  /** Cuts come no quicker than this. */
  private static final int CUT_MS = 50;

  /** A cut stands for no more than so many. */
  private static final int CUTS_MAX = 3;

  final NodeVisits nodes;
  private final boolean countsLeaves;
  private long leafTicks;
  private long diskTicks;
  private long spareDiskTicks;

  StorageMeter(Edition edition) {
    this.countsLeaves = edition.has(COUNTS_LEAVES);
    this.nodes = new NodeVisits(countsLeaves);
  }

  /** Until this, it counts only what the price list says. */
  void start(boolean isCold, long fullTicks, long elapsedMs) {
    diskTicks = isCold ? DISK_TICKS : 0;
    if (countsLeaves) {
      leafTicks = LEAF_TICKS;
      spareDiskTicks =
          fullTicks * (Math.clamp(elapsedMs, CUT_MS, CUTS_MAX * CUT_MS) - CUT_MS) / CUT_MS;
    }
  }

  /** The part of so many rows' declared work that {@link #ticks} counts instead. */
  long shareOfRows(int rows) {
    return leafTicks * rows;
  }

  long ticks(int assetRecords) {
    long onDisk = nodes.times(diskTicks) + diskTicks * assetRecords;
    return nodes.times(leafTicks)
        + (long) ASSET_RECORD_TICKS * assetRecords
        + Math.max(0, onDisk - spareDiskTicks);
  }
}
