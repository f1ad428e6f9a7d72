package tollgate.merge;

import java.util.ArrayList;
import java.util.List;

/** The one order of a cut's deployments. */
public final class MergeOrder {
  private MergeOrder() {}

  /** The delayed, then the first of each lane, then the second of each, and so on. */
  public static <C> List<C> of(List<C> delayed, List<List<C>> lanes, long height) {
    List<C> order = new ArrayList<>(delayed.size() + lanes.stream().mapToInt(List::size).sum());
    order.addAll(delayed);
    List<List<C>> active = new ArrayList<>(lanes.size());
    for (int i = 0; i < lanes.size(); i++) {
      active.add(lanes.get((int) ((height + i) % lanes.size())));
    }
    // Lanes leave as they run out, so one long lane among many short ones stays linear.
    for (int round = 0; !active.isEmpty(); round++) {
      int kept = 0;
      for (int i = 0; i < active.size(); i++) {
        List<C> lane = active.get(i);
        if (round < lane.size()) {
          order.add(lane.get(round));
          active.set(kept++, lane);
        }
      }
      active.subList(kept, active.size()).clear();
    }
    return order;
  }
}
