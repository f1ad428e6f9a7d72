package tollgate.state.store;

import org.jspecify.annotations.Nullable;

/**
 * Keeps the needed part of the log short. It marks the nodes in the oldest part as changed, so that
 * they are saved again at the end. Each link knows the oldest place below it, which leads to them.
 */
final class Cleaner extends Sweep {
  /** While the log is too long, this much is moved for each byte that changes. */
  private static final int PACE = 3;

  private static final int MOVED_BYTES_MIN = 32 << 10;
  private static final int READ_AHEAD_BYTES = 1 << 20;

  private final Storage storage;
  private final Tree tree;

  /** All below this has been moved. */
  private long cleanOffset;

  private long expectedOffset;
  private long stopAtChangedBytes;

  Cleaner(Storage storage, Tree tree, long cleanOffset) {
    this.storage = storage;
    this.tree = tree;
    this.cleanOffset = cleanOffset;
  }

  /** Pages take about a quarter more than their weight, so this is twice the saved state. */
  static long lengthMax(Storage storage, Branch root) {
    return Summary.weight(root.summary()) * 5 / 2 + storage.slackBytes();
  }

  long cleanOffset() {
    return cleanOffset;
  }

  /** Does the share of the work that falls to a commit which changed so much. */
  void clean(long changedBytes) {
    stopAtChangedBytes = tree.changedBytes() + MOVED_BYTES_MIN + PACE * changedBytes;
    long lengthMax = lengthMax(storage, tree.root());
    long length = storage.log().end() - cleanOffset;
    expectedOffset = Math.max(expectedOffset, cleanOffset);
    if (length > lengthMax - stepBytes() && expectedOffset < cleanOffset + 2 * stepBytes()) {
      storage.log().expect(expectedOffset, READ_AHEAD_BYTES);
      expectedOffset += READ_AHEAD_BYTES;
    }
    long cleanEnough = storage.log().end() - lengthMax;
    while (cleanOffset < cleanEnough && resume(tree.writableRoot())) {
      cleanOffset += stepBytes();
    }
  }

  @Override
  boolean shouldStop() {
    return tree.changedBytes() >= stopAtChangedBytes;
  }

  @Override
  @Nullable Node enter(Node parent, int index) {
    boolean mayHoldOld =
        (parent.loaded(index) != null || parent.placeOf(index) != Node.NOWHERE)
            && Frames.offset(parent.oldestPlaceOf(index)) < cleanOffset + stepBytes();
    return mayHoldOld ? tree.rewrite(parent, index) : null;
  }

  @Override
  void leave(Node parent, int index, Node child) {
    child.findOldestPlace(Frames.firstPlaceAt(storage.log().end()));
  }

  private long stepBytes() {
    return storage.slackBytes() / 4;
  }
}
