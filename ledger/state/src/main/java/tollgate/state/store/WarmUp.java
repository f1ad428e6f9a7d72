package tollgate.state.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Fills the cache before the first cut: with the whole tree if it fits, and else with its top. A
 * subtree's nodes lie in a few stretches of the log, which are read ahead together.
 */
final class WarmUp {
  /** A subtree of this weight is loaded a level at a time. */
  private static final long TOGETHER_WEIGHT = 16 << 20;

  /** The heap that a whole tree takes, in percent of its weight. */
  private static final int HEAP_PERCENT = 150;

  /** The branches heavier than W take about this many bytes for each W of the state, twice over. */
  private static final int TOP_BYTES = 1200;

  private final Cache cache;
  private final NodeLog log;
  private final long cacheBytes;
  private final long skippedWeightMax;

  private WarmUp(Storage storage, Cache cache, long weight) {
    this.cache = cache;
    this.log = storage.log();
    this.cacheBytes = storage.cacheBytes();
    this.skippedWeightMax =
        weight * HEAP_PERCENT / 100 <= cacheBytes
            ? 0
            : Math.max(Page.WEIGHT_MAX, TOP_BYTES * weight / Math.max(1, cacheBytes));
  }

  /** Returns whether it has read every node. */
  static boolean fill(Storage storage, Cache cache, Branch root) {
    WarmUp warmUp = new WarmUp(storage, cache, Summary.weight(root.summary()));
    warmUp.loadBelow(root);
    return warmUp.skippedWeightMax == 0 && cache.bytes() < storage.cacheBytes();
  }

  private void loadBelow(Branch top) {
    List<Node> level = loadChildren(List.of(top));
    if (Summary.weight(top.summary()) > TOGETHER_WEIGHT) {
      level.stream().filter(Branch.class::isInstance).forEach(it -> loadBelow((Branch) it));
      return;
    }
    while (!level.isEmpty()) {
      level = loadChildren(level);
    }
  }

  private List<Node> loadChildren(List<Node> parents) {
    LongStream.Builder wanted = LongStream.builder();
    for (Node parent : parents) {
      for (int i = 0; i < parent.childCount(); i++) {
        if (isWanted(parent, i)) {
          wanted.add(parent.placeOf(i));
        }
      }
    }
    long[] places = wanted.build().toArray();
    Arrays.sort(places);
    Frames.expect(log, places);
    List<Node> children = new ArrayList<>();
    for (Node parent : parents) {
      for (int i = 0; i < parent.childCount(); i++) {
        Node child = isWanted(parent, i) ? cache.child(parent, i) : null;
        if (child != null) {
          children.add(child);
        }
      }
    }
    return children;
  }

  private boolean isWanted(Node parent, int index) {
    long weight = parent instanceof Branch branch ? Summary.weight(branch.summaryOf(index)) : 1;
    return weight > skippedWeightMax && cache.bytes() < cacheBytes;
  }
}
