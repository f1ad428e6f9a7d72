package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tollgate.codec.Hash;
import tollgate.machine.primitive.Meter;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Stack.Tokens;
import tollgate.machine.value.Value;

/**
 * Keeps each party's tokens easy to find, in a program that both joins and splits stacks. A payment
 * belongs to whoever sent it, and a long stack is in the order of its owners. So however long
 * strangers make a pool, a party's lot is found by bisection.
 */
final class Lots {
  /** The runs from one index up to another, which have one owner. */
  record Lot(int from, int to, Hash home, Hash owner, long count) {}

  private static final int PAYMENT_RUNS_MAX = 16_384;

  /** How many of a long stack's owners a split looks at, beside those that it names. */
  private static final int OWNERS_MAX = 512;

  /** A shorter stack with more owners is only put at the end. It is a pool, and no payment. */
  private static final int MERGED_OWNERS_MAX = 256;

  /** A long stack is read from its records each time. */
  private static final int RUN_TICKS = 24;

  private static final int SPLICE_TICKS = 64;

  private Lots() {}

  /** The same tokens with the same homes, as one party's. */
  static Stack ownedBy(Hash owner, Stack payment, Meter meter) {
    if (payment.runCount() > PAYMENT_RUNS_MAX) {
      String detail = "a pool takes a stack of at most " + PAYMENT_RUNS_MAX + " payments";
      throw new Fault(Fault.Reason.SIZE_LIMIT, detail + ": `rehome` it first");
    }
    meter.charge((long) RUN_TICKS * payment.runCount());
    List<Value> runs = new ArrayList<>(payment.runCount());
    for (Value value : payment.runs()) {
      Tokens run = (Tokens) value;
      runs.add(new Tokens(run.source(), run.home(), owner, run.count(), run.origins()));
    }
    return new Stack(Rope.of(runs));
  }

  static Stack join(Stack first, Stack second, Meter meter) {
    if (first.runCount() + second.runCount() <= Stack.UNORDERED_RUNS_MAX) {
      return first.join(second);
    }
    boolean isFirstLonger = first.runCount() >= second.runCount();
    Stack merged = ordered(isFirstLonger ? first : second, meter);
    Stack added = ordered(isFirstLonger ? second : first, meter);
    List<Lot> lots = firstLots(added, MERGED_OWNERS_MAX, meter);
    if (!lots.isEmpty() && lots.getLast().to() < added.runCount()) {
      return first.join(second);
    }
    int place = 0;
    for (Lot lot : lots) {
      meter.charge(SPLICE_TICKS);
      place = firstPast(merged, place, lot.owner(), true, meter);
      Rope runs = merged.runs();
      Rope before = runs.slice(0, place).concat(added.runs().slice(lot.from(), lot.to()));
      merged = new Stack(before.concat(runs.slice(place, runs.size())));
    }
    return merged;
  }

  /** The lots that some parties have in a long stack, in order. */
  static List<Lot> ofOnly(Stack ordered, Set<Hash> parties, Meter meter) {
    List<Lot> lots = new ArrayList<>();
    int to = 0;
    for (Hash party : new TreeSet<>(parties)) {
      int from = bisect(ordered, to, ordered.runCount(), party, false, meter);
      if (from < ordered.runCount() && ordered.run(from).owner().equals(party)) {
        lots.add(lotAt(ordered, from, meter));
        to = lots.getLast().to();
      }
    }
    return lots;
  }

  /** In order: each run of a short stack, or a long one's first lots and those of some parties. */
  static List<Lot> of(Stack stack, Set<Hash> parties, Meter meter) {
    List<Lot> lots = new ArrayList<>();
    if (stack.runCount() <= Stack.UNORDERED_RUNS_MAX) {
      meter.charge((long) RUN_TICKS * stack.runCount());
      for (Value value : stack.runs()) {
        Tokens run = (Tokens) value;
        lots.add(new Lot(lots.size(), lots.size() + 1, run.home(), run.owner(), run.count()));
      }
      return lots;
    }
    lots.addAll(firstLots(stack, OWNERS_MAX, meter));
    for (Hash party : new TreeSet<>(parties)) {
      int from = firstPast(stack, lots.getLast().to(), party, false, meter);
      if (from < stack.runCount() && stack.run(from).owner().equals(party)) {
        lots.add(lotAt(stack, from, meter));
      }
    }
    return lots;
  }

  /** Divides some parties' lots of a long stack where the home changes, as far as is cheap. */
  static List<Lot> byHome(Stack stack, List<Lot> lots, List<Hash> parties, Meter meter) {
    if (stack.runCount() <= Stack.UNORDERED_RUNS_MAX) {
      return lots;
    }
    List<Lot> divided = new ArrayList<>();
    Set<Hash> owners = Set.copyOf(parties);
    int runsLeft = Stack.UNORDERED_RUNS_MAX;
    for (Lot lot : lots) {
      int runs = lot.to() - lot.from();
      if (!owners.contains(lot.owner()) || runs > runsLeft) {
        divided.add(lot);
        continue;
      }
      runsLeft -= runs;
      meter.charge((long) RUN_TICKS * runs);
      int index = lot.from();
      for (Value value : stack.runs().slice(lot.from(), lot.to())) {
        Tokens run = (Tokens) value;
        Lot last =
            index > lot.from() && divided.getLast().home().equals(run.home())
                ? divided.removeLast()
                : new Lot(index, index, run.home(), lot.owner(), 0);
        divided.add(
            new Lot(last.from(), ++index, run.home(), lot.owner(), last.count() + run.count()));
      }
    }
    return divided;
  }

  private static Stack ordered(Stack stack, Meter meter) {
    if (stack.runCount() > Stack.UNORDERED_RUNS_MAX) {
      return stack;
    }
    meter.charge(2L * RUN_TICKS * stack.runCount());
    return stack.byOwner();
  }

  private static List<Lot> firstLots(Stack ordered, int countMax, Meter meter) {
    List<Lot> lots = new ArrayList<>();
    for (int from = 0; from < ordered.runCount() && lots.size() < countMax; ) {
      lots.add(lotAt(ordered, from, meter));
      from = lots.getLast().to();
    }
    return lots;
  }

  private static Lot lotAt(Stack ordered, int from, Meter meter) {
    Hash owner = ordered.run(from).owner();
    int to = firstPast(ordered, from + 1, owner, true, meter);
    meter.charge(SPLICE_TICKS);
    return new Lot(from, to, owner, owner, ordered.runs().slice(from, to).tokens());
  }

  /** Gallops from an index, so that a near answer loads few records. */
  private static int firstPast(Stack ordered, int from, Hash owner, boolean pastOwn, Meter meter) {
    return firstPast(ordered, from, ordered.runCount(), 1, owner, pastOwn, meter);
  }

  /** The same for an answer that may be anywhere between two indexes. */
  static int bisect(Stack ordered, int from, int to, Hash owner, boolean pastOwn, Meter meter) {
    return firstPast(ordered, from, to, to, owner, pastOwn, meter);
  }

  private static int firstPast(
      Stack ordered, int from, int to, int firstStride, Hash owner, boolean pastOwn, Meter meter) {
    int low = from;
    int high = to;
    for (long stride = firstStride; low < high; stride = Math.min(2 * stride, high)) {
      meter.charge(RUN_TICKS);
      int probe = (int) Math.min(low + stride - 1, (low + high) >>> 1);
      int order = ordered.run(probe).owner().compareTo(owner);
      if (order < 0 || (pastOwn && order == 0)) {
        low = probe + 1;
      } else {
        high = probe;
      }
    }
    return low;
  }
}
