package tollgate.protocol;

import java.util.function.Function;
import tollgate.codec.MalformedException;

/** The result of one stage of checking a deployment. */
public sealed interface Verdict<T> {
  record Valid<T>(T value) implements Verdict<T> {}

  record Rejected<T>(Invalid reason) implements Verdict<T> {}

  /** Goes on to the next stage, if this one passed. */
  default <U> Verdict<U> then(Function<T, Verdict<U>> nextStage) {
    return switch (this) {
      case Valid<T>(T value) -> nextStage.apply(value);
      case Rejected<T>(Invalid reason) -> reason.verdict();
    };
  }

  /** For callers who made the deployment themselves. */
  default T orThrow() {
    return switch (this) {
      case Valid<T>(T value) -> value;
      case Rejected<T>(Invalid reason) -> throw new MalformedException(reason.message());
    };
  }
}
