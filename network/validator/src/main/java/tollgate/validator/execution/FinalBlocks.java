package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import tollgate.codec.Workers;
import tollgate.state.CheckedCut;

/** A final cut's checked blocks. There may be hundreds, so what they hold is added up once. */
final class FinalBlocks {
  private final List<CheckedBlock> blocks;
  private int count;
  private int programBytes;
  private boolean hasChange;
  private boolean hasSwitch;

  FinalBlocks(List<BlockChecks.Check> checks) {
    blocks = new ArrayList<>(checks.size());
    for (int i = 0; i < checks.size(); i++) {
      add(Objects.requireNonNull(checks.get(i).result()));
    }
  }

  private void add(CheckedBlock block) {
    blocks.add(block);
    count += block.count();
    programBytes += block.programBytes();
    hasChange |= block.isChange();
    hasSwitch |= block.isSwitch();
  }

  /** In the cut's order. */
  List<CheckedBlock> all() {
    return blocks;
  }

  /** How many of their entries are valid. */
  int count() {
    return count;
  }

  int programBytes() {
    return programBytes;
  }

  boolean hasChange() {
    return hasChange;
  }

  boolean hasSwitch() {
    return hasSwitch;
  }

  /** The lanes that have entries, in ascending order. */
  List<CheckedCut.Lane> unpack(Verdicts verdicts, Workers workers) {
    // Each block's lane, above its place in the cut.
    long[] order = new long[blocks.size()];
    for (int i = 0; i < order.length; i++) {
      order[i] = (long) blocks.get(i).lane() << Integer.SIZE | i;
    }
    Arrays.sort(order);
    CheckedBlock[] sources = new CheckedBlock[count];
    int[] indexes = new int[count];
    int at = 0;
    for (long next : order) {
      CheckedBlock block = blocks.get((int) next);
      for (int i = 0; i < block.count(); i++, at++) {
        sources[at] = block;
        indexes[at] = i;
      }
    }
    CheckedCut.Entry[] entries = new CheckedCut.Entry[count];
    workers.forEachSmall(
        count, i -> entries[i] = verdicts.unpack(sources[i].entries(), indexes[i]));
    List<CheckedCut.Lane> lanes = new ArrayList<>();
    for (int from = 0, to = 1; to <= count; to++) {
      if (to == count || sources[to].lane() != sources[from].lane()) {
        List<CheckedCut.Entry> own = Arrays.asList(Arrays.copyOfRange(entries, from, to));
        lanes.add(new CheckedCut.Lane(sources[from].lane(), own));
        from = to;
      }
    }
    return lanes;
  }
}
