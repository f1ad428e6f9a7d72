package tollgate.state.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.StateTree;

/**
 * A walk over the tree, children first, that can stop anywhere and go on later. It keeps only its
 * path's indexes, so the tree may change in between, at the price of missing or repeating a node.
 */
abstract class Sweep {
  /** The state root, every depth of branch, a page and a payload. */
  private final int[] nextByLevel = new int[StateTree.DEPTH_MAX + 4];

  private int stoppedLevel;

  /** The child, if the walk is to go into it. It may come to the same child again. */
  abstract @Nullable Node enter(Node parent, int index);

  /** Follows all below a child that was entered. */
  abstract void leave(Node parent, int index, Node child);

  abstract boolean shouldStop();

  /** Goes on from where it stopped. Returns whether it reached the end, and so begins again. */
  final boolean resume(Node root) {
    return resume(root, 0);
  }

  private boolean resume(Node node, int level) {
    for (; nextByLevel[level] < node.childCount(); nextByLevel[level]++) {
      if (shouldStop()) {
        stoppedLevel = Math.max(stoppedLevel, level);
        return false;
      }
      Node child = enter(node, nextByLevel[level]);
      if (child != null) {
        if (!resume(child, level + 1)) {
          return false;
        }
        leave(node, nextByLevel[level], child);
      } else if (level < stoppedLevel) {
        Arrays.fill(nextByLevel, level + 1, stoppedLevel + 1, 0);
      }
      stoppedLevel = 0;
    }
    Arrays.fill(nextByLevel, level, Math.max(level, stoppedLevel) + 1, 0);
    return true;
  }
}
