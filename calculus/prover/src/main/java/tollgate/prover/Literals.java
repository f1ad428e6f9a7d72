package tollgate.prover;

import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Limits;
import tollgate.prover.draft.Objection;
import tollgate.prover.lower.Lowering;
import tollgate.syntax.Parser;
import tollgate.syntax.Source;
import tollgate.syntax.SyntaxException;

/** Reads an argument that is written as in a program. */
public final class Literals {
  private Literals() {}

  /** Such as {@code [("a", -1), "00ff".hexToBytes()]}. Throws a {@link MalformedException}. */
  public static Data parse(String text) {
    return DeepStack.call(
        () -> {
          try {
            Source source = Parser.parse(text);
            boolean isBare =
                source.parameters().isEmpty()
                    && source.purses().isEmpty()
                    && source.imports().isEmpty();
            Expr lowered = isBare ? Lowering.closed(source.body()) : null;
            if (lowered instanceof Expr.Const(Data data)) {
              return data;
            }
            throw new MalformedException(whyNotData(lowered == null ? 0 : weightOf(lowered)));
          } catch (SyntaxException e) {
            throw new MalformedException("at " + e.position() + ": " + e.getMessage());
          } catch (Objection e) {
            String hint = e.code().equals("bad-address") ? "" : "; text goes in double quotes";
            throw new MalformedException(e.getMessage() + hint);
          }
        });
  }

  private static String whyNotData(long weightBytes) {
    if (weightBytes > Limits.VALUE_BYTES_MAX) {
      return ("it weighs %d bytes, and one value may weigh %d: %d for each item, and its text or bytes."
              + " Split it among deployments")
          .formatted(weightBytes, Limits.VALUE_BYTES_MAX, Limits.NODE_BYTES);
    }
    return "expected literal data, of at most %d bytes and nested at most %d deep"
        .formatted(Limits.VALUE_BYTES_MAX, Limits.VALUE_DEPTH_MAX);
  }

  /** What a collection that was too heavy to become a constant would weigh. */
  private static long weightOf(Expr expr) {
    return switch (expr) {
      case Expr.Const(Data data) -> data.weightBytes();
      case Expr.Apply apply ->
          Limits.NODE_BYTES + apply.operands().stream().mapToLong(Literals::weightOf).sum();
      default -> 0;
    };
  }
}
