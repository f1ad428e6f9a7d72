package tollgate.kernel;

import java.math.BigInteger;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * A number of tokens, {@code constant + Σ coefficient · measure}. The constant is natural and the
 * coefficients positive. No two terms have the same pair of variables and the same factor.
 */
public record Linear(long constant, List<Term> terms) {
  public static final Linear ZERO = new Linear(0, List.of());

  /** What {@link #at} returns when a natural measure is negative, which is a fault. */
  public static final long NOT_NATURAL = -1;

  public record Term(long coefficient, Measure measure) {}

  public static Linear of(long constant) {
    return new Linear(constant, List.of());
  }

  public boolean isZero() {
    return constant == 0 && terms.isEmpty();
  }

  /** The value at these sizes, {@link Long#MAX_VALUE} if it is larger, or {@link #NOT_NATURAL}. */
  public long at(IntToLongFunction sizeOf) {
    long total = constant;
    for (int i = 0; i < terms.size(); i++) {
      Term term = terms.get(i);
      long difference = difference(term.measure(), sizeOf);
      if (difference < 0 && term.measure().natural()) {
        return NOT_NATURAL;
      }
      Measure times = term.measure().times();
      long factor = times == null ? 1 : difference(times, sizeOf);
      if (difference > 0 && factor > 0) {
        boolean fits = difference <= (Long.MAX_VALUE - total) / term.coefficient() / factor;
        total = fits ? total + difference * factor * term.coefficient() : Long.MAX_VALUE;
      }
    }
    return total;
  }

  /** Whether this is at least the other at all sizes, judged term by term. */
  public boolean covers(Linear other) {
    for (int i = 0; i < other.terms.size(); i++) {
      Term term = other.terms.get(i);
      if (coefficientOf(term.measure()) < term.coefficient()) {
        return false;
      }
    }
    return constant >= other.constant;
  }

  private long coefficientOf(Measure measure) {
    for (int i = 0; i < terms.size(); i++) {
      if (terms.get(i).measure().equals(measure)) {
        return terms.get(i).coefficient();
      }
    }
    return 0;
  }

  /** The difference before it is cut off at 0, or the nearest long. */
  private static long difference(Measure measure, IntToLongFunction sizeOf) {
    long high = measure.high() == Measure.NONE ? 0 : sizeOf.applyAsLong(measure.high());
    long low = measure.low() == Measure.NONE ? 0 : sizeOf.applyAsLong(measure.low());
    if (isSmall(high) && isSmall(low) && isSmall(measure.offset())) {
      return high - low + measure.offset();
    }
    return BigInteger.valueOf(high)
        .subtract(BigInteger.valueOf(low))
        .add(BigInteger.valueOf(measure.offset()))
        .max(BigInteger.valueOf(Long.MIN_VALUE))
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .longValue();
  }

  private static boolean isSmall(long value) {
    return value > Long.MIN_VALUE / 4 && value < Long.MAX_VALUE / 4;
  }
}
