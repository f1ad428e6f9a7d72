package tollgate.compiler;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type.Kind;

/** The least and the most that a number can be, by interval arithmetic. */
record Range(BigInteger least, BigInteger most) {
  private static final Range NONE = of(0, 0);
  private static final Range NAT = of(0, Long.MAX_VALUE);
  private static final Range INT = of(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final BigInteger WIDE_END = ONE.shiftLeft(ServiceLimits.NUMBER_BITS - 1);
  private static final Range WIDE = new Range(WIDE_END.negate(), WIDE_END.subtract(ONE));

  static Range of(long least, long most) {
    return new Range(BigInteger.valueOf(least), BigInteger.valueOf(most));
  }

  static Range of(BigInteger number) {
    return new Range(number, number);
  }

  /** What is no number counts as 0. */
  static Range of(Kind kind) {
    return switch (kind) {
      case NAT -> NAT;
      case INT -> INT;
      case WIDE -> WIDE;
      default -> NONE;
    };
  }

  boolean contains(Range other) {
    return least.compareTo(other.least) <= 0 && most.compareTo(other.most) >= 0;
  }

  Range union(Range other) {
    return new Range(least.min(other.least), most.max(other.most));
  }

  /** Of the results that an operation gives when it does not fail. */
  Range apply(Primitive op, Range right) {
    Range exact =
        switch (op) {
          case ADD -> corners(BigInteger::add, right.ends());
          case SUBTRACT -> corners(BigInteger::subtract, right.ends());
          case MULTIPLY -> corners(BigInteger::multiply, right.ends());
          case MIN -> corners(BigInteger::min, right.ends());
          case MAX -> corners(BigInteger::max, right.ends());
          case DIVIDE -> corners(BigInteger::divide, right.divisors());
          case REMAINDER -> remainder(right);
          default -> throw new IllegalArgumentException(op + " is no operation on two numbers");
        };
    return new Range(WIDE.clamp(exact.least), WIDE.clamp(exact.most));
  }

  private Range corners(BinaryOperator<BigInteger> op, Stream<BigInteger> rights) {
    return rights
        .flatMap(right -> ends().map(left -> of(op.apply(left, right))))
        .reduce(Range::union)
        .orElse(NONE);
  }

  private Range remainder(Range divisor) {
    BigInteger largest = divisor.least.abs().max(divisor.most.abs()).subtract(ONE).max(ZERO);
    return new Range(least.min(ZERO).max(largest.negate()), most.max(ZERO).min(largest));
  }

  private Stream<BigInteger> ends() {
    return Stream.of(least, most);
  }

  /** The ends of its parts on each side of 0. */
  private Stream<BigInteger> divisors() {
    return Stream.of(least, ONE.negate(), ONE, most)
        .filter(it -> it.signum() != 0 && contains(of(it)));
  }

  private BigInteger clamp(BigInteger number) {
    return number.max(least).min(most);
  }
}
