package tollgate.prover.check;

import java.math.BigInteger;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** The least and the most that a number may be. */
record Range(BigInteger low, BigInteger high) {
  static final Range ZERO = of(0, 0);
  static final Range INTS = of(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Of a result that nothing is known of, and that may not fit. */
  static final Range UNKNOWN = INTS.with(INTS, BigInteger::add);

  static Range of(long low, long high) {
    return new Range(BigInteger.valueOf(low), BigInteger.valueOf(high));
  }

  Range or(Range other) {
    return new Range(low.min(other.low), high.max(other.high));
  }

  /** What is left of it inside another, or else that one's nearest end. */
  Range within(Range other) {
    return new Range(low.max(other.low).min(other.high), high.min(other.high).max(other.low));
  }

  /** The results of an operation that has its extremes at the ends. */
  Range with(Range other, BinaryOperator<BigInteger> op) {
    return Stream.of(low, high)
        .flatMap(a -> Stream.of(other.low, other.high).map(b -> op.apply(a, b)))
        .map(it -> new Range(it, it))
        .reduce(Range::or)
        .orElseThrow();
  }

  Range negated() {
    return new Range(high.negate(), low.negate());
  }

  Range orNegated() {
    return or(negated());
  }

  BigInteger size() {
    return orNegated().high;
  }

  /** The least that it divides by. */
  BigInteger divisor() {
    return low.max(BigInteger.ONE);
  }

  boolean isNatural() {
    return low.signum() >= 0;
  }

  boolean fits() {
    return equals(within(INTS));
  }
}
