package tollgate.prover.toll;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** A number of tokens, as a linear function of the unknowns. Overflow throws. */
record Cost(long constant, SortedMap<Integer, Long> unknowns) {
  static final Cost ZERO = of(0);

  static Cost of(long constant) {
    return new Cost(constant, Collections.emptySortedMap());
  }

  static Cost unknown(int index) {
    SortedMap<Integer, Long> only = new TreeMap<>();
    only.put(index, 1L);
    return new Cost(0, only);
  }

  Cost plus(Cost other) {
    return plus(1, other);
  }

  Cost minus(Cost other) {
    return plus(-1, other);
  }

  Cost plus(long times, Cost other) {
    long sum = Math.addExact(constant, Math.multiplyExact(times, other.constant));
    if (times == 0 || other.unknowns.isEmpty()) {
      return new Cost(sum, unknowns);
    }
    SortedMap<Integer, Long> all = new TreeMap<>(unknowns);
    other.unknowns.forEach(
        (index, k) -> all.merge(index, Math.multiplyExact(times, k), Math::addExact));
    all.values().removeIf(coefficient -> coefficient == 0);
    return new Cost(sum, all);
  }

  /** Whether it is at least the other, whatever natural numbers the unknowns are. */
  boolean covers(Cost other) {
    Cost excess = minus(other);
    return excess.constant >= 0 && excess.unknowns.values().stream().allMatch(k -> k > 0);
  }

  long coefficient(int unknown) {
    return unknowns.getOrDefault(unknown, 0L);
  }

  long at(long[] values) {
    long total = constant;
    for (var term : unknowns.entrySet()) {
      total = Math.addExact(total, Math.multiplyExact(term.getValue(), values[term.getKey()]));
    }
    return total;
  }
}
