package tollgate.machine.primitive;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Gives each item a different member that it fits, by augmenting paths. */
final class Assignment {
  interface Fit {
    boolean test(int item, int member);
  }

  private static final int NO_ITEM = -1;

  private final int[][] candidates;
  private final int[] itemOf;
  private final int[] memberOf;
  private final Meter meter;

  private Assignment(int items, int members, Meter meter) {
    this.candidates = new int[items][];
    this.itemOf = new int[members];
    this.memberOf = new int[items];
    this.meter = meter;
    Arrays.fill(itemOf, NO_ITEM);
  }

  /**
   * Each item's member, or null if there is no way. Earlier items get earlier members if they can.
   */
  static int @Nullable [] of(int items, int members, Fit fit, Meter meter) {
    meter.charge(Meter.STEP_TICKS + members / Meter.STEP_TICKS);
    Assignment assignment = new Assignment(items, members, meter);
    for (int item = 0; item < items; item++) {
      // The other items can take all but one of this many candidates, so more are never needed.
      int[] found = new int[items];
      int count = 0;
      for (int member = 0; member < members && count < items; member++) {
        if (fit.test(item, member)) {
          found[count++] = member;
        }
      }
      assignment.candidates[item] = Arrays.copyOf(found, count);
      if (!assignment.place(item, new BitSet())) {
        return null;
      }
    }
    return assignment.memberOf;
  }

  /** Recurses once for each item at most. */
  private boolean place(int item, BitSet moved) {
    meter.charge(candidates[item].length);
    moved.set(item);
    for (int member : candidates[item]) {
      if (itemOf[member] == NO_ITEM) {
        return take(item, member);
      }
    }
    for (int member : candidates[item]) {
      if (!moved.get(itemOf[member]) && place(itemOf[member], moved)) {
        return take(item, member);
      }
    }
    return false;
  }

  private boolean take(int item, int member) {
    itemOf[member] = item;
    memberOf[item] = member;
    return true;
  }
}
