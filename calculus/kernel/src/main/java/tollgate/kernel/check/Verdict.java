package tollgate.kernel.check;

/** What the checker says of a program's bytes. */
public sealed interface Verdict permits VerifiedProgram, Refusal {
  /** The program, for a caller to whom a refusal is a bug. */
  default VerifiedProgram orThrow() {
    return switch (this) {
      case VerifiedProgram program -> program;
      case Refusal refusal -> throw new IllegalStateException(refusal.toString());
    };
  }
}
