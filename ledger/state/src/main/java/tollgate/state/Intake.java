package tollgate.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.Machine;
import tollgate.machine.state.Directory;
import tollgate.machine.state.Directory.ProgramSize;
import tollgate.protocol.Import;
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

  /** And so many purses and names in its header, each of which is read from the state. */
  private static final int LOOKUPS_PER_WEIGHT = 4;

  /** Only a lying leader makes a cut with more entries. The imports of the rest are not weighed. */
  private static final int WEIGHED_MAX = 4 * WEIGHT_MAX;

  private final Function<Hash, @Nullable VerifiedProgram> programs;
  private final Machine machine;
  private final Set<ProgramSize> loaded = new HashSet<>();

  Intake(Function<Hash, @Nullable VerifiedProgram> programs, Machine machine) {
    this.programs = programs;
    this.machine = machine;
  }

  /** The entries that must come again, by their position in the cut. */
  BitSet crowdedOut(List<Cut.Entry> entries, long height) {
    prefetch(entries.subList(0, Math.min(entries.size(), WEIGHT_MAX)));
    int[] weights = new int[entries.size()];
    long total = 0;
    for (int i = 0; i < weights.length; i++) {
      weights[i] = weigh(entries.get(i).authorized().deployment().intent(), i < WEIGHED_MAX);
      total += weights[i];
    }
    return total <= WEIGHT_MAX ? new BitSet(0) : pastTheShares(entries, weights, height);
  }

  private void prefetch(List<Cut.Entry> entries) {
    List<Hash> labels = new ArrayList<>(entries.size());
    List<Hash> purses = new ArrayList<>(2 * entries.size());
    for (Cut.Entry entry : entries) {
      if (labels.size() + purses.size() < LOOKUPS_PER_WEIGHT * WEIGHT_MAX) {
        for (Import wanted : entry.authorized().deployment().intent().imports()) {
          labels.add(Directory.labelKey(wanted.name().publisher(), wanted.name().label()));
        }
        purses.addAll(entry.authorized().parties().purses());
      }
    }
    machine.prefetch(labels, purses);
  }

  private int weigh(Intent intent, boolean withImports) {
    int bytes = intent.arguments().length();
    int lookups = intent.purses().size() + intent.imports().size();
    VerifiedProgram own = programs.apply(intent.program());
    if (own != null) {
      Header header = own.program().header();
      bytes += bytesToLoad(ProgramSize.of(own));
      lookups += header.publications().size() + header.opens().size();
    }
    for (Import wanted : withImports ? intent.imports() : List.<Import>of()) {
      bytes +=
          machine
              .programBehind(wanted.name().publisher(), wanted.name().label())
              .map(this::bytesToLoad)
              .orElse(0);
    }
    return Math.min(WEIGHT_MAX / 2, 1 + bytes / BYTES_PER_WEIGHT + lookups / LOOKUPS_PER_WEIGHT);
  }

  private int bytesToLoad(ProgramSize program) {
    return loaded.add(program) ? program.bytes() : 0;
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
