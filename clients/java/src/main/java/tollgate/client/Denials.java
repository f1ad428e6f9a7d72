package tollgate.client;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tollgate.crypto.PublicKey;
import tollgate.schema.ErrorCode;
import tollgate.schema.Problem;

/** The errors with which validators turn one read down. Only those of one code add up. */
final class Denials {
  /** An error, and how many validators gave its code. */
  record Denial(Problem problem, int count) {}

  private final Set<PublicKey> deniers = new HashSet<>();
  private final Map<ErrorCode, Denial> byCode = new EnumMap<>(ErrorCode.class);

  void hear(PublicKey validator, Problem problem) {
    if (deniers.add(validator)) {
      byCode.merge(problem.code(), new Denial(problem, 1), Denials::join);
    }
  }

  boolean includes(PublicKey validator) {
    return deniers.contains(validator);
  }

  int count() {
    return deniers.size();
  }

  Optional<Denial> commonest() {
    return byCode.values().stream().max(Comparator.comparingInt(Denial::count));
  }

  /** One that has admitted a deployment, or has heights before a gap, knows more than others. */
  private static Denial join(Denial earlier, Denial later) {
    boolean isPruned = earlier.problem().code() == ErrorCode.PRUNED;
    String telling = isPruned ? Problem.GAP : Problem.PENDING.reason();
    boolean knowsMore = earlier.problem().reason().equals(telling);
    return new Denial((knowsMore ? earlier : later).problem(), earlier.count() + 1);
  }
}
