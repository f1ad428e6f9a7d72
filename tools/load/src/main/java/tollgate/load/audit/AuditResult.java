package tollgate.load.audit;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The outcome of an audit.
 *
 * @param violations the first few of each promise
 * @param unreachable validators that are down or behind, which breaks no promise
 * @param unchecked what the audit had to leave out
 * @param checked how much of each thing it looked at
 */
public record AuditResult(
    List<Violation> violations,
    long violationCount,
    List<Unreachable> unreachable,
    List<String> unchecked,
    Map<String, Long> checked) {

  public record Violation(Promise promise, String message) {}

  public record Unreachable(int validator, String reason) {}

  public AuditResult leavingOut(String what) {
    List<String> all = Stream.concat(unchecked.stream(), Stream.of(what)).toList();
    return new AuditResult(violations, violationCount, unreachable, all, checked);
  }

  /** Whether it found nothing wrong, and had to leave nothing out. */
  public boolean isClean() {
    return violations.isEmpty() && unchecked.isEmpty();
  }
}
