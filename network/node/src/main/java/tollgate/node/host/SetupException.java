package tollgate.node.host;

/** A problem that the operator can fix. The message names the cause and what to do. */
public final class SetupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  public SetupException(String code, String message) {
    super(message);
    this.code = code;
  }

  /** A stable name for the kind of problem. */
  public String code() {
    return code;
  }
}
