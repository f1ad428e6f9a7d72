package tollgate.prover.toll;

import static tollgate.kernel.Measure.NONE;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bound on a value's size: some of an activation's inputs added, one taken away, and a constant.
 * Null stands for no bound.
 */
record Size(List<Integer> added, int taken, long constant, boolean exact) {
  /** The checker gives up on larger constants. */
  private static final long CONSTANT_MAX = 1L << 61;

  static @Nullable Size of(long constant) {
    return make(List.of(), NONE, constant, true);
  }

  static Size ofInput(int input) {
    return new Size(List.of(input), NONE, 0, true);
  }

  private static @Nullable Size make(List<Integer> added, int taken, long constant, boolean exact) {
    boolean fits = added.size() <= 2 && constant > -CONSTANT_MAX && constant < CONSTANT_MAX;
    return fits ? new Size(added, taken, constant, exact) : null;
  }

  static @Nullable Size plus(@Nullable Size a, @Nullable Size b) {
    if (a == null || b == null || (a.taken != NONE && b.taken != NONE)) {
      return null;
    }
    List<Integer> added = new ArrayList<>(a.added);
    added.addAll(b.added);
    return make(added, Math.max(a.taken, b.taken), a.constant + b.constant, a.exact && b.exact);
  }

  static @Nullable Size plus(@Nullable Size size, long constant) {
    return plus(size, of(constant));
  }

  static @Nullable Size minus(@Nullable Size a, @Nullable Size b) {
    if (b == null || !b.exact || b.added.size() > 1) {
      return null;
    }
    List<Integer> added = b.taken == NONE ? List.of() : List.of(b.taken);
    return plus(a, new Size(added, b.high(), -b.constant, true));
  }

  static @Nullable Size loosened(@Nullable Size size) {
    return size == null ? null : new Size(size.added, size.taken, size.constant, false);
  }

  boolean isConstant() {
    return added.isEmpty() && taken == NONE;
  }

  private int high() {
    return added.isEmpty() ? NONE : added.getFirst();
  }

  /** The differences of inputs that it is the sum of, besides its constant. */
  List<Span> spans() {
    if (isConstant()) {
      return List.of();
    }
    Span first = new Span(high(), taken);
    return added.size() < 2 ? List.of(first) : List.of(first, new Span(added.get(1), NONE));
  }
}
