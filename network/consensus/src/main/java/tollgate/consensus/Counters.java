package tollgate.consensus;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Running totals for {@link Status}. */
final class Counters {
  private final Map<String, Long> counts = new HashMap<>();
  private final Map<String, long[]> stages = new HashMap<>();

  void count(String event) {
    counts.merge(event, 1L, Long::sum);
  }

  void time(String stage, long micros) {
    long[] totals = stages.computeIfAbsent(stage, _ -> new long[2]);
    totals[0]++;
    totals[1] += micros;
  }

  Map<String, Long> snapshot() {
    Map<String, Long> all = new TreeMap<>(counts);
    stages.forEach(
        (stage, totals) -> {
          all.put(stage + "_count", totals[0]);
          all.put(stage + "_micros", totals[1]);
        });
    return Collections.unmodifiableMap(all);
  }
}
