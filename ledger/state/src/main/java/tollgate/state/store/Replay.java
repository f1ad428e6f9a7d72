package tollgate.state.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static tollgate.protocol.StateTree.FAN_OUT;
import static tollgate.protocol.StateTree.digit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.codec.Workers;

/**
 * Makes the changes of some runs in a tree, one subtree at a time. So each key is changed once and
 * each page read and hashed once, however many runs there are.
 */
record Replay(NodeLog log, List<Run> runs) {
  private static final int FRAMES_AT_ONCE = 64;

  /** Each may change a page of its own, and no page can leave memory until they are all made. */
  private static final int CHANGES_AT_ONCE = 2048;

  void all(Tree tree, Cache cache) {
    for (Section section : Section.ALL) {
      for (Position within : subtreesOf(section)) {
        makeInParts(changesIn(within), section, within.depth(), tree, cache);
      }
    }
  }

  /** All of one depth, in order, so that each one's changes are few enough to be read together. */
  List<Position> subtreesOf(Section section) {
    List<Position> all = List.of(Position.ROOT.below(section.ordinal()));
    // Each run has a frame that the next subtree must read again.
    for (int frames = runs.stream().mapToInt(run -> run.frameCount(section)).sum();
        frames > FRAMES_AT_ONCE + FAN_OUT * runs.size();
        frames /= FAN_OUT) {
      all = all.stream().flatMap(it -> IntStream.range(0, FAN_OUT).mapToObj(it::below)).toList();
    }
    return all;
  }

  /** The changes' keys agree in their digits above {@code depth}. */
  private static void makeInParts(
      List<Change> changes, Section section, int depth, Tree tree, Cache cache) {
    if (changes.size() <= CHANGES_AT_ONCE) {
      make(changes, section, tree, cache);
      cache.trim(tree.root());
      return;
    }
    changes.stream()
        .collect(groupingBy(change -> digit(change.key(), depth), TreeMap::new, toList()))
        .forEach((_, part) -> makeInParts(part, section, depth + 1, tree, cache));
  }

  /** It leaves the tree committed. */
  void within(Position position, Tree tree, Cache cache) {
    make(changesIn(position), position.section(), tree, cache);
  }

  private static void make(List<Change> changes, Section section, Tree tree, Cache cache) {
    new Batch(tree, cache, Change.keysOf(changes, section, 0))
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
