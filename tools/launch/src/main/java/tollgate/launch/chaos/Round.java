package tollgate.launch.chaos;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Faults that begin and end together.
 *
 * @param calmMs how long all are left alone first
 * @param faults by victim
 * @param relapseMs if not 0, those that were killed are killed again this long into their recovery
 */
public record Round(int calmMs, SortedMap<Integer, Fault> faults, int holdMs, int relapseMs) {
  static Round draw(RandomGenerator random, List<Fault> kinds, int size, int faultsMax) {
    List<Integer> victims = new ArrayList<>(IntStream.range(0, size).boxed().toList());
    Collections.shuffle(victims, random);
    SortedMap<Integer, Fault> faults = new TreeMap<>();
    Fault first = kinds.get(random.nextInt(kinds.size()));
    if (first.isGeneral()) {
      victims.subList(0, first == Fault.SPLIT ? size / 2 : size).forEach(v -> faults.put(v, first));
    } else {
      // The limit itself is where every remaining vote is needed, so half the rounds go to it.
      int count = random.nextBoolean() ? faultsMax : random.nextInt(faultsMax) + 1;
      List<Fault> single = kinds.stream().filter(kind -> !kind.isGeneral()).toList();
      victims
          .subList(0, count)
          .forEach(v -> faults.put(v, single.get(random.nextInt(single.size()))));
    }
    int relapseMs = random.nextInt(4) == 0 ? random.nextInt(500, 4_000) : 0;
    return new Round(random.nextInt(200, 2_000), faults, random.nextInt(200, 7_000), relapseMs);
  }
}
