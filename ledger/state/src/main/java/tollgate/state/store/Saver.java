package tollgate.state.store;

import org.jspecify.annotations.Nullable;

/** Saves what is unsaved in a tree that no longer changes, a slice at a time. */
final class Saver extends Sweep {
  private final NodeLog log;
  private long stopAtOffset;

  Saver(NodeLog log) {
    this.log = log;
  }

  /** Appends about so much. Returns whether the node and all below it are now saved. */
  boolean save(Node top, long bytesMax) {
    stopAtOffset = log.end() + Math.min(bytesMax, Long.MAX_VALUE - log.end());
    if (!top.isSaved() && resume(top)) {
      top.save(log);
    }
    return top.isSaved();
  }

  @Override
  boolean shouldStop() {
    return log.end() >= stopAtOffset;
  }

  @Override
  @Nullable Node enter(Node parent, int index) {
    Node child = parent.loaded(index);
    return child == null || child.isSaved() ? null : child;
  }

  @Override
  void leave(Node parent, int index, Node child) {
    child.save(log);
    if (child.isReplaced) {
      child.unloadSaved();
    }
  }
}
