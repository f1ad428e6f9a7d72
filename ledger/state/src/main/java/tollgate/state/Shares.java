package tollgate.state;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tollgate.codec.Hash;

/**
 * Shares out the room of a cut that holds too much. An entry's level is its party's weight up to
 * and with it, and the lowest levels are taken.
 *
 * @param weights by each entry's position. One that claims no share weighs 0
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Shares(List<CheckedCut.Entry> entries, int[] weights, int weightMax, long height) {
  /** Takes entries off those that are out, by payer. */
  void giveToPayers(long room, BitSet out) {
    take(payersLevels(new int[weights.length]), room, out);
  }

  /** The same by lane, and in each lane by payer. Returns the weight that it took. */
  long giveToLanes(int[] lanes, long room, BitSet out) {
    int[] inLane = payersLevels(lanes);
    int[] levels = new int[weights.length];
    Map<Integer, Integer> byLane = new HashMap<>();
    IntStream.range(0, levels.length)
        .boxed()
        .sorted(Comparator.comparingInt(i -> inLane[i]))
        .forEachOrdered(i -> levels[i] = byLane.merge(lanes[i], weights[i], this::sum));
    return take(levels, room, out);
  }

  /** Each lane counts afresh. */
  private int[] payersLevels(int[] lanes) {
    int[] levels = new int[weights.length];
    Map<Hash, Integer> byPayer = new HashMap<>();
    for (int i = 0; i < levels.length; i++) {
      byPayer = i > 0 && lanes[i] != lanes[i - 1] ? new HashMap<>() : byPayer;
      levels[i] =
          byPayer.merge(entries.get(i).authorized().parties().payer(), weights[i], this::sum);
    }
    return levels;
  }

  private int sum(int level, int weight) {
    return Math.min(level + weight, weightMax + 1);
  }

  private long take(int[] levels, long room, BitSet out) {
    long[] weightAt = new long[weightMax + 2];
    // A party's first entry may alone outweigh the cut. Capping it sooner would change the order in
    // its lane, and so the result of cuts that have run.
    out.stream().forEach(i -> weightAt[Math.min(levels[i], weightMax + 1)] += weights[i]);
    int last = 0;
    long left = room;
    while (last <= weightMax && weightAt[last] <= left) {
      left -= weightAt[last++];
    }
    // What is left goes to the level that does not fit, from a place that moves with the height.
    for (int n = 0; n < levels.length; n++) {
      int i = (int) ((height % levels.length * weightMax + n) % levels.length);
      if (levels[i] < last) {
        out.clear(i);
      } else if (out.get(i) && levels[i] == last && last <= weightMax && weights[i] <= left) {
        left -= weights[i];
        out.clear(i);
      }
    }
    return room - left;
  }
}
