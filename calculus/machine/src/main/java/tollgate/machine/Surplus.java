package tollgate.machine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.machine.Lots.Lot;
import tollgate.machine.primitive.Meter;
import tollgate.machine.value.Stack;

/**
 * Finds the tokens in a long pool that its books owe to no one. The pool and the books are both in
 * the order of their parties, so it halves the two together, and skips each part with no surplus.
 */
final class Surplus {
  /**
   * Some runs, and the parties whose tokens lie there.
   *
   * @param isOneLot whether all of the runs are those of its one party
   */
  private record Part(int from, int to, int firstParty, int endParty, boolean isOneLot) {}

  private static final int PART_TICKS = 64;

  private final Stack pool;
  private final List<Hash> parties;

  /** What all the parties before each are owed. It stops at what the pool holds. */
  private final long[] owedBefore;

  private final Meter meter;
  private final List<Lot> found = new ArrayList<>();
  private long missing;

  private Surplus(Stack pool, Map<Hash, Long> owed, long amount, Meter meter) {
    meter.charge((long) Meter.STEP_TICKS * owed.size());
    this.pool = pool;
    this.parties = owed.keySet().stream().sorted().toList();
    this.owedBefore = new long[parties.size() + 1];
    for (int i = 0; i < parties.size(); i++) {
      long left = pool.tokens() - owedBefore[i];
      owedBefore[i + 1] = owedBefore[i] + Math.min(left, owed.getOrDefault(parties.get(i), 0L));
    }
    this.missing = amount;
    this.meter = meter;
  }

  /** Stretches in order, each with how many of its tokens to take. They may fall short. */
  static List<Lot> upTo(long amount, Stack pool, Map<Hash, Long> owed, Meter meter) {
    Surplus surplus = new Surplus(pool, owed, amount, meter);
    surplus.search(new Part(0, pool.runCount(), 0, owed.size(), false));
    surplus.found.sort(Comparator.comparingInt(Lot::from));
    return surplus.found;
  }

  /** The richest part comes first, so that strangers' dust does not lengthen the search. */
  private void search(Part part) {
    if (part.isOneLot() || part.firstParty() == part.endParty()) {
      long count = Math.min(missing, surplusIn(part));
      found.add(new Lot(part.from(), part.to(), Hash.ZERO, Hash.ZERO, count));
      missing -= count;
      return;
    }
    int middle = (part.firstParty() + part.endParty()) >>> 1;
    int from = Lots.bisect(pool, part.from(), part.to(), parties.get(middle), false, meter);
    int to = Lots.bisect(pool, from, part.to(), parties.get(middle), true, meter);
    List<Map.Entry<Part, Long>> parts =
        Stream.of(
                new Part(part.from(), from, part.firstParty(), middle, false),
                new Part(from, to, middle, middle + 1, true),
                new Part(to, part.to(), middle + 1, part.endParty(), false))
            .map(it -> Map.entry(it, surplusIn(it)))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    for (Map.Entry<Part, Long> next : parts) {
      if (missing > 0 && next.getValue() > 0) {
        search(next.getKey());
      }
    }
  }

  private long surplusIn(Part part) {
    meter.charge(PART_TICKS);
    long owed = owedBefore[part.endParty()] - owedBefore[part.firstParty()];
    return pool.runs().slice(part.from(), part.to()).tokens() - owed;
  }
}
