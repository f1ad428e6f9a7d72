package tollgate.state;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.machine.Budget;
import tollgate.machine.state.Directory.ProgramSize;
import tollgate.protocol.Intent;

/**
 * Chooses the entries that a cut has time to judge. If it holds more, every payer gets the same
 * share, or all that it asked for if that is less.
 */
final class Intake {
  /** What one cut takes in. A small deployment weighs 1. */
  static final int WEIGHT_MAX = Budget.DEPLOYMENTS_MAX;

  /** So many bytes of arguments, or of a program's first use, take as long as a deployment. */
  private static final int BYTES_PER_WEIGHT = 384;

  /** And so many purses and imports, each of which is read from the state. */
  private static final int LOOKUPS_PER_WEIGHT = 4;

  /**
   * Only a lying leader makes a cut with more entries. The programs of the rest are not weighed.
   */
  private static final int WEIGHED_MAX = 4 * WEIGHT_MAX;

  private Intake() {}

  /**
   * The entries that must come again, by their position in the cut.
   *
   * @param programsOf a deployment's own program and those that it imports from, if they are known
   */
  static BitSet crowdedOut(
      List<Cut.Entry> entries, long height, Function<Intent, List<ProgramSize>> programsOf) {
    int[] weights = new int[entries.size()];
    Set<ProgramSize> programs = new HashSet<>();
    long total = 0;
    for (int i = 0; i < weights.length; i++) {
      Intent intent = entries.get(i).authorized().deployment().intent();
      int bytes = intent.arguments().length();
      for (ProgramSize program :
          i < WEIGHED_MAX ? programsOf.apply(intent) : List.<ProgramSize>of()) {
        bytes += programs.add(program) ? program.bytes() : 0;
      }
      int lookups = intent.purses().size() + intent.imports().size();
      weights[i] =
          Math.min(WEIGHT_MAX / 2, 1 + bytes / BYTES_PER_WEIGHT + lookups / LOOKUPS_PER_WEIGHT);
      total += weights[i];
    }
    return total <= WEIGHT_MAX ? new BitSet(0) : pastTheShares(entries, weights, height);
  }

  /** An entry's level is its payer's weight up to and with it. The lowest levels are taken. */
  private static BitSet pastTheShares(List<Cut.Entry> entries, int[] weights, long height) {
    int[] levels = new int[weights.length];
    long[] weightAt = new long[WEIGHT_MAX + 2];
    Map<Hash, Integer> byPayer = new HashMap<>();
    for (int i = 0; i < levels.length; i++) {
      Hash payer = entries.get(i).authorized().parties().payer();
      levels[i] = byPayer.merge(payer, weights[i], (a, b) -> Math.min(a + b, WEIGHT_MAX + 1));
      weightAt[levels[i]] += weights[i];
    }
    int last = 0;
    long left = WEIGHT_MAX;
    while (last <= WEIGHT_MAX && weightAt[last] <= left) {
      left -= weightAt[last++];
    }
    // What is left goes to the level that does not fit, from a place that moves with the height.
    BitSet out = new BitSet(levels.length);
    for (int n = 0; n < levels.length; n++) {
      int i = (int) ((height % levels.length * WEIGHT_MAX + n) % levels.length);
      if (levels[i] == last && last <= WEIGHT_MAX && weights[i] <= left) {
        left -= weights[i];
      } else if (levels[i] >= last) {
        out.set(i);
      }
    }
    return out;
  }
}
