package tollgate.state;

/** The network needs rules that this release does not have. The message says what to do. */
public final class UnsupportedRulesException extends RuntimeException {
  public UnsupportedRulesException(String message) {
    super(message);
  }
}
