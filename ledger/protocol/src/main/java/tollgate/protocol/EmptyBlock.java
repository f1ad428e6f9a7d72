package tollgate.protocol;

import java.util.List;
import tollgate.kernel.Header;
import tollgate.kernel.Position;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/**
 * The {@code atomic} block that does nothing. A change of owners goes with this program alone, so
 * it hides behind no other.
 */
public final class EmptyBlock {
  public static final VerifiedProgram PROGRAM = build();

  private EmptyBlock() {}

  private static VerifiedProgram build() {
    Term nothing = new Term.Apply(Position.NONE, Primitive.TUPLE, List.of(), null);
    Routine entry = new Routine(Position.NONE, Signature.unnamed(Type.UNIT), 0, nothing);
    Header header =
        new Header(List.of(), List.of("payer"), List.of(), List.of(), List.of(), List.of());
    Direct block = new Direct(List.of(), List.of(), List.of(), null, entry, List.of());
    return Checker.check(ProgramCodec.encode(Checker.price(new Program(header, block, ""))))
        .orThrow();
  }
}
