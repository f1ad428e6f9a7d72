package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.Arrays;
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

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Change(byte[] bytes, int at, long height) {
    void makeIn(Page page, Hash key) {
      if (page.section == Section.PURSES) {
        page.setBalance(key, Changes.balance(bytes, at));
        return;
      }
      int from = at + Changes.VALUE_AT;
      int to = from + Changes.valueBytes(bytes, at);
      page.set(key, from == to ? null : Entry.ofPiece(key, Arrays.copyOfRange(bytes, from, to)));
    }
  }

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
    Map<Hash, Change> last = new HashMap<>();
    runs.forEach(run -> run.expect(log, position));
    for (Run run : runs) {
      run.forEach(
          log,
          position,
          (bytes, at) -> last.put(Hash.read(bytes, at), new Change(bytes, at, run.height)));
    }
    Hash[] keys = last.keySet().toArray(Hash[]::new);
    Change[] changes = last.values().toArray(Change[]::new);
    long[] heights = Arrays.stream(changes).mapToLong(Change::height).toArray();
    new Batch(tree, cache, new SortedKeys(position.section(), keys, 0, heights))
        .change(Workers.NONE, (page, i) -> changes[i].makeIn(page, keys[i]));
    tree.commit();
  }
}
