package tollgate.prover;

/**
 * Why a source has no proof.
 *
 * @param code stable, such as {@code syntax}, {@code unbounded} or {@code caller-can-fault}
 * @param advice what to change, or empty
 */
public record Unproved(String code, String message, int line, int column, String advice)
    implements Attempt {
  @Override
  public String toString() {
    return line + ":" + column + ": " + message + (advice.isEmpty() ? "" : ". " + advice);
  }
}
