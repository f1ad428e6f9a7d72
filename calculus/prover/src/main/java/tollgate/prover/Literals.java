package tollgate.prover;

import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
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
            if (isBare && Lowering.closed(source.body()) instanceof Expr.Const(Data data)) {
              return data;
            }
            throw new MalformedException("expected literal data within the limits on a value");
          } catch (SyntaxException e) {
            throw new MalformedException("at " + e.position() + ": " + e.getMessage());
          } catch (Objection e) {
            String hint = e.code().equals("bad-address") ? "" : "; text goes in double quotes";
            throw new MalformedException(e.getMessage() + hint);
          }
        });
  }
}
