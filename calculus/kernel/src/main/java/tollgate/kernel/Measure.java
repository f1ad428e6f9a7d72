package tollgate.kernel;

/**
 * A number that a cost may depend on: {@code max(0, size(high) - size(low) + offset)}, with {@link
 * Data#size} as the size. The variables are fields in a toll, and slots anywhere else.
 *
 * <p>{@link #of} is a list's length or a counter that goes down. A loop that counts {@code i} up to
 * {@code n} has {@code n - i}, and one that counts up to 10 has {@code 10 - i}.
 *
 * @param high a variable, or {@link #NONE} for 0
 * @param low another variable, or {@link #NONE} for 0
 * @param natural whether the difference may not be negative: whoever evaluates a negative one
 *     faults, and in return the proof learns that one which is not 0 is at least 1
 */
public record Measure(int high, int low, long offset, boolean natural) {
  public static final int NONE = -1;

  /** {@code |variable|}. */
  public static Measure of(int variable) {
    return new Measure(variable, NONE, 0, false);
  }
}
