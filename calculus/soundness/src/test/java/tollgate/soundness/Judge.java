package tollgate.soundness;

import java.util.Optional;
import java.util.function.Function;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Refusal;

/** The checker, behind types that a weakened copy of its package can share with the tests. */
public final class Judge implements Function<byte[], Optional<Judge.Objection>> {
  public record Objection(boolean isUnderfunded, String message, int at) {}

  @Override
  public Optional<Objection> apply(byte[] program) {
    if (Checker.check(program) instanceof Refusal refusal) {
      boolean isUnderfunded = refusal.cause() == Refusal.Cause.UNDERFUNDED;
      return Optional.of(new Objection(isUnderfunded, refusal.message(), refusal.at()));
    }
    return Optional.empty();
  }
}
