package tollgate.prover;

import java.util.List;

/**
 * Why a source has no proof.
 *
 * @param code stable, such as {@code syntax}, {@code unbounded} or {@code caller-can-fault}
 * @param advice what to change, or empty
 * @param others the further errors of a service or a block, in the order of the text
 */
public record Unproved(
    String code, String message, int line, int column, String advice, List<Unproved> others)
    implements Attempt {
  public static final String UNCHECKED = "unchecked-code";

  public Unproved(String code, String message, int line, int column, String advice) {
    this(code, message, line, column, advice, List.of());
  }

  @Override
  public String toString() {
    return line + ":" + column + ": " + message + (advice.isEmpty() ? "" : ". " + advice);
  }

  /** For code whose checks cannot be made. No line is at fault, so it has line 0. */
  public static Unproved unchecked(String why) {
    return new Unproved(UNCHECKED, why, 0, 0, "To go on unchecked, add --allow-faults.");
  }
}
