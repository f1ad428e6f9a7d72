package tollgate.kernel.check;

import static tollgate.kernel.Measure.NONE;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.Limits;

/**
 * An upper bound on a value's size: {@code plus + extra - minus + offset}. The first three stand
 * for the sizes of a body's inputs (its captures, then its messages' fields), or are {@code NONE}.
 * A bound that does not fit this form is unknown, which is null.
 *
 * @param exact whether the size equals the bound
 */
record Size(int plus, int extra, int minus, long offset, boolean exact) {
  /** Offsets stay below this, so the sum of two cannot overflow. */
  private static final long OFFSET_MAX = 1L << 61;

  static final Size ZERO = new Size(NONE, NONE, NONE, 0, true);
  static final Size ITEMS_MAX = new Size(NONE, NONE, NONE, Limits.ITEMS_MAX, false);

  /** Captures cost one byte each, too little to pay for an allocation. */
  private static final Size[] INPUTS =
      IntStream.range(0, Limits.SLOTS_MAX + Limits.JOIN_MAX * Limits.ARITY_MAX)
          .mapToObj(input -> new Size(input, NONE, NONE, 0, true))
          .toArray(Size[]::new);

  static Size ofInput(int input) {
    return INPUTS[input];
  }

  static @Nullable Size shift(@Nullable Size size, long by) {
    if (size == null || !fits(by) || !fits(size.offset + by)) {
      return null;
    }
    return new Size(size.plus, size.extra, size.minus, size.offset + by, size.exact);
  }

  static @Nullable Size atMost(@Nullable Size size) {
    return size == null ? null : new Size(size.plus, size.extra, size.minus, size.offset, false);
  }

  static @Nullable Size sum(@Nullable Size a, @Nullable Size b) {
    if (a == null || b == null) {
      return null;
    }
    if (a.added() + b.added() > 2 || (a.minus != NONE && b.minus != NONE)) {
      return null;
    }
    int plus = a.plus != NONE ? a.plus : b.plus;
    int extra = a.added() == 1 ? b.plus : Math.max(a.extra, b.extra);
    Size inputs = new Size(plus, extra, Math.max(a.minus, b.minus), a.offset, a.exact && b.exact);
    return shift(inputs, b.offset);
  }

  /** Only an exact size can be taken away from an upper bound. */
  static @Nullable Size difference(@Nullable Size a, @Nullable Size b) {
    if (b == null || !b.exact || b.extra != NONE) {
      return null;
    }
    return sum(a, new Size(/* plus= */ b.minus, NONE, /* minus= */ b.plus, -b.offset, true));
  }

  boolean isConstant() {
    return plus == NONE && minus == NONE;
  }

  private int added() {
    return plus == NONE ? 0 : extra == NONE ? 1 : 2;
  }

  private static boolean fits(long offset) {
    return offset > -OFFSET_MAX && offset < OFFSET_MAX;
  }
}
