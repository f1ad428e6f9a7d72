package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Hash;
import tollgate.codec.Workers;

/**
 * Makes the changes of some runs in a tree, one subtree at a time. So each key is changed once and
 * each page read and hashed once, however many runs there are.
 */
record Replay(NodeLog log, List<Run> runs) {
  /** The pages that so many frames change must fit in memory together. */
  private static final int FRAMES_AT_ONCE = 64;

  void all(Tree tree, Cache cache) {
    for (Section section : Section.ALL) {
      int frames = runs.stream().mapToInt(run -> run.frameCount(section)).sum();
      all(Position.ROOT.below(section.ordinal()), frames, tree, cache);
    }
  }

  private void all(Position within, int frames, Tree tree, Cache cache) {
    // Each run has a frame that the next subtree must read again.
    if (frames <= FRAMES_AT_ONCE + FAN_OUT * runs.size()) {
      within(within, tree, cache);
      cache.trim(tree.root());
      return;
    }
    for (int digit = 0; digit < FAN_OUT; digit++) {
      all(within.below(digit), frames / FAN_OUT, tree, cache);
    }
  }

  /** It leaves the tree committed. */
  void within(Position position, Tree tree, Cache cache) {
    List<Change> changes = changesIn(position);
    new Batch(tree, cache, Change.keysOf(changes, position.section(), 0))
        .change(Workers.NONE, (page, i) -> changes.get(i).makeIn(page));
    tree.commit();
  }

  /** Each key's last, in any order. */
  List<Change> changesIn(Position position) {
    Map<Hash, Change> last = new HashMap<>();
    runs.forEach(run -> run.expect(log, position));
    for (Run run : runs) {
      run.forEach(
          log,
          position,
          (bytes, at) -> {
            Change change = Changes.read(position.section(), bytes, at, run.height);
            last.put(change.key(), change);
          });
    }
    return List.copyOf(last.values());
  }
}
