package tollgate.prover.draft;

/** Ends a pass: the program cannot be proved as it stands. The prover turns it into a value. */
public final class Objection extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;
  private final int at;
  private final String advice;

  /** {@code at} is a packed {@link tollgate.kernel.Position}. */
  public Objection(String code, int at, String message, String advice) {
    super(message, null, false, false);
    this.code = code;
    this.at = at;
    this.advice = advice;
  }

  public String code() {
    return code;
  }

  public int at() {
    return at;
  }

  public String advice() {
    return advice;
  }
}
