package tollgate.load.audit;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What an audit has found so far. Any thread may add to it. */
final class Findings {
  /** One fault tends to break a promise for every deployment after it. */
  static final int LISTED_PER_PROMISE_MAX = 50;

  private final List<AuditResult.Violation> violations = new ArrayList<>();
  private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  private final Map<Integer, String> unreachable = new TreeMap<>();
  private final Set<String> unchecked = new TreeSet<>();
  private final Map<String, Long> checked = new TreeMap<>();

  synchronized void broke(Promise promise, String message) {
    if (violationCounts.merge(promise, 1L, Long::sum) <= LISTED_PER_PROMISE_MAX) {
      violations.add(new AuditResult.Violation(promise, message));
    }
  }

  synchronized void unreachable(int validator, String reason) {
    unreachable.putIfAbsent(validator, reason);
  }

  synchronized void couldNotCheck(String what) {
    unchecked.add(what);
  }

  synchronized void checked(String what, long count) {
    checked.merge(what, count, Long::sum);
  }

  synchronized AuditResult result() {
    return new AuditResult(
        List.copyOf(violations),
        violationCounts.values().stream().mapToLong(count -> count).sum(),
        unreachable.entrySet().stream()
            .map(entry -> new AuditResult.Unreachable(entry.getKey(), entry.getValue()))
            .toList(),
        List.copyOf(unchecked),
        new TreeMap<>(checked));
  }
}
