package tollgate.kernel;

import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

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
 * @param times a second measure that this one is multiplied by, for a loop inside a loop. It is not
 *     natural, and has no factor of its own
 */
public record Measure(int high, int low, long offset, boolean natural, @Nullable Measure times) {
  public static final int NONE = -1;

  public Measure(int high, int low, long offset, boolean natural) {
    this(high, low, offset, natural, null);
  }

  /** {@code |variable|}. */
  public static Measure of(int variable) {
    return new Measure(variable, NONE, 0, false);
  }

  public Measure times(@Nullable Measure factor) {
    return new Measure(high, low, offset, natural, factor);
  }

  /** The same measure over other variables. */
  public Measure renamed(IntUnaryOperator rename) {
    return new Measure(
        high == NONE ? NONE : rename.applyAsInt(high),
        low == NONE ? NONE : rename.applyAsInt(low),
        offset,
        natural,
        times == null ? null : times.renamed(rename));
  }

  public boolean mentions(int variable) {
    return high == variable || low == variable || (times != null && times.mentions(variable));
  }
}
