package tollgate.kernel.service.check;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Refuse;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type;

/** Adds up a routine's cost, and an entry's cost for each item of its parameters. */
final class Tally {
  private final SortedMap<Integer, Cost> perItem = new TreeMap<>();

  // Each addend is within the limits, and a program has few terms, so these cannot overflow.
  private long steps;
  private long room;
  private long work;

  /** Refuses a cost that no call may have. */
  static Cost limited(Cost cost) {
    Refuse.atMost(cost.work(), ServiceLimits.WORK_MAX, "ticks of work in one call");
    Refuse.atMost(cost.steps(), ServiceLimits.COUNT_MAX, "steps of one call");
    Refuse.atMost(cost.room(), ServiceLimits.COUNT_MAX, "units of room for one call");
    return cost;
  }

  void add(long moreSteps, long moreRoom, long moreWork) {
    steps += moreSteps;
    room += moreRoom;
    work += moreWork;
  }

  void add(Cost cost) {
    add(cost.steps(), cost.room(), cost.work());
  }

  /** Adds the test of a value of this type. */
  void addValue(Type type) {
    work += Prices.valueTicks(type.bytesMax());
  }

  /** Prices a loop by a parameter's length, unless a form has no term left for that. */
  boolean addPerItem(int parameter, Cost turn) {
    boolean fits = perItem.size() < Limits.TERMS_MAX || perItem.containsKey(parameter);
    if (fits) {
      limited(perItem.merge(parameter, turn, Cost::plus));
    }
    return fits;
  }

  Cost total() {
    return new Cost(steps, room, work);
  }

  /** Gives the total so far, and counts on from another. */
  Cost restart(Cost from) {
    Cost total = total();
    steps = from.steps();
    room = from.room();
    work = from.work();
    return total;
  }

  List<Direct.PerItem> loops() {
    List<Direct.PerItem> loops = new ArrayList<>(perItem.size());
    perItem.forEach((parameter, cost) -> loops.add(new Direct.PerItem(parameter, cost)));
    return loops;
  }
}
