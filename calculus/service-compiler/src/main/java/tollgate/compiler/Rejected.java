package tollgate.compiler;

import org.jspecify.annotations.Nullable;
import tollgate.syntax.Position;

/**
 * Gives up on the nearest operand, statement or declaration, whose neighbours are still checked.
 */
final class Rejected extends RuntimeException {
  private static final long serialVersionUID = 1;

  final transient @Nullable Diagnostic diagnostic;

  private Rejected(@Nullable Diagnostic diagnostic) {
    super(null, null, false, false);
    this.diagnostic = diagnostic;
  }

  /** For what follows from an error that has been reported. */
  static Rejected silently() {
    return new Rejected(null);
  }

  static Rejected of(String code, Position at, String message, String advice) {
    return new Rejected(new Diagnostic(code, message, at.line(), at.column(), advice));
  }

  static Rejected invalid(Position at, String message, String advice) {
    return of("invalid-term", at, message, advice);
  }

  static Rejected type(Position at, String message, String advice) {
    return of("type-mismatch", at, message, advice);
  }

  static Rejected stack(Position at, String message, String advice) {
    return of("stack-misuse", at, message, advice);
  }

  static Rejected tooLarge(Position at, String message, String advice) {
    return of("too-large", at, message, advice);
  }
}
