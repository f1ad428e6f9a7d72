package tollgate.machine.flow;

import org.jspecify.annotations.Nullable;
import tollgate.kernel.Expr;
import tollgate.kernel.Op;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;

/**
 * Finds the variables that stand for a join's own caller in a program built by release 0.3.0. That
 * prover overlooked a published name after a join's first bind, so {@code caller()} there became
 * the variable that holds the caller of the contract around it.
 */
final class LateJoins {
  private final String source;
  private @Nullable Mentions mentions;

  /** Whether the source has given an answer that the bytes alone would not. */
  boolean restsOnSource;

  LateJoins(String source) {
    this.source = source;
  }

  /**
   * Whether a use of a variable was written as {@code caller()} inside a join.
   *
   * @param index how often the statement has used the variable before
   * @param isTwin whether it is compared with itself
   */
  boolean meansCallerOf(Site join, Variable used, Proc statement, int index, boolean isTwin) {
    if (!join.isLateJoin
        || used.callerOf == null
        || used.callerOf == join
        || !(used.definition instanceof Expr.Apply(int firstAt, Op op, _) && op == Op.CALLER)) {
      return false;
    }
    if (mentions == null) {
      mentions = new Mentions(source);
    }
    int at = positionOf(statement);
    int origin = at == Position.NONE ? at : mentions.origin(at, index, used.callerOf.at);
    // With no source: its position is the first `caller()`'s, so no earlier `let` has named it.
    boolean byBytes = isTwin || firstAt > join.at;
    boolean means = origin == Position.NONE ? byBytes : origin > join.at;
    restsOnSource |= means != byBytes;
    return means;
  }

  private static int positionOf(Proc statement) {
    return switch (statement) {
      case Proc.Send it -> it.at();
      case Proc.Receive it -> it.at();
      case Proc.If it -> it.at();
      case Proc.Match it -> it.at();
      case Proc.Split it -> it.at();
      case Proc.Deposit it -> it.at();
      case Proc.Emit it -> it.at();
      default -> Position.NONE;
    };
  }
}
