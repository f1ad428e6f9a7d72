package tollgate.client;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tollgate.crypto.PublicKey;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/** The errors with which validators turn one read down. Only those that are alike add up. */
final class Denials {
  /** An error, and who gave it. */
  record Denial(Problem problem, Set<PublicKey> sayers) {
    int count() {
      return sayers.size();
    }
  }

  private final Set<PublicKey> deniers = new HashSet<>();
  private final Map<List<?>, Denial> byGist = new LinkedHashMap<>();

  void hear(PublicKey validator, Problem problem) {
    if (deniers.add(validator)) {
      byGist.merge(gistOf(problem), new Denial(problem, Set.of(validator)), Denials::join);
    }
  }

  boolean includes(PublicKey validator) {
    return deniers.contains(validator);
  }

  boolean includes(ErrorCode code) {
    return byGist.values().stream().anyMatch(it -> it.problem().code() == code);
  }

  int count() {
    return deniers.size();
  }

  Optional<Denial> commonest() {
    return byGist.values().stream()
        .max(
            Comparator.comparingInt(Denial::count)
                .thenComparing(it -> it.problem().code(), Comparator.reverseOrder()));
  }

  /** All that a program may act on. The reasons for a lack differ between honest validators. */
  private static List<?> gistOf(Problem problem) {
    if (problem.reason().equals("aborted")) {
      return List.of(problem);
    }
    return List.of(problem.code(), isLack(problem) ? "" : problem.reason());
  }

  /** Whether it says that the thing is not there, and not merely that the read failed. */
  static boolean isLack(Problem problem) {
    return problem.code() == ErrorCode.UNKNOWN || problem.code() == ErrorCode.PRUNED;
  }

  /** One that has admitted a deployment, or has heights before a gap, knows more than others. */
  private static Denial join(Denial earlier, Denial later) {
    boolean isPruned = earlier.problem().code() == ErrorCode.PRUNED;
    String telling = isPruned ? Problem.GAP : Problem.PENDING.reason();
    boolean knowsMore = earlier.problem().reason().equals(telling);
    Set<PublicKey> sayers = new HashSet<>(earlier.sayers());
    sayers.addAll(later.sayers());
    return new Denial((knowsMore ? earlier : later).problem(), sayers);
  }
}
