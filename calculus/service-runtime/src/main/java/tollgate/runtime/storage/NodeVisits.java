package tollgate.runtime.storage;

import tollgate.codec.Hash;
import tollgate.codec.HashIndex;

/**
 * The records below maps' roots that one cut has used, each once, whether or not it was in memory.
 * Every validator counts the same, whatever its caches hold.
 */
public final class NodeVisits {
  /**
   * A branch with so many children is used so much more often than they are that it stays cached.
   */
  private static final int WIDE_CHILDREN_MIN = 64;

  private static final int WIDE_BRANCHES_PER_LEAF = 4;

  private final HashIndex seen = new HashIndex(0);
  private final boolean weighs;
  private int wideBranches;

  /** Unless it weighs them, all count alike, and a new record counts only once it is read. */
  public NodeVisits(boolean weighs) {
    this.weighs = weighs;
  }

  /** What they come to, at some price for a leaf. */
  public long times(long leafTicks) {
    return leafTicks * (seen.size() - wideBranches)
        + leafTicks * wideBranches / WIDE_BRANCHES_PER_LEAF;
  }

  /** Returns whether this is the first visit. */
  boolean addNode(Hash key, byte[] node) {
    int known = seen.size();
    boolean isFirst = seen.number(key) == known;
    if (isFirst && weighs && isWide(new Node(node))) {
      wideBranches++;
    }
    return isFirst;
  }

  void addValue(Hash key) {
    seen.number(key);
  }

  void addNew(Hash key) {
    if (weighs) {
      seen.number(key);
    }
  }

  private static boolean isWide(Node node) {
    return node.bytes().length > 0 && node.level() > 0 && node.count() >= WIDE_CHILDREN_MIN;
  }
}
